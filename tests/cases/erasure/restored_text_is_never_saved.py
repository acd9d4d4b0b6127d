# Expected failure: the restored post stays unsaved
"""A post that `undo` has restored without its file is shown as unsaved for ever, while `sync` calls all posts saved.

Steps, with a retention period of 2 s instead of 7 days:
1. The laptop publishes a saved post with a file. The phone shows its text, and goes offline.
2. The stolen laptop deletes the post. After the period, the phone connects, revokes the laptop, and runs `undo --yes`.

Expected: `is_saved` agrees with `sync` and `unsaved_count`. The relays have the text, and a member reads it.
Actual: `is_saved` stays false with no receipt, and `tangle log` says "on this device".
--control keeps the phone online, so that it retains the file.
"""

import os
import sys
import time

from command_line import publish_files, run_tangle
from devices import get_post, wait_until_saved
from harness import Network, require, wait_until
from lan import poll_until

from admission import set_limits

with Network(3) as network:
    set_limits(network, retention_seconds=2)
    for relay in network.relays:
        relay.kill()
        relay.start()
    phone, member = network.create_person("Author"), network.create_person("Member")
    feed = phone.create_feed("Garden")
    phone.add_members(feed, [member])
    laptop = network.link_device(phone)
    wait_until(lambda: laptop.get_feed(feed)["role"], "setup: the laptop has the feed", 30)
    path = network.directory / "seeds.jpg"
    path.write_bytes(os.urandom(100_000))
    post_id = publish_files(laptop, feed, [path], "--wait")
    wait_until(lambda: get_post(phone, post_id).get("text"), "setup: the phone shows the text", 30)
    phone.set_online("--control" in sys.argv)

    laptop.call("DELETE", f"/posts/{post_id}")
    wait_until_saved(laptop)
    laptop.kill()
    time.sleep(5)
    phone.set_online(True)
    wait_until(lambda: get_post(phone, post_id)["state"] == "deleted", "setup: the phone has the deletion", 30)
    phone.call("DELETE", f"/devices/{laptop.key}")
    require(run_tangle(phone, "undo", "--yes").returncode == 0, "setup: undo exits 0")
    wait_until(lambda: get_post(member, post_id).get("text"), "setup: the member reads the text", 30)

    poll_until(lambda: get_post(phone, post_id).get("is_saved", True), 10)
    sync = run_tangle(phone, "sync")
    require(
        get_post(phone, post_id).get("is_saved", True) or sync.returncode != 0,
        f"the restored post stays unsaved, although `sync` printed {sync.stdout.strip()!r}",
    )
