"""A cascade against the device that once retired an honest announcer voids that announcer's record, and spares an accomplice.

Steps: as in retired_announcer_spares_accomplice. The new phone that retired the phone is then stolen, and a tablet runs a cascade
against it. The admin runs a cascade against the second laptop.
Expected: the tablet warns, since a forged record would have the same posts. Repeating the first cascade removes the accomplice.
With the bug: the accomplice stays, and no device warns.
--control revokes the new phone without a cascade, so the accomplice is removed at once.
"""

import sys
import time

from harness import Network, wait_for_convergence, wait_until
from roles import wait_for_role

with Network(3) as network:
    phone, admin, accomplice = (network.create_person(name) for name in ("Wu", "Li", "Accomplice"))
    feed = phone.create_feed("Garden")
    phone.add_members(feed, [admin], "admin")
    laptops, new_phone = [network.link_device(phone), network.link_device(admin)], network.link_device(phone, "manage")
    tablet = network.link_device(phone, "manage")
    wait_for_convergence(feed, [phone, admin, new_phone, tablet, *laptops], 60)
    phone.set_online(False)
    phone.call("DELETE", f"/devices/{laptops[0].key}?cascade=true")
    for laptop in laptops:
        laptop.grant_role(feed, [accomplice])
        wait_for_convergence(feed, [admin, *laptops], 60)
    phone.set_online(True)
    time.sleep(4)
    new_phone.call("DELETE", f"/devices/{phone.key}")
    wait_for_convergence(feed, [admin, new_phone], 60)
    time.sleep(2)
    tablet.call("DELETE", f"/devices/{new_phone.key}" + "?cascade=true" * ("--control" not in sys.argv))
    time.sleep(2)
    wait_for_convergence(feed, [admin, tablet], 60)
    admin.call("DELETE", f"/devices/{laptops[1].key}?cascade=true")
    if "--control" not in sys.argv:
        wait_until(lambda: "suspect_members" in str(tablet.get_status()["access_warnings"]), "the tablet warns")
        tablet.call("DELETE", f"/devices/{laptops[0].key}?cascade=true")
    wait_for_role(admin, feed, accomplice, None)
