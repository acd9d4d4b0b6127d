"""A newcomer's converted feed is current before it has the predecessor's posts.

Steps: the owner saves 10,000 posts, converts the feed and grants a role. The newcomer follows the feed, and polls it.
Expected: "With `is_current`, a reader has every post whose save counted before its connection began".
With the bug: `is_current` covers only the successor until the download of the predecessor has reached the conversion.
--control leaves the conversion out.
"""

import sys

from conversions import convert_feed, create_format_1_feed
from harness import Network, require, wait_until

with Network(3) as network:
    owner, newcomer = network.create_person("Owner"), network.create_person("Newcomer")
    feed = create_format_1_feed(owner, [])
    owner.publish_backlog(feed, 10_000)
    if "--control" not in sys.argv:
        feed = convert_feed(owner, feed, [])
    owner.grant_role(feed, [newcomer])
    owner.publish_post(feed, "newest", wait_saved=True)
    wait_until(lambda: not owner.get_status()["unsaved_count"], "all posts are saved", 60)
    expected_count = owner.get_feed(feed)["post_count"]
    newcomer.set_online(False)
    newcomer.follow_feed(feed)
    newcomer.set_online(True)

    def check_completion() -> bool:
        summary = newcomer.get_feed(feed)
        is_complete = summary["post_count"] == expected_count
        require(is_complete or not summary["is_current"], f"is_current with a post_count of {summary['post_count']}")
        return is_complete

    wait_until(check_completion, "the newcomer has all posts", 60)
