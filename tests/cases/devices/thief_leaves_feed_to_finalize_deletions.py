"""A stolen `manage` device that leaves a feed makes the person's other devices erase their copies of deleted posts.

Steps, with a retention period of 3 s instead of 7 days on the relays and the phone:
1. A member's phone publishes 5 saved posts, and pairs a laptop with a `manage` key.
2. The thief copies the laptop's data directory, and leaves the feed. The phone applies the leave.
3. With the copy, the thief deletes the posts offline, and connects. The relays' retention period ends.
4. The phone revokes the laptop, gets its role again, and runs `undo --yes`.

Expected (and docs/guide/devices.md, which limits the loss to a person with one device): the posts return.
Actual: the phone has deleted its copy of the feed, so no copy of the texts is left.
With --control, the laptop does not leave.
"""

import shutil
import sys
import time

from command_line import run_tangle
from devices import get_post, wait_until_saved
from harness import Network, require, wait_until
from lan import poll_until
from roles import wait_for_role

from admission import set_limits

RETENTION_S = 3
IS_CONTROL = "--control" in sys.argv

with Network(3) as network:
    set_limits(network, retention_seconds=RETENTION_S)
    for relay in network.relays:
        relay.kill()
        relay.start()
    owner, phone = network.create_person("Owner"), network.create_person("Author")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [phone])
    phone.call("PATCH", "/storage", {"retention_s": RETENTION_S})
    post_ids = [phone.publish_post(feed, f"note {index}", wait_saved=True) for index in range(5)]
    laptop = network.link_device(phone, "manage")
    wait_until(
        lambda: all(get_post(laptop, post_id).get("text") for post_id in post_ids), "setup: the texts arrive", 60
    )
    wait_until_saved(phone, laptop)

    laptop.kill()
    shutil.copytree(laptop.data_directory, network.directory / "copy")
    if not IS_CONTROL:
        laptop.start()
        laptop.call("POST", f"/feeds/{feed}/leave")
        wait_for_role(owner, feed, phone, None)
        # A fix may keep the phone's copy.
        poll_until(lambda: not get_post(phone, post_ids[0]), 30)
    laptop.wipe()
    shutil.copytree(network.directory / "copy", laptop.data_directory)
    laptop.arguments.append("--offline")
    laptop.start()
    for post_id in post_ids:
        laptop.call("DELETE", f"/posts/{post_id}")
    laptop.set_online(True)
    wait_until(
        lambda: all(get_post(owner, post_id)["state"] == "deleted" for post_id in post_ids),
        "setup: the deletions arrive",
        60,
    )
    laptop.kill()
    time.sleep(RETENTION_S + 7)

    phone.call("DELETE", f"/devices/{laptop.key}")
    owner.grant_role(feed, [phone])
    phone.follow_feed(feed)
    wait_until(lambda: phone.get_feed(feed)["role"] and get_post(phone, post_ids[-1]), "setup: the phone rejoins", 60)
    wait_until_saved(phone)
    undo = run_tangle(phone, "undo", "--yes")
    lost_count = sum(get_post(phone, post_id)["state"] != "original" for post_id in post_ids)
    require(lost_count == 0, f"undo exited {undo.returncode}, and {lost_count} of 5 saved posts have no text")
