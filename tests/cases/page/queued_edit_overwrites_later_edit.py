# Requires: chromium
"""The page sends an edit a second time, which overwrites a later edit.

Steps: in Chromium, over a link with a latency of 3 s, edit a post. Close the tab once the device has the edit, before
the response arrives. Edit the post again through the API. Open the page.
Expected: the post keeps the later text, because a queued post is sent once.
With the bug: it returns to the earlier text for all members. --control closes the tab after the response.
"""

import sys
import time

from devtools import Browser
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv


with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    post = author.publish_post(feed, "original text")

    def get_text():
        return author.call("GET", f"/posts/{post}")["text"]

    with Browser(network.directory / "profile") as browser:
        browser.open_feed(author, feed)
        browser.click_element("article .avatar")
        buttons = "[...document.querySelectorAll('article button')]"
        browser.evaluate_script(buttons + ".find((button) => button.innerText == 'Edit').click()")
        browser.call_method("Network.enable")
        conditions = {"offline": False, "latency": 3000, "downloadThroughput": -1, "uploadThroughput": -1}
        browser.call_method("Network.emulateNetworkConditions", **conditions)
        browser.send_text("first edit")
        wait_until(lambda: get_text() == "first edit", "setup: the device has the first edit", 20)
        time.sleep(8 if IS_CONTROL else 0)
        # Closing first would end the emulated latency, and could deliver the response.
        browser.call_method("Page.navigate", url="about:blank")
        time.sleep(1)
        browser.call_method("Page.close")
        time.sleep(2)
        author.call("PATCH", f"/posts/{post}", {"text": "second edit"})
        browser.open_feed(author, feed)
        time.sleep(3)
    require(get_text() == "second edit", f"opening the page changed the text from 'second edit' to {get_text()!r}")
