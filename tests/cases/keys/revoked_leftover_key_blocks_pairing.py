# Requires: chromium browser-app
"""After an interrupted pairing whose key is then revoked, a browser fails with every new link.

Steps: pause the inviter, start a pairing in the browser app, and close the tab. The inviter resumes, and adds the key.
Revoke that device, which never came to exist. Open a new pairing link in the same browser.
Expected: it pairs.
With the bug: "key ... has already been added to this identity", and the setup page offers no erasure.
--control does not revoke the key.
"""

import sys
import time

from devtools import Browser, create_pairing_link, start_app_server
from harness import Network, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    origin = start_app_server()
    browser.open_tab(create_pairing_link(origin, author))
    wait_until(lambda: browser.find_element(".setup"), "setup: the page offers to pair", 20)
    author.pause()
    browser.click_button("Link this device")
    time.sleep(2)
    browser.call_method("Page.navigate", url="about:blank")
    time.sleep(2)
    browser.call_method("Page.close")
    author.resume()

    def list_other_keys():
        return [device["key"] for device in author.call("GET", "/devices")["devices"] if not device["is_this_device"]]

    wait_until(list_other_keys, "setup: the inviter adds the key", 20)
    if not IS_CONTROL:
        author.call("DELETE", f"/devices/{list_other_keys()[0]}")
    browser.open_tab(create_pairing_link(origin, author))
    browser.click_button("Link this device")
    wait_until(lambda: "Garden" in browser.get_page_text(), "the browser pairs with a new link", 20)
