# Requires: TANGLE_OLD_BINARY
"""Restoring a post that was edited under 0.1.1 brings back its superseded text, if a newer device restores it.

Steps: under 0.1.1 (TANGLE_OLD_BINARY), an author saves a post and an edit of it. Everything is upgraded. The
author's device deletes the post. The author pairs a second device, and runs `delete --undo` there, within the
retention period.
Expected: all devices show the edited text again.
With the bug: the second device and a new follower show the text from before the edit, with state "original". An
earlier member shows "missing". All have one digest. The relays go on withholding the edit until they erase it.
--control makes the edit after the upgrade.
"""

import os
import sys
import time

import harness
from harness import Network, require, run_command, wait_for_convergence, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

IS_CONTROL = "--control" in sys.argv
FIRST_TEXT, EDITED_TEXT = "The door code is 1234.", "Ask me for the door code."


def wait_until_saved(device):
    wait_until(lambda: device.get_status()["unsaved_count"] == 0, "all posts are saved")


find_new_binary = harness.find_binary
harness.find_binary = lambda name: os.environ["TANGLE_OLD_BINARY"]

with Network(3) as network:
    author, member = network.create_person("Author"), network.create_person("Member")
    feed = author.create_feed("Garden", is_public=True)
    author.add_members(feed, [member])
    post_id = author.publish_post(feed, FIRST_TEXT, wait_saved=True)
    if not IS_CONTROL:
        author.call("PATCH", f"/posts/{post_id}", {"text": EDITED_TEXT})
    wait_until_saved(author)
    wait_for_convergence(feed, [author, member])
    time.sleep(1)
    for node in [author, member, *network.relays]:
        node.process.terminate()
        node.process.wait()

    harness.find_binary = find_new_binary
    for node in [*network.relays, author, member]:
        node.start()
    if IS_CONTROL:
        author.call("PATCH", f"/posts/{post_id}", {"text": EDITED_TEXT})
        wait_until_saved(author)
    time.sleep(1)
    author.call("DELETE", f"/posts/{post_id}")
    wait_until_saved(author)
    time.sleep(1)
    second_device = network.link_device(author)
    wait_for_convergence(feed, [author, second_device])
    author.kill()
    run_command("tangle", "delete", post_id, "--undo", "--data-dir", second_device.data_directory)
    follower = network.create_person("Follower")
    follower.follow_feed(feed)
    devices = {"second device": second_device, "member": member, "new follower": follower}
    wait_for_convergence(feed, list(devices.values()))
    deadline = time.monotonic() + 10
    while True:
        posts = {name: device.call("GET", f"/posts/{post_id}") for name, device in devices.items()}
        if all(post["text"] == EDITED_TEXT for post in posts.values()):
            break
        shown = {name: (post["state"], post["text"]) for name, post in posts.items()}
        require(
            time.monotonic() < deadline, f"10 s after delete --undo the devices show {shown}, expected {EDITED_TEXT!r}"
        )
        time.sleep(0.2)
