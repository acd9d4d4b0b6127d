# Variants: --edit
"""A page of a converted feed fetches the evicted texts of both tangles.

Steps: an owner publishes 300 posts, converts the feed, and publishes 300 more. A member sets a small storage budget,
and reads the feed in one page.
Expected: all 600 texts. --control leaves the conversion out. With --edit, the budget evicts nothing, and the owner edits
a later post, which with the bug makes the page fail with a 404.
"""

import sys

from conversions import convert_feed, create_format_1_feed
from harness import Network, require, wait_for_convergence, wait_until


def main() -> None:
    with Network(3) as network:
        owner, member = network.create_person("Owner"), network.create_person("Member")
        feed = create_format_1_feed(owner, [member])
        owner.publish_backlog(feed, 300)
        if "--control" not in sys.argv:
            convert_feed(owner, feed, [member])
        owner.publish_backlog(feed, 300)
        wait_for_convergence(feed, [owner, member])
        member.call("PATCH", "/storage", {"budget_bytes": 10**9 if "--edit" in sys.argv else 1})

        def count_evicted_texts() -> int:
            return member.call("GET", "/search?q=absent")["unsearched_count"]

        if "--edit" in sys.argv:
            owner.call("PATCH", f"/posts/{owner.publish_post(feed, 'Tomatos')}", {"text": "Tomatoes"})
            wait_for_convergence(feed, [owner, member])
        else:
            wait_until(lambda: count_evicted_texts() >= 400, "setup: texts of both tangles are evicted", 30)
        posts = member.call("GET", f"/feeds/{feed}/posts?limit=1000")["posts"]
        missing_count = sum(post["state"] == "missing" for post in posts)
        require(missing_count == 0, f"{missing_count} of {len(posts)} texts are missing")


if __name__ == "__main__":
    main()
