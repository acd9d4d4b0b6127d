"""A newcomer who has been granted a role is refused for good.

Steps: in a partition, the owner withdraws an invite. On the other side, a newcomer asks with the same invite
and stops, and an admin grants the request. The newcomer starts on the owner's side. The partition ends.
Expected: the newcomer's device shows the role that all admins see.
With the bug: its join stays refused, and it does not follow the feed.
--control starts the newcomer after the partition.
"""

import sys
import time

from harness import Device, Network, require, run_command, wait_for_convergence, wait_until


def list_member_identities(device: Device, feed: str) -> set[str]:
    return {member["identity"] for member in device.call("GET", f"/feeds/{feed}/members")["members"]}


with Network(3) as network:
    owner, admin, newcomer = (network.create_person(name) for name in ("Owner", "Admin", "Newcomer"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [admin], "admin")
    ticket = run_command("tangle", "feed", "invite", feed, "--data-dir", owner.data_directory, "--uses", 1).strip()
    wait_until(lambda: admin.call("GET", f"/feeds/{feed}/invites")["invites"], "setup: the admin has the invite")
    wait_until(lambda: not any(device.get_status()["unsaved_count"] for device in network.devices), "setup: saved")
    wait_for_convergence(feed, [owner, admin])

    def restart_nodes(nodes: list) -> None:
        for node in network.devices + network.relays:
            node.kill()
        for node in nodes:
            node.start()

    restart_nodes([network.relays[0], owner])
    owner.call("DELETE", f"/feeds/{feed}/invites/{ticket}")
    time.sleep(2)
    restart_nodes([*network.relays[1:], newcomer])
    newcomer.call("POST", "/joins", {"ticket": ticket, "timeout_s": 5})
    newcomer.kill()
    admin.start()
    wait_until(lambda: newcomer.identity in list_member_identities(admin, feed), "setup: the grant", 20)
    time.sleep(1)
    restart_nodes([network.relays[0], owner] + [newcomer] * ("--control" not in sys.argv))
    if newcomer.process:
        wait_until(lambda: newcomer.call("GET", "/joins")["joins"][0]["state"] == "refused", "setup: the refusal", 60)
    for node in [*network.relays[1:], admin]:
        node.start()
    wait_until(lambda: newcomer.identity in list_member_identities(owner, feed), "setup: the partition ends", 20)
    if not newcomer.process:
        newcomer.start()
    wait_until(lambda: newcomer.call("GET", "/joins")["joins"][0]["state"] == "joined", "the join reports the role", 12)
    require(newcomer.identity in list_member_identities(owner, feed), "setup: the role stays")
    require(newcomer.get_feed(feed)["role"] == "writer", f"a member's join is {newcomer.call('GET', '/joins')}")
