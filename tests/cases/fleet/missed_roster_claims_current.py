"""Two relays that were down during `add-relay` form a quorum under the old roster, and feeds are current without saved
posts.

Steps: three relays. Relays 0 and 2 stop. As `network status` advises, the operator adds relay 3, and posts are
saved on the homes 1 and 3. Those two stop, and relays 0 and 2 start again with their disks. A new device follows
the feeds.
Expected: the feeds are not current before relay 1 or 3 returns, or `add-relay` refuses without a majority.
With the bug: all of them have is_current true without the saved post.
--control adds relay 3 before relays 0 and 2 stop.
"""

import json
import os
import sys
import time

from harness import Network, Node, allocate_address, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

IS_CONTROL = "--control" in sys.argv
FEED_COUNT = 60


def run_network_command(network, *arguments):
    return json.loads(
        run_command("tangle", "network", *arguments, "--network-dir", network.directory / "config", "--json")
    )


def add_relay(network):
    """Adds a relay to the roster, starts it, and returns its address."""
    address = allocate_address()
    added = run_network_command(network, "add-relay", address)
    network.ticket = added["network"]
    network.relays.append(
        Node(network.directory / f"relay-{len(network.relays)}", ["relay", "--config", added["config"]])
    )
    network.relays[-1].start()
    time.sleep(1.5)
    return address


def stop_relays(network, *indexes):
    for index in indexes:
        network.relays[index].kill()
    time.sleep(1.5)


def save_second_posts(network, author, feeds, home_addresses):
    """Saves a post in each feed whose homes include home_addresses, stops the author, and returns those feeds."""
    selected_feeds = []
    for feed in feeds:
        if home_addresses <= {home["address"] for home in run_network_command(network, "homes", feed)["homes"]}:
            author.publish_post(feed, "second", wait_saved=True)
            selected_feeds.append(feed)
    author.kill()
    time.sleep(1.5)
    return selected_feeds


with Network(3) as network:
    addresses = [report["address"] for report in run_network_command(network, "status", "--wait", "30s")["relays"]]
    author = network.create_person("Author")
    feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(FEED_COUNT)]
    for feed in feeds:
        author.publish_post(feed, "first", wait_saved=True)
    run_network_command(network, "status", "--wait", "30s")

    if IS_CONTROL:
        new_address = add_relay(network)
    stop_relays(network, 0, 2)
    if not IS_CONTROL:
        try:
            new_address = add_relay(network)
        except SystemExit as error:
            require("a roster change needs a majority" in str(error), str(error))
            sys.exit(0)
    feeds = save_second_posts(network, author, feeds, {addresses[1], new_address})
    stop_relays(network, 1, 3)
    network.relays[0].start()
    network.relays[2].start()
    time.sleep(3)

    reader = network.create_person("Reader")
    for feed in feeds:
        reader.follow_feed(feed)
    time.sleep(5)
    states = [reader.get_feed(feed) for feed in feeds]
    stale_count = sum(bool(state.get("is_current")) and state["post_count"] < 2 for state in states)
    require(
        stale_count == 0, f"{stale_count} of {len(feeds)} feeds have is_current true without their saved second post"
    )
