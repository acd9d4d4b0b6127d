# Requires: chromium browser-app
"""A confirmation for erasing a revoked browser stays open, and later erases the device that has replaced it.

Steps: in a revoked browser, open a pairing link in two tabs; each asks to "Erase and start over". In the second,
erase, pair, go offline and send a post. Confirm in the first.
Expected: that dialog has closed, or erases nothing, since its device is gone.
With the bug: it erases the new key and the post's only copy, without the warning about unsaved posts.
--control closes the dialog instead.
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
    author.call("DELETE", "/devices/" + browser.call_api("GET", "/status")["key"])
    wait_until(lambda: "has been revoked" in browser.get_page_text(), "setup: the revocation arrives")
    link = create_pairing_link(origin, author)
    browser.open_tab(link)
    first_session = browser.session
    wait_until(lambda: "Erase and start over" in browser.get_page_text(), "setup: the first tab offers to erase", 20)
    browser.open_tab(link)
    browser.click_button("Erase and start over")
    browser.pair_device(feed)
    browser.click_button("Go offline")
    wait_until(lambda: "Go online" in browser.get_page_text(), "setup: the device is offline")
    browser.send_text("only copy")
    wait_until(lambda: "On this device" in browser.get_page_text(), "setup: the device has the post")
    time.sleep(6)
    browser.session = first_session
    if "Erase and start over" in browser.get_page_text():
        browser.click_button("Close" if IS_CONTROL else "Erase and start over")
    time.sleep(4)
    require(not browser.find_element(".setup"), "the earlier confirmation erased the new device and its unsaved post")
