"""`feed restore` does not offer a grant that lapsed in the predecessor with a removal since the conversion.

Steps: an offline admin adds a writer. Meanwhile the owner converts the feed and removes that admin, who then reconnects.
The owner's status warns of the lapsed member, and the owner restores all.
Expected: the writer has its role again, and the warning ends ("offers the roles that have lapsed in either tangle").
Actual: nobody is listed or restored, and the warning `lapsed_members` stays.
--control leaves the conversion out.
"""

import sys

from conversions import convert_feed, create_format_1_feed
from harness import Device, Network, require, wait_for_convergence, wait_until
from roles import remove_member


def list_warning_codes(device: Device) -> list[str]:
    return [warning["code"] for warning in device.get_status()["access_warnings"]]


with Network(3) as network:
    owner, admin, writer = (network.create_person(name) for name in ("Wu", "Li", "Chen"))
    feed = create_format_1_feed(owner, [])
    owner.add_members(feed, [admin], "admin")
    wait_for_convergence(feed, [owner, admin])
    admin.set_online(False)
    admin.grant_role(feed, [writer])
    if "--control" not in sys.argv:
        convert_feed(owner, feed, [])
    remove_member(owner, feed, admin)
    admin.set_online(True)
    wait_until(lambda: "lapsed_members" in list_warning_codes(owner), "setup: the owner has the warning", 20)

    names = [member["name"] for member in owner.call("POST", f"/feeds/{feed}/restorations", {})["members"]]
    require(names == ["Chen"], f"`feed restore --all` restored {names}; the warnings are {list_warning_codes(owner)}")
