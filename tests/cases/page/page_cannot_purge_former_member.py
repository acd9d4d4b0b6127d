# Expected failure: no control removes all posts
# Requires: chromium
"""The page cannot purge the posts of a spammer who was already removed.

Steps: the owner removes a spammer without the posts, and looks for a purge in "Members", in "Removed people", and in
the form that removes one of the posts.
Expected: one of them offers to remove all of that person's posts.
Actual: only the form that removes a present member does.
With --control, the spammer is still a member.
"""

import re
import sys

from devtools import Browser
from harness import Network, require, wait_until
from purges import create_spammed_feed, remove_member

IS_CONTROL = "--control" in sys.argv

PURGE_PATTERN = re.compile(r"purge|remove (all|their)\b.*posts", re.IGNORECASE)

with Network(3) as network, Browser(network.directory / "profile") as browser:
    feed, owner, _, spammer = create_spammed_feed(network, 2)
    if not IS_CONTROL:
        remove_member(owner, feed, spammer, remove_posts=False)
    browser.open_feed(owner, feed)
    browser.click_element("article")
    browser.evaluate_script(
        "[...document.querySelectorAll('article button')].find((b) => b.textContent == 'Remove').click()"
    )
    wait_until(lambda: browser.find_element("dialog[open] form"), "setup: the post's removal form opens", 60)
    browser.click_button("Members", 60)
    row = f'dialog [data-key="{spammer.identity}"]'
    if IS_CONTROL:
        browser.click_element(f"{row} button.danger")
    else:
        browser.click_button("Removed people", 60)
    wait_until(lambda: browser.find_element(row), "setup: a dialog lists the spammer", 60)
    # The earlier dialogs are still open below the last one.
    labels = browser.evaluate_script("[...document.querySelectorAll('button, label')].map((node) => node.textContent)")
    require(any(map(PURGE_PATTERN.search, labels)), "no control removes all posts of the former member")
