# Requires: TANGLE_PREVIOUS_BINARY
"""A cascade against a key that the previous release has stored removes a late accomplice after the upgrade.

Steps: Wu's phone, offline, runs a cascade against the stolen laptop, and syncs with the tablet. The laptop adds Mallory.
The tablet is upgraded and goes online, and then the phone does.
Expected: the tablet removes Mallory, whom `feed restore` does not offer, and Bo stays.
"""

import os

import harness
from harness import Network, require, wait_for_convergence
from roles import wait_for_role, wait_for_upload

with Network(3) as network:
    member, accomplice = (network.create_person(name) for name in ("Bo", "Mallory"))
    find_binary, harness.find_binary = harness.find_binary, lambda _: os.environ["TANGLE_PREVIOUS_BINARY"]
    phone = network.create_person("Wu")
    feed, tablet, laptop = phone.create_feed("Garden"), network.link_device(phone), network.link_device(phone)
    harness.find_binary = find_binary
    phone.add_members(feed, [member])
    wait_for_convergence(feed, [phone, tablet, laptop], 60)
    for device in (phone, tablet):
        device.set_online(False)
    phone.call("DELETE", f"/devices/{laptop.key}?cascade=true")
    phone.sync_with(tablet)
    for device in (phone, tablet):
        device.kill()
    laptop.grant_role(feed, [accomplice])
    wait_for_role(member, feed, accomplice, "writer")
    laptop.kill()

    for device in (tablet, phone):
        device.start()
        device.set_online(True)
        wait_for_role(member, feed, accomplice, None)
        wait_for_upload(device)
    wait_for_role(phone, feed, accomplice, None)
    wait_for_role(phone, feed, member, "writer")
    lapsed = phone.call("GET", f"/feeds/{feed}/lapsed-members")["members"]
    require(lapsed == [], f"`feed restore` offers {lapsed}")
