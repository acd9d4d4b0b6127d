"""A thief makes a stored cascade remove members whom the stolen device never added.

Steps: Wu's phone adds Bob and Carol as writers. It revokes a stolen laptop with `--cascade` while offline. The
laptop grants both the role that they have already. The phone connects.
Expected: both stay, since the phone's own grants are live.
With the bug: the phone removes both, with no warning, and `feed restore` does not list them.
--control leaves out the laptop's grant.
"""

import os
import sys
import time

from devices import list_member_names, revoke_with_cascade, wait_until_saved
from harness import Network, require, wait_for_convergence

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


with Network(3) as network:
    phone, *members = (network.create_person(name) for name in ("Wu", "Bob", "Carol"))
    laptop, feed = network.link_device(phone), phone.create_feed("Garden")
    phone.add_members(feed, members)
    wait_for_convergence(feed, [phone, laptop])
    phone.set_online(False)
    revoke_with_cascade(phone, laptop.key)
    if not IS_CONTROL:
        laptop.grant_role(feed, members)
    wait_until_saved(laptop, timeout=40)
    phone.set_online(True)
    wait_until_saved(phone, timeout=40)
    time.sleep(3)
    removed_names = sorted({"Bob", "Carol"} - list_member_names(phone, feed))
    warnings = phone.get_status()["access_warnings"]
    require(not removed_names, f"the phone removed {removed_names}, whom it had added itself; warnings: {warnings}")
