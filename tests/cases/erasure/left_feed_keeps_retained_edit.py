# Requires: chromium
"""The page keeps the unsent edit of a deleted post for ever once the person has left the feed.

Steps: a member types an edit in the laptop's page, deletes the post on the phone, and closes the page. The retention period
ends. The member leaves the feed, and opens the page again.
Expected: local storage no longer has the text (docs/guide/erasure.md, Which copies remain).
With the bug: it keeps the text, and no control of the page shows or discards it.
--control does not leave the feed.
"""

import json
import sys
import time

from devtools import Browser
from harness import ApiError, Network, run_command, wait_until

RETENTION_S, SECRET = 15, "door code 4711"


def open_page(browser, device):
    login = run_command("tangle", "web", "--no-open", "--json", "--data-dir", device.data_directory)
    browser.open_tab(json.loads(login)["url"])


def get_post_state(device, post_id):
    try:
        return device.call("GET", f"/posts/{post_id}")["state"]
    except ApiError as error:
        return error.status


with Network(3) as network, Browser(network.directory / "profile") as browser:
    owner, laptop = network.create_person("Wu"), network.create_person("Li")
    phone, feed = network.link_device(laptop), owner.create_feed("Garden")
    owner.add_members(feed, [laptop])
    for device in (laptop, phone):
        device.call("PATCH", "/storage", {"retention_s": RETENTION_S})
    post_id = laptop.publish_post(feed, SECRET, wait_saved=True)
    open_page(browser, laptop)
    browser.click_element(f'a[href*="{feed}"]')
    edit_button = "[...document.querySelectorAll('button')].findLast((button) => button.textContent == 'Edit')"
    wait_until(lambda: browser.evaluate_script(f"Boolean({edit_button})"), "setup: the page has Edit", 20)
    browser.evaluate_script(f"{edit_button}.click()")
    browser.call_method("Input.insertText", text="!")

    read_storage = browser.read_page_storage
    wait_until(lambda: SECRET in read_storage(), "setup: the edit is stored")
    run_command("tangle", "delete", post_id, "--data-dir", phone.data_directory)
    wait_until(lambda: "editedId" not in read_storage(), "setup: the page sees the deletion", 20)
    time.sleep(1)
    browser.call_method("Page.navigate", url="about:blank")
    time.sleep(RETENTION_S + 2)
    if "--control" not in sys.argv:
        run_command("tangle", "feed", "leave", feed, "--data-dir", laptop.data_directory)
        wait_until(lambda: get_post_state(laptop, post_id) != "deleted", "setup: the laptop deletes the feed", 90)
    open_page(browser, laptop)
    wait_until(lambda: "Li" in browser.get_page_text(), "setup: the page loads", 20)
    wait_until(lambda: SECRET not in read_storage(), "the edit leaves the page's storage", 20)
