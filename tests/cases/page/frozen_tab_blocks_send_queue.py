# Requires: chromium
"""A tab that is frozen while it sends a post keeps all other tabs from sending in that feed.

Steps: in Chromium, over a link with a latency of 1 s, send a post. The tab is frozen, as a background tab can be,
before the response arrives. Open a second tab, and send another post.
Expected: any open tab sends the queued posts.
With the bug: the second post stays at "Sending…". --control freezes the tab after the response.
"""

import sys
import time

from devtools import Browser
from harness import Network, wait_until

IS_CONTROL = "--control" in sys.argv


with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    with Browser(network.directory / "profile") as browser:
        browser.open_feed(author, feed)
        browser.call_method("Network.enable")
        conditions = {"offline": False, "latency": 1000, "downloadThroughput": -1, "uploadThroughput": -1}
        browser.call_method("Network.emulateNetworkConditions", **conditions)
        browser.send_text("first post")
        wait_until(lambda: author.read_post_ids(feed), "setup: the device has the first post")
        time.sleep(4 if IS_CONTROL else 0)
        browser.call_method("Page.setWebLifecycleState", state="frozen")
        browser.open_feed(author, feed)
        browser.send_text("second post")
        wait_until(lambda: len(author.read_post_ids(feed)) == 2, "the second tab publishes its post", 20)
