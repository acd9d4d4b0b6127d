# Expected failure: the page has the banner
# Requires: chromium
"""Demoting an admin makes the page offer to undo that admin's earlier purge, without naming the feed.

Steps: an admin purges a spammer. The owner receives the purge, then demotes the admin, and opens the page.
Expected: no banner offers an undo, or it names the feed.
Actual: a banner offers "Undo them", and names neither the feed nor the change.
With --control, the admin keeps the role.
"""

import sys

from devices import wait_until_saved
from devtools import Browser
from harness import Network, require, wait_until
from lan import poll_until
from purges import count_states, create_spammed_feed, remove_member

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    feed, owner, admin, spammer = create_spammed_feed(network, 2)
    remove_member(admin, feed, spammer, remove_posts=True)
    wait_until(lambda: count_states(owner, feed) == {"removed": 2}, "setup: the owner has the purge", 60)
    if not IS_CONTROL:
        owner.grant_role(feed, [admin], "writer")
    wait_until_saved(owner)
    browser.open_feed(owner, feed)
    wait_until(lambda: "Members" in browser.get_page_text(), "setup: the page shows the feed", 60)

    def list_undo_banners() -> list[str]:
        texts = browser.evaluate_script("[...document.querySelectorAll('.banner')].map((banner) => banner.innerText)")
        return [text for text in texts if "Undo" in text and "Garden" not in text]

    poll_until(list_undo_banners, 15)
    banners = list_undo_banners()
    require(not banners, f"the page has the banner {banners}, which does not name the feed")
