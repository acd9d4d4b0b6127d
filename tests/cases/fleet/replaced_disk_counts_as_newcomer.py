"""An added relay whose disk is replaced counts as a newcomer that never saved anything, and feeds are current without
saved posts.

Steps: three relays, and a fourth from `add-relay`, which catches up. Relay 0 stops, and posts are saved on the
homes 1 and 3, while relay 2 runs. Relays 1 and 3 stop. Relay 3 starts with an empty data directory, and relay 0
with its disk. The operator adds relay 4. A new device follows the feeds.
Expected: the feeds are not current before relay 1 returns, since only it has the posts.
With the bug: the feeds whose homes became 0, 3 and 4 have is_current true without the saved post.
--control has relay 3 in the first roster.
"""

import os
import sys
import time

from harness import Network, require
from relays import add_relay, run_network_command, save_second_posts, stop_relays

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

IS_CONTROL = "--control" in sys.argv
FEED_COUNT = 160


with Network(4 if IS_CONTROL else 3) as network:
    addresses = [report["address"] for report in run_network_command(network, "status", "--wait", "30s")["relays"]]
    author = network.create_person("Author")
    feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(FEED_COUNT)]
    for feed in feeds:
        author.publish_post(feed, "first", wait_saved=True)
    run_network_command(network, "status", "--wait", "30s")

    if not IS_CONTROL:
        addresses.append(add_relay(network))
        run_network_command(network, "status", "--wait", "30s")
    stop_relays(network, 0)
    feeds = save_second_posts(network, author, feeds, {addresses[1], addresses[3]})
    stop_relays(network, 1, 3)
    network.relays[3].wipe()
    network.relays[3].start()
    network.relays[0].start()
    time.sleep(1.5)
    add_relay(network)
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
