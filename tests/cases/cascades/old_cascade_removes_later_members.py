"""A cascade that failed for lack of a role runs at a later promotion, and removes everyone who was added meanwhile.

Steps: Wu's laptop makes Bob an admin. The owner demotes Wu to writer. Wu revokes the laptop with `--cascade`, which
reports that Bob stays. The owner keeps Bob, who adds Carol. The owner makes Wu an admin again.
Expected: Carol stays, since an admin in good standing added her after the revocation.
With the bug: Wu's phone removes Bob and Carol unattended, with no warning.
--control revokes the laptop without `--cascade`.
"""

import os
import sys
import time

from devices import list_member_names, revoke_with_cascade, wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


with Network(3) as network:
    phone, owner, admin, member = (network.create_person(name) for name in ("Wu", "Owner", "Bob", "Carol"))
    laptop, feed = network.link_device(phone), owner.create_feed("Garden")
    owner.add_members(feed, [phone], "admin")
    wait_for_convergence(feed, [owner, phone, laptop])
    laptop.add_members(feed, [admin], "admin")
    wait_until(lambda: "Bob" in list_member_names(owner, feed), "the owner has the laptop's grant")
    owner.grant_role(feed, [phone], "writer")
    wait_until(lambda: phone.get_feed(feed)["role"] == "writer", "Wu is a writer")
    if IS_CONTROL:
        phone.call("DELETE", f"/devices/{laptop.key}")
    else:
        revoke_with_cascade(phone, laptop.key)
    wait_until_saved(phone, timeout=40)
    time.sleep(1)
    admin.add_members(feed, [member])
    wait_until(lambda: "Carol" in list_member_names(owner, feed), "the owner has Bob's grant")
    owner.grant_role(feed, [phone], "admin")
    time.sleep(3)
    removed_names = sorted({"Bob", "Carol"} - list_member_names(owner, feed))
    require("Carol" not in removed_names, f"Wu's promotion made the phone remove {removed_names}")
