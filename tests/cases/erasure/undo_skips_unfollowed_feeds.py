"""`tangle undo` denies that a thief has changed anything, if the thief unfollowed the feed afterwards.

Steps: 3 relays. A stolen laptop deletes a saved post of its owner, and unfollows the feed, in which the person
keeps the role. The phone revokes the laptop, and runs `tangle undo --yes`.
Expected: the deletion is listed and undone, and another member shows the text again.
With the bug: exit 0, "No revoked device or admin has a change in effect that you can undo."; the post stays
deleted. Neither the revocation's report nor `tangle status` names the feed, which is gone from the feed list.
--control: the thief does not unfollow.
"""

import os
import sys
import time

from harness import Network, run_command, wait_for_convergence, wait_until

os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")

with Network(3) as network:
    owner, phone = network.create_person("Owner"), network.create_person("Author")
    laptop = network.link_device(phone)
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [phone])
    post_id = phone.publish_post(feed, "saved text", wait_saved=True)
    wait_for_convergence(feed, network.devices)
    laptop.call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: phone.call("GET", f"/posts/{post_id}")["state"] == "deleted", "the phone has the deletion")
    if "--control" not in sys.argv:
        laptop.call("DELETE", f"/feeds/{feed}/subscription")
    wait_until(lambda: not laptop.get_status()["unsaved_count"], "the thief's posts are saved")
    time.sleep(1)

    phone.call("DELETE", f"/devices/{laptop.key}")
    output = run_command("tangle", "undo", "--yes", "--data-dir", phone.data_directory)
    time.sleep(4)
    state = owner.call("GET", f"/posts/{post_id}")["state"]
    print(f"undo printed {output.splitlines()[-1]!r}; state {state!r}, expected 'original'")
    sys.exit(state != "original")
