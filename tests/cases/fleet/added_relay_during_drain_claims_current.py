"""A relay that is added while another one drains counts as caught up too early, and feeds are current without saved
posts.

Steps: four relays. `remove-relay` for relay 0 is interrupted, and the relay drains until it stores nothing. Relay 3
stops. An author saves a second post in each of 24 feeds, on their homes 1 and 2, and stops. Relays 1 and 2 stop,
and relay 3 starts again with its disk. `network status` now advises to add a relay, and the operator does. A new
device follows the feeds.
Expected: no feed is current before relay 1 or 2 returns, since only they have the second post.
With the bug: about a third of the feeds have is_current true with post_count 1.
--control adds no relay.
"""

import os
import subprocess
import sys
import time

from harness import Network, Node, allocate_address, find_binary, require, wait_until
from relays import run_network_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

FEED_COUNT = 24


def get_first_report(network):
    return run_network_command(network, "status")["relays"][0]


with Network(4) as network:
    address = run_network_command(network, "status", "--wait", "30s")["relays"][0]["address"]
    author = network.create_person("Author")
    feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(FEED_COUNT)]
    for feed in feeds:
        author.publish_post(feed, "first", wait_saved=True)
    run_network_command(network, "status", "--wait", "30s")
    command = [find_binary("tangle"), "network", "remove-relay", address, "--network-dir", network.directory / "config"]
    removal = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        wait_until(lambda: get_first_report(network)["is_draining"], "the drain starts")
    finally:
        removal.terminate()
        removal.wait()
    wait_until(lambda: get_first_report(network)["status"]["tangle_count"] == 0, "the relay has drained", 60)

    network.relays[3].kill()
    time.sleep(1)
    for feed in feeds:
        author.publish_post(feed, "second", wait_saved=True)
    author.kill()
    time.sleep(1)
    network.relays[1].kill()
    network.relays[2].kill()
    network.relays[3].start()
    time.sleep(1)
    if "--control" not in sys.argv:
        new_address = allocate_address()
        config_path = run_network_command(network, "add-relay", new_address, "--without-majority")["config"]
        network.relays.append(Node(network.directory / "relay-4", ["relay", "--config", config_path]))
        network.relays[-1].start()
    time.sleep(3)

    reader = network.create_person("Reader")
    for feed in feeds:
        reader.follow_feed(feed)
    time.sleep(6)
    states = [reader.get_feed(feed) for feed in feeds]
    stale_count = sum(bool(state.get("is_current")) and state["post_count"] < 2 for state in states)
    require(
        stale_count == 0, f"{stale_count} of {FEED_COUNT} feeds have is_current true without their saved second post"
    )
