# Requires: chromium
"""The page never reopens an IndexedDB connection that the browser has closed, so later draft files are not stored.

Steps: the browser clears the origin's IndexedDB while the page is open, which closes its connections. The user then
attaches a file, reloads the page, and sends the draft.
Expected: the post is published with its file.
With the bug: the draft still lists the file, but its content is lost, and nothing is published.
The page has no private file system here, as in an insecure context, so it stores files in IndexedDB.
--control does not clear IndexedDB.
"""

import json
import sys
import time

from devtools import Browser
from harness import Network, run_command, wait_until

IS_CONTROL = "--control" in sys.argv


def main() -> None:
    with Network(3) as network, Browser(network.directory / "profile") as browser:
        device = network.create_person("Wu")
        feed = device.create_feed("Garden")
        login = json.loads(run_command("tangle", "web", "--no-open", "--json", "--data-dir", device.data_directory))
        browser.open_tab(login["url"])
        browser.click_element(f'a[href*="{feed}"]')
        wait_until(lambda: browser.find_element(".composer textarea:enabled"), "setup: the input is enabled", 20)
        browser.evaluate_script("delete Navigator.prototype.storage")
        if not IS_CONTROL:
            browser.call_method("Storage.clearDataForOrigin", origin=device.api["url"], storageTypes="indexeddb")
        time.sleep(1)
        path = network.directory / "notes.txt"
        path.write_text("notes")
        browser.attach_file(path)
        time.sleep(2)
        browser.call_method("Page.reload")
        time.sleep(2)
        browser.send_text("with a file")

        def has_attachment() -> bool:
            return any(post.get("attachments") for post in device.call("GET", f"/feeds/{feed}/posts")["posts"])

        try:
            wait_until(has_attachment, "the post is published with notes.txt")
        except SystemExit:
            print(browser.get_page_text()[-300:], file=sys.stderr)
            raise


if __name__ == "__main__":
    main()
