# Requires: chromium browser-app
""" "Go offline" ends if a tab is opened while the other tabs are frozen, although none has closed.

Steps: in the browser app, click "Go offline" and send a post. The tab is frozen, as a background tab can be. Open a
second tab.
Expected: the device stays offline until the last tab closes.
With the bug: it goes online and uploads the post. --control does not freeze the first tab.
"""

import sys
import time

from devtools import Browser, create_pairing_link, start_app_server
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    origin = start_app_server()
    browser.open_tab(create_pairing_link(origin, author))
    browser.pair_device(feed)
    browser.click_button("Go offline")
    wait_until(lambda: "Go online" in browser.get_page_text(), "setup: the device is offline")
    browser.send_text("offline post")
    wait_until(lambda: "On this device" in browser.get_page_text(), "setup: the device has the post")
    if not IS_CONTROL:
        browser.call_method("Page.setWebLifecycleState", state="frozen")
    browser.open_tab(origin)
    browser.click_element(f'a[href*="{feed}"]')
    time.sleep(5)
    require(not author.read_post_ids(feed), "a new tab ended the offline setting, and uploaded the post")
