"""When an admin whom a cascade could not remove steps down, the cascade removes everyone whom he has added since.

Steps: Wu, an admin, invites Bob as admin from a laptop, and the owner's device answers. Wu revokes the laptop with
`--cascade`, which reports that Bob stays. The owner keeps Bob, who adds Carol and later leaves. The owner adds Dan.
Expected: Carol stays, since the members whom a departed admin added stay.
With the bug: the grant for Dan makes Wu's phone remove Carol, unattended and with no warning.
--control leaves out Bob's departure.
"""

import os
import sys
import time

from devices import list_member_names, revoke_with_cascade, wait_until_saved
from harness import Network, require, run_command, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


with Network(3) as network:
    phone, owner, admin, member, newcomer = map(network.create_person, ("Wu", "Owner", "Bob", "Carol", "Dan"))
    laptop, feed = network.link_device(phone), owner.create_feed("Garden")
    owner.add_members(feed, [phone], "admin")
    wait_for_convergence(feed, [owner, phone, laptop])
    ticket = laptop.call("POST", f"/feeds/{feed}/invites", {"role": "admin"})["ticket"]
    wait_until_saved(laptop, timeout=40)
    laptop.kill()
    phone.set_online(False)
    join = admin.call("POST", "/joins", {"ticket": ticket, "timeout_s": 20})
    require(join["state"] == "joined", f"setup: expected the state joined, got {join}")
    phone.set_online(True)
    wait_until(lambda: "Bob" in list_member_names(phone, feed), "the phone has Bob's grant")
    revoke_with_cascade(phone, laptop.key)
    wait_until_saved(phone, timeout=40)
    time.sleep(1)
    admin.add_members(feed, [member])
    wait_until(lambda: "Carol" in list_member_names(phone, feed), "the phone has Carol's grant")
    if not IS_CONTROL:
        run_command("tangle", "feed", "leave", feed, "--data-dir", admin.data_directory)
        wait_until(lambda: "Bob" not in list_member_names(phone, feed), "Bob has left")
    owner.add_members(feed, [newcomer])
    time.sleep(3)
    require("Carol" in list_member_names(owner, feed), "Wu's phone removed Carol, whom Bob added after the cascade")
