# Requires: TANGLE_PREVIOUS_BINARY
"""A device of the previous release accepts the posts of cascades, and its own cascades stay in force after an upgrade.

Steps: an admin of the previous release, offline, runs a cascade against a second admin, and is upgraded. The owner has
meanwhile admitted Mallory by that admin's invite. The owner then runs cascades against a device and an admin, which a
reader of the previous release follows.
Expected: the upgraded device removes Mallory, and the reader has the same members as the owner.
"""

import os

import harness
from harness import Device, Network, wait_for_convergence, wait_until
from roles import wait_for_role, wait_for_upload


def create_previous_person(network: Network, name: str) -> Device:
    find_binary, harness.find_binary = harness.find_binary, lambda _: os.environ["TANGLE_PREVIOUS_BINARY"]
    try:
        return network.create_person(name)
    finally:
        harness.find_binary = find_binary


def list_names(device: Device, feed: str) -> set[str]:
    return {member["name"] for member in device.call("GET", f"/feeds/{feed}/members")["members"]}


def remove_with_cascade(device: Device, feed: str, admin: Device) -> None:
    device.call("POST", f"/feeds/{feed}/revocations", {"identities": [admin.identity], "cascade": True})


with Network(3) as network:
    owner, inviter, accomplice = (network.create_person(name) for name in ("Wu", "Zhao", "Mallory"))
    admin, reader = (create_previous_person(network, name) for name in ("Amara", "Bo"))
    feed, stolen_device = owner.create_feed("Garden"), network.link_device(owner)
    owner.add_members(feed, [admin], "admin")
    owner.add_members(feed, [reader], "reader")
    admin.add_members(feed, [inviter], "admin")
    ticket = inviter.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    wait_for_upload(inviter)
    wait_for_convergence(feed, [owner, admin, inviter])
    inviter.kill()
    admin.set_online(False)
    remove_with_cascade(admin, feed, inviter)
    admin.kill()
    accomplice.call("POST", "/joins", {"ticket": ticket})
    wait_for_role(owner, feed, accomplice, "writer")
    admin.start()
    admin.set_online(True)
    wait_for_role(owner, feed, accomplice, None)

    admin.add_members(feed, [accomplice])
    stolen_device.grant_role(feed, [reader], "admin")
    wait_for_role(owner, feed, accomplice, "writer")
    wait_for_role(owner, feed, reader, "admin")
    owner.call("DELETE", f"/devices/{stolen_device.key}?cascade=true")
    remove_with_cascade(owner, feed, admin)
    wait_until(lambda: list_names(reader, feed) == {"Wu", "Bo"}, "the reader has the removals")
    wait_for_role(reader, feed, reader, "reader")
    post = owner.publish_post(feed, "after the cascades")
    wait_until(lambda: post in reader.read_post_ids(feed), "the reader has the next post")
