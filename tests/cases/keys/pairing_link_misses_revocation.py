# Requires: chromium browser-app
"""A browser that was revoked while it was closed rejects a pairing link as "already a device".

Steps: pair a browser and close its tab. Revoke it on another device, and open a new pairing link in it.
Expected: the page offers "Erase and start over", and then pairs with the link.
With the bug: it says "Open the link in another browser or profile" and drops the link, beneath the banner "This device
has been revoked". --control closes the tab after the revocation has arrived.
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
    key = browser.call_api("GET", "/status")["key"]
    if IS_CONTROL:
        author.call("DELETE", f"/devices/{key}")
        wait_until(lambda: "has been revoked" in browser.get_page_text(), "setup: the revocation arrives")
    browser.call_method("Page.close")
    time.sleep(1)
    author.call("DELETE", f"/devices/{key}")
    browser.open_tab(create_pairing_link(origin, author))
    wait_until(lambda: "has been revoked" in browser.get_page_text(), "setup: the page shows the revocation", 20)
    time.sleep(6)
    require("Erase and start over" in browser.get_page_text(), "the revoked browser rejects the pairing link")
