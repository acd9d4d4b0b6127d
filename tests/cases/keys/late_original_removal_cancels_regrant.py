# Requires: root nft
"""A member who is granted again after a confirmed removal loses the role when the owner's backlog arrives.

Steps: offline, the owner publishes 24,000 posts (over 8 MiB) and removes a writer. The owner connects over a link of
1 Mbit/s, and the removal reaches the relays as a short copy. The owner disconnects. An admin sees the removal, and
grants the role again. The owner connects again and uploads the rest.
Expected (docs/specification/authorization.md, R2): a member can be granted again, so the writer keeps the role.
With the bug: the original removal arrives, is concurrent with the new grant, and cancels it.
--control publishes 100 posts.
"""

import sys

from harness import require, wait_for_convergence, wait_until
from lan import Lan

with Lan() as lan:
    owner = lan.create_person("Owner")
    admin, member = lan.create_remote_person("Admin"), lan.create_remote_person("Member")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [admin], "admin")
    owner.add_members(feed, [member])
    wait_for_convergence(feed, [owner, admin, member])
    owner.set_online(False)
    owner.publish_backlog(feed, 100 if "--control" in sys.argv else 24_000)
    owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [member.identity]})
    lan.restore_uplink(1000)
    owner.set_online(True)

    def is_listed() -> bool:
        return any(row["identity"] == member.identity for row in admin.call("GET", f"/feeds/{feed}/members")["members"])

    wait_until(lambda: not is_listed(), "setup: the admin sees the removal", 120)
    wait_until(lambda: not owner.get_status()["access_warnings"], "setup: the removal is confirmed", 60)
    owner.set_online(False)
    print(f"the removal is confirmed; the admin has {admin.get_feed(feed)['post_count']} posts")
    admin.grant_role(feed, [member])
    wait_until(lambda: member.get_feed(feed)["role"] == "writer", "setup: the member is a writer again", 30)
    member.publish_post(feed, "a writer again", wait_saved=True)
    lan.restore_uplink(1_000_000)
    owner.set_online(True)
    wait_until(lambda: owner.get_status()["unsaved_count"] == 0, "setup: the backlog is saved", 120)
    wait_for_convergence(feed, [owner, admin], 60)
    print(f"warnings: owner {owner.get_status()['access_warnings']}, admin {admin.get_status()['access_warnings']}")
    require(is_listed(), "the member who was granted again has the role None, expected writer")
