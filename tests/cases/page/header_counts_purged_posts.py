# Expected failure: the header says 6 posts above 1
# Requires: chromium
"""The page's header counts purged posts, which the timeline does not show.

Steps: a spammer publishes five posts, and the owner one. The owner purges the spammer, and opens the feed.
Expected: the header says "1 post".
Actual: it says "6 posts" above one post.
With --control, the owner removes the spammer without the posts.
"""

import re
import sys

from devtools import Browser
from harness import Network, require, wait_until
from purges import count_states, create_spammed_feed, remove_member

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    feed, owner, _, spammer = create_spammed_feed(network, 5)
    owner.publish_post(feed, "Tomatoes are in")
    remove_member(owner, feed, spammer, remove_posts=not IS_CONTROL)
    wait_until(lambda: IS_CONTROL or count_states(owner, feed).get("removed") == 5, "setup: the purge ends", 60)
    browser.open_feed(owner, feed)
    wait_until(lambda: browser.find_element("article"), "setup: the page has the posts", 60)
    header_count = int(re.search(r"(\d+) posts?\b", browser.get_page_text())[1])
    shown_count = browser.evaluate_script("document.querySelectorAll('article').length")
    require(header_count == shown_count, f"the header says {header_count} posts above {shown_count}")
