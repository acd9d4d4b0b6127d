# Requires: chromium
# Variants: --app-key
"""The page offers no Undo for the changes of a revoked key that is not one of the person's own devices.

Steps: an admin's stolen device removes the owner's post, and the admin revokes it. The owner opens the page. With
--app-key, an app of the owner deletes its post and is revoked.
Expected: the page offers "Undo them", since GET /v1/revoked-changes lists the change.
With the bug: it shows nothing. --control has the owner's own stolen device delete the post.
"""

import sys

from devtools import Browser
from harness import Network, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    post = author.publish_post(feed, "original text", wait_saved=True)
    if "--app-key" in sys.argv:
        app, device_token = author.call("POST", "/apps", {"name": "bot", "feeds": [feed]}), author.api["token"]
        author.api["token"] = app["token"]
        author.call("DELETE", "/posts/" + author.publish_post(feed, "text of the app", wait_saved=True))
        author.api["token"] = device_token
        author.call("DELETE", f"/apps/{app['key']}")
    else:
        victim = author if IS_CONTROL else network.create_person("Admin")
        if not IS_CONTROL:
            author.add_members(feed, [victim], "admin")
        thief = network.link_device(victim)
        wait_until(lambda: thief.get_feed(feed)["post_count"] == 1, "setup: the stolen device has the post")
        thief.call(*(("DELETE", f"/posts/{post}") if IS_CONTROL else ("POST", f"/posts/{post}/removals")))
        wait_until(lambda: not author.read_timeline(feed)[0]["text"], "setup: the change arrives")
        victim.call("DELETE", f"/devices/{thief.key}")
    wait_until(lambda: author.call("GET", "/revoked-changes")["changes"], "setup: the API lists the change")
    browser.open_tab(author.api["url"] + author.call("POST", "/web-logins")["path"])
    wait_until(lambda: "Garden" in browser.get_page_text(), "setup: the page lists the feed", 20)
    wait_until(lambda: "Undo them" in browser.get_page_text(), "the page offers to undo the revoked key's change", 15)
