"""Two provisional relays do not forward to each other, and the printed ticket spreads the devices over both.

Steps: three relays, and six members of a feed. All relays stop. The operator runs `add-relay` twice, and starts
both provisional relays. Every device runs `tangle connect` with the last printed ticket, and publishes a post.
Expected: all devices show all six posts within 10 s.
With the bug: each device shows only the posts of the devices on its own provisional relay, for as long as the
outage lasts.
--control adds one provisional relay.
"""

import json
import os
import sys
import time

from harness import Network, Node, allocate_address, require, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

DEVICE_COUNT = 6

with Network(3) as network:
    devices = [network.create_person(f"Person {index}") for index in range(DEVICE_COUNT)]
    feed = devices[0].create_feed("Garden")
    devices[0].add_members(feed, devices[1:])
    for relay in network.relays:
        relay.kill()
    for index in range(1 if "--control" in sys.argv else 2):
        address = allocate_address()
        arguments = ["network", "add-relay", address, "--network-dir", network.directory / "config", "--json"]
        added = json.loads(run_command("tangle", *arguments))
        require(added["is_provisional"], "add-relay returned is_provisional false")
        network.relays.append(Node(network.directory / f"provisional-{index}", ["relay", "--config", added["config"]]))
        network.relays[-1].start()
    for device in devices:
        run_command("tangle", "connect", added["network"], "--data-dir", device.data_directory)
        device.publish_post(feed, "during the outage")
    deadline = time.monotonic() + 20
    while min(post_counts := [device.get_feed(feed)["post_count"] for device in devices]) < DEVICE_COUNT:
        relay_addresses = {device.get_status()["relay_address"] for device in devices}
        require(
            time.monotonic() < deadline,
            f"post_count by device is {post_counts} after 20 s, expected {DEVICE_COUNT}; they use {len(relay_addresses)} relays",
        )
        time.sleep(0.2)
    for relay in network.relays[:3]:
        relay.start()
    status = json.loads(
        run_command("tangle", "network", "status", "--network-dir", network.directory / "config", "--json")
    )
    require(len(status["relays"]) == len(network.relays), f"the roster has {len(status['relays'])} relays")
    run_command("tangle", "network", "status", "--wait", "60s", "--network-dir", network.directory / "config")
    for device in devices:
        wait_until(lambda: device.get_status()["is_current"], "the device is current after the outage", 30)
        wait_until(lambda: device.get_status()["unsaved_count"] == 0, "unsaved_count is 0 after the outage", 30)
