# Requires: TANGLE_PREVIOUS_BINARY
"""Requests and leaves keep their effect across the upgrade from 90e0eba8, and beside admins and relays of that release.

Steps: under the previous release, with the admin stopped, two people ask to join. One asks again with another invite,
and leaves offline. Both are upgraded, and a third person asks and leaves offline under this release.
The admin, still of the previous release, grants all three.
Then the admin is upgraded, and admits a person of the previous release.
Expected: those who left give up their roles, and the others are members.
"""

import os
import time

import harness
from harness import Device, Network, require, wait_until

find_new_binary = harness.find_binary


def find_previous_binary(_name: str) -> str:
    return os.environ["TANGLE_PREVIOUS_BINARY"]


def stop_device(device: Device) -> None:
    device.process.terminate()
    device.process.wait()


def ask_to_join(device: Device, is_leaving: bool) -> None:
    require(device.call("POST", "/joins", {"ticket": ticket, "timeout_s": 2})["state"] == "pending", "setup: pending")
    if device is leaver:
        state = device.call("POST", "/joins", {"ticket": reader_ticket, "timeout_s": 1})["state"]
        require(state == "pending", "setup: the second request is pending")
    if is_leaving:
        device.set_online(False)
        device.call("POST", f"/feeds/{feed}/leave")
    stop_device(device)


def list_members() -> set[str]:
    return {member["identity"] for member in admin.call("GET", f"/feeds/{feed}/members")["members"]}


harness.find_binary = find_previous_binary
with Network(3) as network:
    admin, member, leaver, latecomer = (network.create_person(name) for name in ("Admin", "Ann", "Bo", "Di"))
    feed = admin.create_feed("Garden")
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {"max_use_count": 4})["ticket"]
    reader_ticket = admin.call("POST", f"/feeds/{feed}/invites", {"role": "reader"})["ticket"]
    wait_until(lambda: admin.get_status()["unsaved_count"] == 0, "setup: the invite is saved")
    stop_device(admin)
    ask_to_join(member, is_leaving=False)
    ask_to_join(leaver, is_leaving=True)
    harness.find_binary = find_new_binary
    new_leaver = network.create_person("Cai")
    ask_to_join(new_leaver, is_leaving=True)

    harness.find_binary = find_previous_binary
    admin.start()
    wait_until(lambda: len(list_members()) == 4, "setup: the admin grants the three requests", 30)
    harness.find_binary = find_new_binary
    for device in (member, leaver, new_leaver):
        device.start()
        device.set_online(True)
    wait_until(lambda: list_members() == {admin.identity, member.identity}, "those who left have no role", 30)
    wait_until(lambda: member.call("GET", "/joins")["joins"][0]["state"] == "joined", "the pending join ends", 30)

    stop_device(admin)
    admin.start()
    state = latecomer.call("POST", "/joins", {"ticket": ticket, "timeout_s": 30})["state"]
    require(state == "joined", f"a device of the previous release has the state {state}, expected joined")
    time.sleep(1)
    require(list_members() == {admin.identity, member.identity, latecomer.identity}, "the members are unchanged")
