"""SIGHUP reports that it has applied a new `link_timeout_ms`, but the connected relays keep the old timeout.

Steps: 3 relays run with `link_timeout_ms = 30000`. The operator sets 2000 on all of them and sends SIGHUP. Relay 2
is then paused.
Expected: the others count it as lost after 2 s, or the log says that the setting needs a restart.
With the bug: the log says "reloaded the configuration", and 10 s later `linked_relays` is still 3.
--control restarts the relays instead of sending SIGHUP.
"""

import re
import signal
import sys
import time
import urllib.request
from pathlib import Path

from harness import Network, allocate_address, run_command, wait_until


def set_link_timeout(relay, timeout_ms):
    path = Path(relay.arguments[2])
    path.write_text(f"link_timeout_ms = {timeout_ms}\n" + re.sub(r"(?m)^link_timeout_ms.*\n", "", path.read_text()))


def restart_relays(network):
    for relay in network.relays:
        relay.kill()
    for relay in network.relays:
        relay.start()
    run_command("tangle", "network", "status", "--network-dir", network.directory / "config", "--wait", "30s")


def count_linked_relays(address):
    metrics = urllib.request.urlopen(f"http://{address}/metrics", timeout=5).read().decode()
    return int(re.search(r"(?m)^tangle_relay_linked_relays (\d+)", metrics)[1])


with Network(3) as network:
    metrics_address = allocate_address()
    network.relays[0].arguments += ["--metrics", metrics_address]
    for relay in network.relays:
        set_link_timeout(relay, 30_000)
    restart_relays(network)
    for relay in network.relays:
        set_link_timeout(relay, 2000)
    if "--control" in sys.argv:
        restart_relays(network)
    else:
        for relay in network.relays:
            relay.process.send_signal(signal.SIGHUP)
    time.sleep(1)
    if "need a restart" in Path(f"{network.relays[0].data_directory}.log").read_text():
        sys.exit(0)
    network.relays[2].pause()
    wait_until(lambda: count_linked_relays(metrics_address) == 2, "link_timeout_ms = 2000 ends the link")
