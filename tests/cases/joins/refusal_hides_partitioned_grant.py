"""A newcomer who has been granted a role is refused with `invite_used_up` for good.

Steps: in a partition, the owner admits and removes one person. On the other side, a newcomer asks with the same invite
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


def join_feed(newcomer: Device, answerer: Device, feed: str, ticket: str) -> None:
    newcomer.call("POST", "/joins", {"ticket": ticket})
    wait_until(lambda: newcomer.identity in list_member_identities(answerer, feed), "setup: the grant", 60)


with Network(3) as network:
    owner, admin, *newcomers = (network.create_person(name) for name in ("Owner", "Admin", "First", "Second"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [admin], "admin")
    ticket = run_command("tangle", "feed", "invite", feed, "--data-dir", owner.data_directory, "--uses", 1).strip()
    wait_until(lambda: admin.call("GET", f"/feeds/{feed}/invites")["invites"], "setup: the admin has the invite")
    wait_until(lambda: not any(device.get_status()["unsaved_count"] for device in network.devices), "setup: saved")
    wait_for_convergence(feed, [owner, admin])
    first, newcomer = newcomers

    def restart_nodes(nodes: list) -> None:
        for node in network.devices + network.relays:
            node.kill()
        for node in nodes:
            node.start()

    restart_nodes([network.relays[0], owner, first])
    join_feed(first, owner, feed, ticket)
    owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [first.identity]})
    time.sleep(2)
    restart_nodes([*network.relays[1:], newcomer])
    newcomer.call("POST", "/joins", {"ticket": ticket, "timeout_s": 5})
    newcomer.kill()
    admin.start()
    wait_until(lambda: newcomer.identity in list_member_identities(admin, feed), "setup: the grant", 20)
    time.sleep(1)
    restart_nodes([network.relays[0], owner] + [newcomer] * ("--control" not in sys.argv))
    time.sleep(12)
    for node in [*network.relays[1:], admin]:
        node.start()
    wait_until(lambda: newcomer.identity in list_member_identities(owner, feed), "setup: the partition ends", 20)
    if not newcomer.process:
        newcomer.start()
    time.sleep(12)
    require(newcomer.identity in list_member_identities(owner, feed), "setup: the role stays")
    require(newcomer.get_feed(feed)["role"] == "writer", f"a member's join is {newcomer.call('GET', '/joins')}")
