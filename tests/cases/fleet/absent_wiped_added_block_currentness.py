# Requires: root
"""Feeds stay not current with one relay absent, one added and restarted, and one wiped.

Steps: five relays and 160 feeds. Relay 0 dies and stays in the roster. A sixth relay is added and catches up. It
restarts, and while it is down relay 1 gets an empty disk. A device then reconnects.
Expected: all feeds are current within 10 s; the added relay had every post of its feeds.
With the bug: the feeds whose homes are relays 0, 1 and 5 are not current after 35 s. `--control` restarts the added
relay 5 s before the disk is replaced.
"""

import json
import subprocess
import sys
import time

from harness import Network, Node, run_command, wait_until
from link import CLONE_NEWNET, LIBC, check_result

check_result(LIBC.unshare(CLONE_NEWNET))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Network(5) as network:
    config = network.directory / "config"
    device = network.create_person("author")
    feeds = [device.create_feed(f"feed {index}") for index in range(160)]
    wait_until(lambda: device.get_status()["unsaved_count"] == 0, "the feeds are saved")
    run_command("tangle", "network", "status", "--network-dir", config, "--wait", "1m")
    network.relays[0].kill()
    time.sleep(4)
    added = json.loads(
        run_command("tangle", "network", "add-relay", "--network-dir", config, "127.0.0.1:7400", "--json")
    )
    added_relay = Node(network.directory / "relay-5", ["relay", "--config", added["config"]])
    network.relays.append(added_relay)
    added_relay.start()
    time.sleep(5)
    added_relay.kill()
    if "--control" in sys.argv:
        added_relay.start()
        time.sleep(5)
    network.relays[1].wipe()
    network.relays[1].start()
    if not added_relay.process:
        added_relay.start()
    device.set_online(False)
    device.set_online(True)
    start_time = time.monotonic()
    while not device.get_status()["is_current"] and time.monotonic() < start_time + 35:
        time.sleep(0.2)
    elapsed_s = time.monotonic() - start_time
    print(
        f"{sum(not device.get_feed(feed)['is_current'] for feed in feeds)} of {len(feeds)} feeds are not current after {elapsed_s:.1f} s"
    )
    sys.exit(elapsed_s > 10)
