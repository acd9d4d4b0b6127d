# Variants: --delete
"""A post stays `missing` on every device after its removal is undone, if an edit was concurrent with the removal.

Steps: 3 relays. The author saves a post, goes offline and edits it. The owner removes the post. The author
reconnects, and the edit is reported as saved. The owner undoes the removal, seconds into the 7 days of retention.
With --delete, the author's phone deletes and restores the post, and the author's laptop makes the edit.
Expected: both devices show the edited text within 10 s.
With the bug: `state: "missing"` and an empty text on both, with `is_saved: true`, although the editing device is
online and retains the edit. That device erases it at the end of the retention period.
--control: the edit reaches the relays before the removal.
"""

import os
import sys
import time

from harness import Network, wait_for_convergence, wait_until

os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")

is_control, is_deletion = "--control" in sys.argv, "--delete" in sys.argv

with Network(3) as network:
    owner = network.create_person("Owner")
    feed = owner.create_feed("Garden")
    if is_deletion:
        editor = network.link_device(owner)
        wait_until(lambda: editor.get_feed(feed)["role"], "the paired device has the feed")
    else:
        editor = network.create_person("Author")
        owner.add_members(feed, [editor])
    post_id = editor.publish_post(feed, "original", wait_saved=True)
    wait_for_convergence(feed, [owner, editor])

    editor.set_online(is_control)
    editor.call("PATCH", f"/posts/{post_id}", {"text": "edited"})
    time.sleep(1)
    owner.call(*(("DELETE", f"/posts/{post_id}") if is_deletion else ("POST", f"/posts/{post_id}/removals")))
    wait_until(lambda: not owner.get_status()["unsaved_count"], "the removal is saved")
    editor.set_online(True)
    wait_until(lambda: not editor.get_status()["unsaved_count"], "the edit is saved")
    time.sleep(1)

    if is_deletion:
        owner.call("POST", f"/posts/{post_id}/restorations")
    else:
        owner.call("PUT", f"/posts/{post_id}/visibility", {"is_hidden": False})
    deadline = time.monotonic() + 12
    while True:
        posts = [device.call("GET", f"/posts/{post_id}") for device in (owner, editor)]
        states = [(post["state"], post["text"], post.get("is_saved")) for post in posts]
        is_restored = all(post["text"] == "edited" for post in posts)
        if is_restored or time.monotonic() > deadline:
            break
        time.sleep(0.2)
    print(f"(state, text, is_saved) on the restoring and the editing device: {states}; expected the text 'edited'")
    sys.exit(not is_restored)
