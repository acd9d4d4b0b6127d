# Requires: chromium
# Expected failure: the database logs have the deleted post
# Racy: the browser may compact its database, or use an engine that overwrites removed values
"""Without the origin's private file system, a deleted post's file stays in the browser's profile.

Steps: remove `navigator.storage`, which an insecure context lacks. Send a post with a file, and delete it. Close the
browser, and search the profile's files.
Expected: the file's content is not on the disk.
With the bug: the log of IndexedDB has it. A copy elsewhere is not an expected failure.
--control keeps `navigator.storage`.
"""

import os
import sys

from devtools import Browser
from harness import Network, require, wait_until

with Network(3) as network, Browser(network.directory / "profile") as browser:
    owner, path = network.create_person("Wu"), network.directory / "note.txt"
    feed = owner.create_feed("Garden")
    path.write_text(os.urandom(300).hex())
    browser.open_tab("about:blank")
    if "--control" not in sys.argv:
        browser.call_method("Page.enable")
        browser.call_method("Page.addScriptToEvaluateOnNewDocument", source="delete Navigator.prototype.storage")
    browser.call_method("Page.navigate", url=owner.api["url"] + owner.call("POST", "/web-logins")["path"])
    browser.click_element(f'a[href*="{feed}"]')
    wait_until(lambda: browser.find_element(".composer textarea:enabled"), "setup: the input is enabled", 20)
    browser.attach_file(path)
    browser.send_text("Note")
    wait_until(lambda: browser.find_element("article .delivery.saved"), "setup: the post is saved", 20)
    owner.call("DELETE", f"/posts/{owner.read_timeline(feed)[0]['id']}")
    copies = browser.close_and_search_profile([path.read_text()])
    require(all("IndexedDB" in copy for copy in copies), f"the profile has the file outside IndexedDB: {copies}")
    require(not copies, f"the database logs have the deleted post: {copies}")
