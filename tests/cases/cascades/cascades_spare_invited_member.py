"""Two cascades spare a member who has one admin's grant and the other's invite, and there is no warning.

Steps: Alice and Bob are admins. Alice issues an invite, and both go offline. Carol joins with it, and the owner's device
answers. Bob adds Carol too. Both return. The owner removes Alice with a cascade, and then Bob.
Expected: Carol is removed, since nobody but those two added her.
With the bug: both commands succeed and report no added member. Carol stays a writer, and there is no access warning.
--control leaves Bob's grant out.
"""

import sys
import time

from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    owner, inviter, granter, member = (network.create_person(name) for name in ("Wu", "Alice", "Bob", "Carol"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [inviter, granter], "admin")
    ticket = inviter.call("POST", f"/feeds/{feed}/invites", {"role": "writer"})["ticket"]
    inviter.publish_post(feed, "after the invite", wait_saved=True)
    wait_for_convergence(feed, [owner, inviter, granter], 30)
    for admin in (inviter, granter):
        admin.set_online(False)
    member.call("POST", "/joins", {"ticket": ticket, "timeout_s": 30})
    wait_until(lambda: member.get_feed(feed)["role"] == "writer", "setup: Carol has joined", 30)
    if "--control" not in sys.argv:
        granter.grant_role(feed, [member])
    for admin in (inviter, granter):
        admin.set_online(True)
        admin.publish_post(feed, "after the grant", wait_saved=True)
    wait_for_convergence(feed, [owner, inviter, granter], 30)
    for admin in (inviter, granter):
        print(owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [admin.identity], "cascade": True}))
    time.sleep(6)
    identities = {entry["identity"] for entry in owner.call("GET", f"/feeds/{feed}/members")["members"]}
    require(
        member.identity not in identities,
        "Carol is still a member after a cascade against each of the two who added her; "
        f"warnings: {owner.get_status()['access_warnings']}",
    )
