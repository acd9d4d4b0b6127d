"""A removal in the predecessor has no effect on the successor if its subject is then granted the same role again.

Steps: the owner's laptop is offline while the phone converts the feed. The laptop removes an admin, and then makes that person
an admin again. Concurrently the admin appoints another admin. The laptop reconnects.
Expected: the appointment lapses with the removed grant, and the owner has the warning `lapsed_members`.
Actual: the appointee stays an admin, and there is no warning.
--control leaves the conversion out.
"""

import sys
import time

from conversions import convert_feed, create_format_1_feed
from devices import wait_until_saved
from harness import Network, require, wait_for_convergence
from roles import remove_member, wait_for_role

with Network(3) as network:
    phone, admin, appointee = (network.create_person(name) for name in ("Wu", "Li", "Chen"))
    feed = create_format_1_feed(phone, [])
    phone.add_members(feed, [admin], "admin")
    laptop = network.link_device(phone)
    wait_until_saved(laptop)
    wait_for_convergence(feed, [phone, laptop, admin])
    laptop.set_online(False)
    if "--control" not in sys.argv:
        convert_feed(phone, feed, [admin])
    remove_member(laptop, feed, admin)
    laptop.grant_role(feed, [admin], "admin")
    admin.grant_role(feed, [appointee], "admin")
    wait_for_role(phone, feed, appointee, "admin")
    laptop.set_online(True)
    wait_until_saved(laptop)
    time.sleep(10)
    roles = {member["name"]: member["role"] for member in phone.call("GET", f"/feeds/{feed}/members")["members"]}
    warnings = [warning["code"] for warning in phone.get_status()["access_warnings"]]
    require("Chen" not in roles, f"the appointee has the role {roles.get('Chen')}; {warnings=}")
