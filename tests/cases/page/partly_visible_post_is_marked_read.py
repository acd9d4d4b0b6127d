# Expected failure: the page marked the long post as read
# Requires: chromium
"""The page marks a long post as read when only its last lines are visible.

Steps: a post of 200 lines is followed by two short ones. A member opens the feed, which shows its end.
Expected: the long post stays unread, since its beginning has never been on the screen.
Actual: 30 visible pixels suffice to mark it as read.
With --control, 40 short posts follow, so that no part of the long one is visible.
"""

import sys

from devices import get_post
from devtools import Browser
from harness import Network, require, wait_until
from lan import poll_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed = author.create_feed("Garden")
    author.add_members(feed, [reader])
    long_id = author.publish_post(feed, "\n".join(f"line {index}" for index in range(200)))
    short_ids = [author.publish_post(feed, "short") for _ in range(40 if IS_CONTROL else 2)]
    wait_until(lambda: get_post(reader, short_ids[-1]).get("text"), "setup: the posts arrive", 60)

    def is_unread() -> bool:
        return long_id in reader.call("GET", f"/feeds/{feed}/read-marker")["ids"]

    wait_until(is_unread, "setup: the long post is unread", 60)
    browser.open_feed(reader, feed)
    wait_until(lambda: "line 199" in browser.get_page_text(), "setup: the page has the posts", 60)
    poll_until(lambda: not is_unread(), 15)
    require(is_unread(), "the page marked the long post as read, although only its end was visible")
