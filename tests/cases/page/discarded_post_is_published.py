# Requires: chromium browser-app
"""A post that the person discards after a failed write is published once the disk has space.

Steps: in the browser app with a storage quota of 12 MiB, send a post with a file of 20 MiB. The page shows the error
and Discard. Click Discard, and lift the quota.
Expected: a post that the page has discarded is never published.
With the bug: the other device receives it. --control attaches 101 MiB, which is refused before any write.
"""

import os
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
    browser.call_method("Storage.overrideQuotaForOrigin", origin=origin, quotaSize=12 << 20)
    path = network.directory / "document.pdf"
    path.write_bytes(os.urandom((101 if IS_CONTROL else 20) << 20))
    browser.attach_file(path)
    browser.send_text("discarded text")
    wait_until(lambda: browser.find_element(".composer .stack .error"), "setup: the page shows an error", 30)
    is_discarded = "Discard" in browser.get_page_text()
    if is_discarded:
        browser.click_button("Discard")
        wait_until(lambda: "discarded text" not in browser.get_page_text(), "setup: the page drops the post")
    else:
        require("publishes it even if you stop" in browser.get_page_text(), "the page omits that it may be published")
        browser.click_button("Stop retrying")
        wait_until(lambda: not browser.find_element(".pending"), "the post leaves the queue")
    browser.call_method("Storage.overrideQuotaForOrigin", origin=origin)
    browser.send_text("later post")

    def list_texts():
        return [post["text"] for post in author.read_timeline(feed)]

    wait_until(lambda: "later post" in list_texts(), "setup: the later post arrives", 30)
    time.sleep(3)
    require(not is_discarded or "discarded text" not in list_texts(), "the discarded post was published")
