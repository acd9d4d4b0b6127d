"""A cascade that gets a grant late spares its subject for a later grant, and the second cascade spares it for the first.

Steps: the owner's phone is offline. A stolen device adds Carol, and a second stolen device then adds her again. The phone
revokes the first with a cascade, and goes online. It then revokes the second with a cascade.
Expected: Carol is removed, since nobody but those two devices added her.
With the bug: Carol stays a writer, and the second command succeeds and reports no added member.
--control lets only the first device add Carol.
"""

import sys
import time

from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    phone, member = network.create_person("Wu"), network.create_person("Carol")
    feed = phone.create_feed("Garden")
    stolen_devices = [network.link_device(phone) for _ in range(2)]
    wait_for_convergence(feed, [phone, *stolen_devices], 30)
    phone.set_online(False)
    for device in stolen_devices[:1] if "--control" in sys.argv else stolen_devices:
        device.grant_role(feed, [member])
        device.publish_post(feed, "after the grant", wait_saved=True)
        wait_for_convergence(feed, stolen_devices, 30)
    print(phone.call("DELETE", f"/devices/{stolen_devices[0].key}?cascade=true"))
    phone.set_online(True)
    wait_until(lambda: phone.get_status()["is_current"], "setup: the phone is current", 30)
    time.sleep(3)
    print(phone.call("DELETE", f"/devices/{stolen_devices[1].key}?cascade=true"))
    time.sleep(6)
    identities = {entry["identity"] for entry in phone.call("GET", f"/feeds/{feed}/members")["members"]}
    require(
        member.identity not in identities,
        "Carol is still a member after a cascade against each of the two devices that added her; "
        f"warnings: {phone.get_status()['access_warnings']}",
    )
