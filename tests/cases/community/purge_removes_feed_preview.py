"""After a purge of many posts, the list of feeds has no preview and no time for that feed.

Steps: the owner publishes a post, and a spammer then publishes 305. The owner removes the spammer with all posts.
Expected: `last_post` in `GET /v1/feeds` is the owner's post, which is the only one that the page shows.
Actual: it is null.
With --control, the spammer publishes 5 posts.
"""

import sys

from harness import Network, require, wait_until
from purges import count_states, remove_member

SPAM_COUNT = 5 if "--control" in sys.argv else 305

with Network(3) as network:
    owner, spammer = network.create_person("Owner"), network.create_person("Spammer")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [spammer])
    owner.publish_post(feed, "Tomatoes are in")
    wait_until(lambda: spammer.get_feed(feed)["post_count"] == 1, "setup: the spammer has the first post", 60)
    spammer.publish_backlog(feed, SPAM_COUNT)
    wait_until(lambda: count_states(owner, feed).get("original") == SPAM_COUNT + 1, "setup: the spam arrives", 60)
    remove_member(owner, feed, spammer, remove_posts=True)
    wait_until(lambda: count_states(owner, feed).get("removed") == SPAM_COUNT, "setup: the purge ends", 60)
    last_post = next(entry for entry in owner.call("GET", "/feeds")["feeds"] if entry["id"] == feed).get("last_post")
    text = last_post and last_post["text"]
    require(text == "Tomatoes are in", f"last_post is {last_post} after the purge, expected the owner's post")
