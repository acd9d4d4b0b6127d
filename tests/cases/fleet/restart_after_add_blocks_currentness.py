# Requires: root nft
"""With one relay absent, a restart within 2.5 s of an added relay's first start leaves feeds not current.

Steps: five relays and 120 feeds. Relay 2 stops. The operator adds a relay, which runs for 1.5 s.
It stops, relay 3 restarts, and it starts again. No disk is lost.
Expected: with five of six relays up, all feeds are current within 10 s.
With the bug: the feeds whose homes are relays 2, 3 and the added one stay not current.
--control lets the added relay run for 6 s.
"""

import os
import sys
import time

from harness import Network, Node, allocate_address, require
from lan import poll_until
from relays import run_network_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

FEED_COUNT = 120


with Network(5) as network:
    run_network_command(network, "status", "--wait", "30s")
    author = network.create_person("Author")
    feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(FEED_COUNT)]
    for feed in feeds:
        author.publish_post(feed, "first", wait_saved=True)
    run_network_command(network, "status", "--wait", "30s")
    network.relays[2].kill()
    time.sleep(5)
    address = allocate_address()
    config_path = run_network_command(network, "add-relay", address)["config"]
    added_relay = Node(network.directory / "added", ["relay", "--config", config_path])
    network.relays.append(added_relay)
    added_relay.start()
    time.sleep(6 if "--control" in sys.argv else 1.5)
    added_relay.kill()
    time.sleep(4)
    network.relays[3].kill()
    network.relays[3].start()
    time.sleep(1)
    added_relay.start()
    time.sleep(2)
    author.set_online(False)
    author.set_online(True)
    poll_until(lambda: author.get_status()["is_current"], 20)
    stale_count = sum(not author.get_feed(feed)["is_current"] for feed in feeds)
    require(not stale_count, f"{stale_count} of {FEED_COUNT} feeds are not current after 20 s with 5 of 6 relays up")
