# Variants: --demoted
"""`feed restore` refuses a grant that lapsed in the successor with a copied removal, which 5e1c89f8 restores.

Steps: the owner's laptop is offline while the phone converts the feed. An admin adds a writer. The laptop removes that admin
with a cascade, and reconnects. The phone restores the writer by name. With --demoted there is no cascade, and the phone has
earlier added the writer and demoted it to reader.
Expected: the writer is listed as lapsed, and gets the role back.
Actual: the list is empty and the restoration is refused, while the warning `lapsed_members` asks for it.
--control leaves the conversion out.
"""

import contextlib
import sys
import time

from conversions import convert_feed, create_format_1_feed
from devices import list_member_names, wait_until_saved
from harness import ApiError, Network, require, wait_for_convergence, wait_until
from roles import wait_for_role

is_demoted = "--demoted" in sys.argv

with Network(3) as network:
    phone, admin, writer = (network.create_person(name) for name in ("Wu", "Li", "Chen"))
    feed = create_format_1_feed(phone, [])
    phone.add_members(feed, [admin], "admin")
    laptop = network.link_device(phone)
    wait_until_saved(laptop)
    wait_for_convergence(feed, [phone, laptop, admin])
    laptop.set_online(False)
    if "--control" not in sys.argv:
        convert_feed(phone, feed, [admin])
    if is_demoted:
        phone.grant_role(feed, [writer])
        phone.grant_role(feed, [writer], "reader")
        wait_for_role(admin, feed, writer, "reader")
    admin.grant_role(feed, [writer])
    wait_for_role(phone, feed, writer, "writer")
    wait_until_saved(admin)
    laptop.call("POST", f"/feeds/{feed}/revocations", {"identities": [admin.identity], "cascade": not is_demoted})
    laptop.set_online(True)
    wait_until(lambda: "Li" not in list_member_names(phone, feed), "setup: the phone has the admin's removal", 20)
    time.sleep(7)

    listed = [member["name"] for member in phone.call("GET", f"/feeds/{feed}/lapsed-members")["members"]]
    restored = []
    with contextlib.suppress(ApiError):
        restored = phone.call("POST", f"/feeds/{feed}/restorations", {"identities": [writer.identity]})["members"]
    warnings = [warning["code"] for warning in phone.get_status()["access_warnings"]]
    require(bool(restored), f"the lapsed grant cannot be restored: {listed=}, {warnings=}")
