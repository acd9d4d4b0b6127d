# Requires: chromium browser-app
"""A browser device whose quota one feed has filled cannot unfollow it.

Steps: the origin has a quota of 20 MB. A neighbour posts 30 MB into a shared feed. The browser unfollows it, and is reloaded.
Expected: the unfollow succeeds, and survives the reload.
With the bug: it fails with 500, and after the reload the feed is followed again.
--control posts 5 MB, so that the quota suffices.
"""

import json
import os
import sys

from devtools import Browser, start_app_server
from harness import Network, require, wait_until

is_control = "--control" in sys.argv


def try_call_api(browser, *arguments):
    call = f"import('/js/api.js').then((api) => api.callApi(...{json.dumps(arguments)}))"
    return browser.evaluate_script(f"{call}.then(() => 200, (error) => error.status)")


def list_feeds(browser):
    return [entry["id"] for entry in browser.call_api("GET", "/feeds")["feeds"]]


with Network(3) as network, Browser(network.directory / "profile") as browser:
    owner, neighbor = network.create_person("Owner"), network.create_person("Neighbor")
    feed, large_feed = owner.create_feed("Garden"), neighbor.create_feed("Photos")
    neighbor.add_members(large_feed, [owner])
    origin = start_app_server()
    browser.open_tab(f"{origin}/icon.svg")
    browser.call_method("Storage.overrideQuotaForOrigin", origin=origin, quotaSize=20e6)
    browser.open_tab(f"{origin}/#" + owner.call("POST", "/devices/invites", {"level": "manage"})["ticket"])
    browser.pair_device(feed)
    wait_until(lambda: large_feed in list_feeds(browser), "setup: the browser follows the feed", 120)
    for _ in range(1 if is_control else 6):
        posts = [{"text": os.urandom(10_000).hex()} for _ in range(250)]
        neighbor.call("POST", f"/feeds/{large_feed}/posts/batch?wait=saved", {"posts": posts})
    wait_until(lambda: is_control or "cannot write" in browser.get_page_text(), "setup: the quota is used up", 120)
    status = try_call_api(browser, "DELETE", f"/feeds/{large_feed}/subscription")
    require(status == 200, f"the unfollow failed with status {status}")
    browser.evaluate_script("document.body.replaceChildren()")
    browser.call_method("Page.reload")
    wait_until(lambda: "Garden" in browser.get_page_text(), "the page has loaded again", 120)
    require(large_feed not in list_feeds(browser), "the feed is followed after the reload")
