# Requires: chromium
"""The page never offers to undo a stolen device's change that arrives late in an unfollowed feed.

Steps: a stolen device unfollows a feed, which reaches the owner's device. It follows it again offline, and edits a
post. The owner revokes it in the page. The stolen device then goes online, and uploads the edit in its grace period.
Expected: the page offers "Undo them".
With the bug: it does not until it is reloaded, or a followed feed changes. --control leaves out the unfollow.
"""

import sys
import time

from devtools import Browser
from harness import Network, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    post = author.publish_post(feed, "original text", wait_saved=True)
    thief = network.link_device(author)
    wait_until(lambda: thief.get_feed(feed)["post_count"] == 1, "setup: the stolen device has the post")
    if not IS_CONTROL:
        thief.call("DELETE", f"/feeds/{feed}/subscription")
        wait_until(lambda: feed not in str(author.call("GET", "/feeds")), "setup: the unfollow arrives")
    thief.set_online(False)
    thief.follow_feed(feed)
    thief.call("PATCH", f"/posts/{post}", {"text": "forged text"})
    browser.open_tab(author.api["url"] + author.call("POST", "/web-logins")["path"])
    for label in ["Devices", "This device was stolen", "Revoke"]:
        browser.click_button(label)
    wait_until(lambda: "It had added no device" in browser.get_page_text(), "setup: the revocation is confirmed", 20)
    time.sleep(8)
    thief.set_online(True)
    wait_until(lambda: author.call("GET", "/revoked-changes")["changes"], "setup: the edit arrives", 20)
    wait_until(lambda: "Undo them" in browser.get_page_text(), "the page offers to undo the late edit", 20)
