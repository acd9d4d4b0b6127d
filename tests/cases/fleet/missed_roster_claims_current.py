"""Two relays that were down during `add-relay` form a quorum under the old roster, and feeds are current without saved
posts.

Steps: three relays. Relays 0 and 2 stop. As `network status` advises, the operator adds relay 3, and posts are
saved on the homes 1 and 3. Those two stop, and relays 0 and 2 start again with their disks. A new device follows
the feeds.
Expected: the feeds are not current before relay 1 or 3 returns, or `add-relay` refuses without a majority.
With the bug: all of them have is_current true without the saved post.
--control adds relay 3 before relays 0 and 2 stop.
"""

import os
import sys
import time

from harness import Network, require
from relays import add_relay, run_network_command, save_second_posts, stop_relays

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

IS_CONTROL = "--control" in sys.argv
FEED_COUNT = 60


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
