# Requires: chromium browser-app
"""Erasing a browser's device leaves its drafts in the browser, with the text of a post that was being edited.

Steps: publish a post in a members-only feed, and click Edit. Erase the device, as "Erase and start over" does.
Expected: the page's storage has no text of a post.
With the bug: it has the text. --control does not click Edit.
"""

import sys
import time
from pathlib import Path

from devtools import Browser
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv


with Network(3) as network, Browser(network.directory / "profile") as browser:
    browser.open_app()
    browser.call_api("POST", "/identity", {"name": "Author"})
    feed = browser.call_api("POST", "/feeds", {"name": "Garden"})["id"]
    browser.call_api("POST", f"/feeds/{feed}/posts", {"text": "private text"})
    browser.click_element(f'a[href*="{feed}"]')
    browser.click_element("article .avatar")
    if not IS_CONTROL:
        browser.click_button("Edit", timeout=10)
    browser.evaluate_script("import('/js/backend.js').then(({ backend }) => backend.eraseDevice())")
    wait_until(lambda: browser.find_element(".setup"), "setup: the device is erased", 20)
    time.sleep(2)
    storage = browser.evaluate_script((Path(__file__).parents[2] / "clients/read-page-storage.js").read_text())
    require("private text" not in storage, "the page's storage has a post's text after the erasure")
