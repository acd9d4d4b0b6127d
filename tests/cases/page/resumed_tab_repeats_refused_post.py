# Requires: chromium
"""A tab that resumes publishes a post that another tab has refused and replaced, so it appears twice.

Steps: send a post with a file of 60 MiB. The tab is frozen before it has stored the file. A second tab refuses the
post: "no longer available. Press Edit, and attach it again". Discard it there, and send it again. Resume the first tab.
Expected: the feed has the post once.
With the bug: it has it twice. --control leaves the first tab frozen.
"""

import os
import sys
import time

from devtools import Browser
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network, Browser(network.directory / "profile") as browser:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    path = network.directory / "document.pdf"
    path.write_bytes(os.urandom(60 << 20))

    def open_feed():
        browser.open_tab(author.api["url"] + author.call("POST", "/web-logins")["path"])
        browser.click_element(f'a[href*="{feed}"]')
        wait_until(lambda: browser.find_element(".composer textarea"), "setup: the page shows the feed", 20)

    open_feed()
    first_session = browser.session
    browser.attach_file(path)
    browser.send_text("post with a file")
    browser.evaluate_script("navigator.locks.query()")
    browser.call_method("Page.setWebLifecycleState", state="frozen")
    open_feed()

    def is_refused():
        return "no longer available" in browser.get_page_text()

    wait_until(lambda: is_refused() or author.read_post_ids(feed), "setup: the post is refused or published", 20)
    if is_refused():
        browser.click_button("Discard")
        browser.attach_file(path)
        browser.send_text("post with a file")
        wait_until(lambda: author.read_post_ids(feed), "setup: the second tab publishes the post", 30)
    if not IS_CONTROL:
        browser.session = first_session
        browser.call_method("Page.setWebLifecycleState", state="active")
    time.sleep(15)
    require(len(author.read_post_ids(feed)) == 1, "the post was published twice")
