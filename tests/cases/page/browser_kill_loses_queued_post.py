# Requires: chromium
"""A queued post and a draft are lost when the browser is killed.

Steps: the person types for 20 s while the daemon is stopped, sends the post with a file, and types a draft. The browser
is killed 10 s later. The daemon and the browser start again.
Expected: the post is published once with its file, and the input has the draft.
With the bug: only the first words remain, because Chromium had not yet written local storage to the disk.
"""

import json
import os
import time

from devtools import Browser
from harness import Network, require, run_command, wait_until


def open_feed(browser, device, feed):
    login = run_command("tangle", "web", "--no-open", "--json", "--data-dir", device.data_directory)
    browser.open_tab(json.loads(login)["url"])
    browser.click_element(f'a[href*="{feed}"]')
    wait_until(lambda: browser.find_element(".composer textarea:enabled"), "setup: the page shows the feed", 20)


with Network(3) as network:
    owner, profile_directory = network.create_person("Wu"), network.directory / "profile"
    feed, words = owner.create_feed("Garden"), [f"word{index} " for index in range(20)]
    path = network.directory / "list.txt"
    # Chromium stores a value of this size outside the database, and reads it later than a small one.
    path.write_bytes(b"beans\n" * 8 + os.urandom(2_000_000))
    origin = owner.api["url"]
    with Browser(profile_directory) as browser:
        open_feed(browser, owner, feed)
        owner.kill()
        browser.attach_file(path)
        browser.evaluate_script("document.querySelector('.composer textarea').focus()")
        for word in words:
            browser.call_method("Input.insertText", text=word)
            time.sleep(1)
        browser.click_element(".composer button.primary")
        wait_until(lambda: browser.find_element(".composer .pending"), "setup: the post is queued")
        browser.call_method("Input.insertText", text="Draft")
        time.sleep(10)
    owner.start()
    require(owner.api["url"] == origin, "setup: the daemon did not get its previous port")
    with Browser(profile_directory) as browser:
        open_feed(browser, owner, feed)
        wait_until(lambda: not browser.find_element(".composer .pending"), "the queue is empty", 20)
        draft = browser.evaluate_script("document.querySelector('.composer textarea').value")
    page = owner.call("GET", f"/feeds/{feed}/posts")
    posts = [(post["text"], len(post.get("attachments", []))) for post in page["posts"]]
    require((posts, draft) == ([("".join(words), 1)], "Draft"), f"the feed has {posts}, and the draft is {draft!r}")
