"""A stored cascade acts on a partly downloaded feed, and removes a member whom the owner has since granted a new role.

Steps: Wu, an admin, revokes a laptop with `--cascade` while the phone is offline. The laptop adds Carol. The owner
publishes 20,000 posts, removes Carol, and grants her the role again. Wu's phone connects.
Expected: Carol stays, since her only live grant is the owner's.
With the bug: the phone signs a removal in mid-download, which beats the owner's concurrent grant.
--control leaves out the 20,000 posts, so that the phone receives all three control posts in one commit.
"""

import os
import sys
import time

from devices import list_member_names, revoke_with_cascade, wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


with Network(3) as network:
    phone, owner, member = (network.create_person(name) for name in ("Wu", "Owner", "Carol"))
    laptop, feed = network.link_device(phone), owner.create_feed("Garden")
    owner.add_members(feed, [phone], "admin")
    wait_for_convergence(feed, [owner, phone, laptop])
    phone.set_online(False)
    revoke_with_cascade(phone, laptop.key)
    laptop.add_members(feed, [member])
    wait_until(lambda: "Carol" in list_member_names(owner, feed), "the owner has the laptop's grant")
    owner.publish_backlog(feed, 0 if IS_CONTROL else 20_000)
    owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [member.identity]})
    owner.grant_role(feed, [member])
    wait_until_saved(owner, timeout=40)
    phone.set_online(True)
    wait_until_saved(phone, timeout=40)
    time.sleep(3)
    require("Carol" in list_member_names(owner, feed), "Wu's phone removed Carol, whom the owner had granted a role")
