"""A converted feed with 20 pinned posts refuses a further pin, and keeps the earlier ones.

Steps: the owner pins 20 posts, converts the feed, and pins a new post.
Expected: a 413, and the same 20 pins. --control leaves the conversion out.
"""

import contextlib
import sys

from conversions import convert_feed, create_format_1_feed
from harness import ApiError, Network, require


def main() -> None:
    with Network(3) as network:
        owner = network.create_person("Owner")
        feed = create_format_1_feed(owner, [])
        ids = [owner.publish_post(feed, f"Rule {index}") for index in range(20)]
        for post_id in ids:
            owner.call("PUT", f"/posts/{post_id}/pin")
        if "--control" not in sys.argv:
            convert_feed(owner, feed, [])
        with contextlib.suppress(ApiError):
            owner.call("PUT", f"/posts/{owner.publish_post(feed, 'Rule 20')}/pin")
        lost_ids = set(ids).difference(owner.get_feed(feed)["pinned_posts"])
        require(not lost_ids, f"{len(lost_ids)} of the earlier pins are gone")


if __name__ == "__main__":
    main()
