# Expected failure: no button drops the feed
# Requires: chromium
"""The page has no way to take a feed off the list once the person has no role in it.

Steps: the owner removes a member, who then opens the feed and its "Members" dialog.
Expected: a button leaves or unfollows the feed.
Actual: "Leave this feed" needs a role, so the feed stays in the list for good.
With --control, the member keeps the role.
"""

import re
import sys

from devtools import Browser
from harness import Network, require, wait_until
from purges import remove_member

IS_CONTROL = "--control" in sys.argv

LIST_BUTTONS = "[...document.querySelectorAll('button:not(nav *)')].map((button) => button.innerText)"
DROP_PATTERN = re.compile("leave|unfollow|stop following|forget|remove|delete", re.IGNORECASE)

with Network(3) as network, Browser(network.directory / "profile") as browser:
    owner, member = network.create_person("Owner"), network.create_person("Member")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [member])
    if not IS_CONTROL:
        remove_member(owner, feed, member, remove_posts=False)
        wait_until(lambda: member.get_feed(feed)["role"] is None, "setup: the member has the removal", 60)
    browser.open_feed(member, feed)
    browser.click_button("Members", 60)
    wait_until(lambda: browser.find_element("dialog[open] .entry"), "setup: the dialog lists the members", 60)
    labels = browser.evaluate_script(LIST_BUTTONS)
    require(any(map(DROP_PATTERN.search, labels)), f"no button drops the feed: the page has {labels}")
