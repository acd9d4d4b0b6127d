"""`remove-relay` needs `--force` for the only dead relay, after two additions in its zone and a rolling restart.

Steps: six relays in three zones have all copies. One dies. The operator adds two relays to its zone together, restarts
each live relay in turn with SIGTERM, and removes the dead one.
Expected: the command finishes, since no second relay is down or has lost its disk.
With the bug: it says that the dead relay "may have the only copies of posts or files", although all feeds are current.
--control restarts no relay.
"""

import json
import subprocess
import sys
import time

from harness import Network, Node, allocate_address, run_command, wait_until

with Network(6, zone_count=3) as network:
    options = ["--network-dir", network.directory / "config", "--json"]
    device = network.create_person("Author")
    for index in range(30):
        device.publish_post(device.create_feed(f"Feed {index}"), "Hello", wait_saved=True)
    status = json.loads(run_command("tangle", "network", "status", *options, "--wait", "1m"))
    network.relays[0].kill()
    time.sleep(5)
    for index in range(2):
        added = json.loads(run_command("tangle", "network", "add-relay", *options, f"{allocate_address()}=zone0"))
        network.relays.append(Node(network.directory / f"added-{index}", ["relay", "--config", added["config"]]))
        network.relays[-1].start()
    time.sleep(3)
    for relay in [] if "--control" in sys.argv else network.relays[1:]:
        relay.process.terminate()
        relay.process.wait()
        relay.start()
        time.sleep(2)
    wait_until(lambda: device.get_status()["is_current"], "setup: all feeds are current")
    try:
        run_command("tangle", "network", "remove-relay", *options[:2], status["relays"][0]["address"], timeout=25)
    except subprocess.TimeoutExpired as error:
        sys.exit(f"remove-relay still waits after 25 s: {' '.join(error.stderr.decode().split())[:120]}")
