"""`remove-relay` needs `--force` for a dead relay without an only copy, after additions in its zone and a new one.

Steps: five relays in two zones have all copies. One dies. The operator adds and starts a relay in its zone and one in
a third zone, and removes the dead one.
Expected: the command finishes, since no feed has a second home that is down or has a new disk.
With the bug: it says that the dead relay "may have the only copies of posts or files", although all feeds are current.
--control waits 6 s between the additions.
"""

import json
import subprocess
import sys
import time

from harness import Network, Node, allocate_address, run_command, wait_until

with Network(5, zone_count=2) as network:
    options = ["--network-dir", network.directory / "config", "--json"]
    device = network.create_person("Author")
    for index in range(40):
        device.publish_post(device.create_feed(f"Feed {index}"), "Hello", wait_saved=True)
    status = json.loads(run_command("tangle", "network", "status", *options, "--wait", "1m"))
    network.relays[0].kill()
    time.sleep(4)
    for index, zone in enumerate(["zone0", "zone2"]):
        added = json.loads(run_command("tangle", "network", "add-relay", *options, f"{allocate_address()}={zone}"))
        network.relays.append(Node(network.directory / f"added-{index}", ["relay", "--config", added["config"]]))
        network.relays[-1].start()
        time.sleep(6 if "--control" in sys.argv else 0)
    wait_until(lambda: device.get_status()["is_current"], "setup: all feeds are current")
    try:
        run_command("tangle", "network", "remove-relay", *options[:2], status["relays"][0]["address"], timeout=30)
    except subprocess.TimeoutExpired as error:
        sys.exit(f"remove-relay still waits after 30 s: {' '.join(error.stderr.decode().split())[:120]}")
