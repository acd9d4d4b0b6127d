"""Feeds stop being current if two relays are added together while one is down.

Steps: five relays have all copies of 200 feeds. One dies. 10 s later the operator adds and starts two relays.
Expected: all feeds are current within 10 s; there is no second fault.
With the bug: the feeds whose homes are the dead and the two added relays are not current after 20 s.
--control waits 6 s between the additions.
"""

import json
import sys
import time

from harness import Network, Node, allocate_address, require, run_command
from lan import poll_until

with Network(5) as network:
    options = ["--network-dir", network.directory / "config", "--json"]
    device = network.create_person("Author")
    feeds = [device.create_feed(f"Feed {index}", is_public=True) for index in range(200)]
    for feed in feeds:
        device.publish_post(feed, "Hello", wait_saved=True)
    run_command("tangle", "network", "status", *options, "--wait", "1m")
    network.relays[0].kill()
    time.sleep(10)
    for index in range(2):
        added = json.loads(run_command("tangle", "network", "add-relay", *options, allocate_address()))
        network.relays.append(Node(network.directory / f"added-{index}", ["relay", "--config", added["config"]]))
        network.relays[-1].start()
        time.sleep(6 if "--control" in sys.argv else 0)
    device.set_online(False)
    device.set_online(True)
    poll_until(lambda: device.get_status()["is_current"], 20)
    stale_feeds = [feed for feed in feeds if not device.get_feed(feed)["is_current"]]
    require(not stale_feeds, f"{len(stale_feeds)} of {len(feeds)} feeds are not current after 20 s")
