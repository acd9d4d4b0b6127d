# Racy: the failure depends on timing
"""A role that a stolen key grants after its revoke_key stays in effect, also with --cascade.

Steps, with 3 relays and a members-only feed:
1. The owner's phone is offline, and runs `device revoke --cascade` for the stolen laptop.
2. The laptop, which is online, grants an accomplice the role admin. The accomplice grants a second one the role
reader.
3. The phone connects and posts its key_notice. A member then publishes a post.

Expected: neither accomplice has a role or reads that post.
With the bug: both keep their roles, and read it.
--control keeps the laptop offline until the key_notice is saved.
"""

import os
import sys
import time

from harness import Network, require, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
IS_CONTROL = "--control" in sys.argv

with Network(3) as network:
    phone, member, first, second = (network.create_person(name) for name in ("Owner", "Member", "First", "Second"))
    feed = phone.create_feed("Garden")
    phone.add_members(feed, [member])
    laptop = network.link_device(phone)
    wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "the laptop has the feed")
    phone.set_online(False)
    laptop.set_online(not IS_CONTROL)
    try:
        print(
            run_command(
                "tangle", "device", "revoke", laptop.key, "--cascade", "--data-dir", phone.data_directory
            ).strip()
        )
    except SystemExit as error:
        print(error)
    laptop.grant_role(feed, [first], "admin")
    for accomplice in (first, second):
        accomplice.follow_feed(feed)
    if not IS_CONTROL:
        wait_until(lambda: first.get_feed(feed)["role"] == "admin", "the first accomplice is an admin")
        first.add_members(feed, [second], "reader")
    phone.set_online(True)
    wait_until(
        lambda: phone.get_status()["is_current"] and phone.get_status()["unsaved_count"] == 0, "the revocation is saved"
    )
    time.sleep(2)
    laptop.set_online(True)
    time.sleep(2)
    member.publish_post(feed, "after the key_notice", wait_saved=True)
    time.sleep(3)
    members = {entry["name"]: entry["role"] for entry in phone.call("GET", f"/feeds/{feed}/members")["members"]}
    print(f"members {members}; access_warnings {phone.get_status()['access_warnings']}")
    reader_count = sum(
        bool(device.get_feed(feed)["post_count"]) and any(post["text"] for post in device.read_timeline(feed))
        for device in (first, second)
    )
    require(reader_count == 0, f"{reader_count} accomplices read a post that follows the key_notice, expected 0")
