# Requires: chromium browser-app
"""A post that was written in the page stays in the browser's profile after its deletion, with its file.

Steps: in the browser app, attach a small file, type a text, send it 10 s later, and delete the post. Close the browser,
and search the profile's files.
Expected: neither the text nor the file's content is on the disk.
With the bug: the logs of local storage and IndexedDB, which held the draft, still have them.
--control publishes through the device's API, without the composer.
"""

import os
import sys
import time

from devtools import Browser, create_pairing_link, start_app_server
from harness import Network, require, wait_until

with Network(3) as network:
    owner = network.create_person("Wu")
    feed = owner.create_feed("Garden")
    markers = {"text": os.urandom(20).hex(), "file": os.urandom(300).hex()}
    profile_directory, path = network.directory / "profile", network.directory / "note.txt"
    path.write_text(markers["file"])
    with Browser(profile_directory) as browser:
        browser.open_tab(create_pairing_link(start_app_server(), owner))
        browser.pair_device(feed)
        if "--control" in sys.argv:
            browser.call_api("POST", f"/feeds/{feed}/posts", {"text": markers["text"]})
        else:
            wait_until(lambda: browser.find_element(".composer textarea:enabled"), "setup: the input is enabled", 20)
            browser.attach_file(path)
            browser.evaluate_script("document.querySelector('.composer textarea').select()")
            browser.call_method("Input.insertText", text=markers["text"])
            time.sleep(10)
            browser.click_element(".composer button.primary")
        wait_until(lambda: browser.find_element("article .delivery.saved"), "setup: the post is saved", 20)
        browser.click_element("article .avatar")
        browser.click_button("Delete")
        browser.click_element("dialog button.primary")
        wait_until(lambda: browser.find_element("article .text.absent"), "setup: the post is deleted", 20)
        browser.session = {}
        browser.call_method("Browser.close")
        # WNOWAIT keeps the process group, which `Browser.__exit__` signals.
        os.waitid(os.P_PID, browser.process.pid, os.WEXITED | os.WNOWAIT)
    patterns = [marker.encode(encoding) for marker in markers.values() for encoding in ("utf-8", "utf-16le")]
    copies = [
        str(file.relative_to(profile_directory))
        for file in profile_directory.rglob("*")
        if file.is_file() and any(pattern in file.read_bytes() for pattern in patterns)
    ]
    require(not copies, f"the profile has the deleted post: {copies}")
