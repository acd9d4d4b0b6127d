# Requires: TANGLE_PREVIOUS_BINARY
"""The only member of a single-use invite cannot use it again after leaving.

Steps: under 90e0eba8, two admins who cannot reach each other each admit a newcomer. The owner removes the first during the partition, so
the second keeps the role after it. Later, with everything upgraded and connected,
the second leaves and uses the invite again.
Expected: the second newcomer has the role again, since someone who left may reuse an invite.
With the bug: they are refused with `invite_used_up`.
--control gives the invite two uses.
"""

import os
import sys
import time

import harness
from harness import ApiError, Device, Network, require, run_command, wait_for_convergence, wait_until


def list_member_identities(device: Device, feed: str) -> set[str]:
    return {member["identity"] for member in device.call("GET", f"/feeds/{feed}/members")["members"]}


def join_feed(newcomer: Device, answerer: Device, feed: str, ticket: str) -> None:
    newcomer.call("POST", "/joins", {"ticket": ticket})
    wait_until(lambda: newcomer.identity in list_member_identities(answerer, feed), "setup: the grant", 60)


find_new_binary = harness.find_binary
harness.find_binary = lambda name: os.environ["TANGLE_PREVIOUS_BINARY"]

with Network(3) as network:
    owner, admin, *newcomers = (network.create_person(name) for name in ("Owner", "Admin", "First", "Second"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [admin], "admin")
    ticket = run_command(
        "tangle", "feed", "invite", feed, "--data-dir", owner.data_directory, "--uses", 1 + ("--control" in sys.argv)
    ).strip()
    wait_until(lambda: admin.call("GET", f"/feeds/{feed}/invites")["invites"], "setup: the admin has the invite")
    wait_until(lambda: not any(device.get_status()["unsaved_count"] for device in network.devices), "setup: saved")
    wait_for_convergence(feed, [owner, admin])
    for answerer, newcomer, relays in zip((owner, admin), newcomers, (network.relays[:1], network.relays[1:])):
        for node in network.devices + network.relays:
            node.kill()
        for node in [*relays, answerer, newcomer]:
            node.start()
        join_feed(newcomer, answerer, feed, ticket)
        if answerer is owner:
            owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [newcomer.identity]})
            wait_until(lambda: newcomer.identity not in list_member_identities(owner, feed), "setup: the removal", 60)
    # refusal_hides_partitioned_grant covers a partition that ends before the newcomer has its grant.
    wait_until(lambda: newcomer.get_feed(feed)["role"], "setup: the newcomer has its grant", 60)
    harness.find_binary = find_new_binary
    for node in [*network.relays, owner, admin, newcomer]:
        node.kill()
        node.start()
    wait_until(lambda: newcomer.identity in list_member_identities(owner, feed), "setup: the partition ends", 60)
    wait_until(
        lambda: all(device.get_status()["is_current"] for device in (owner, admin, newcomer)), "setup: current", 60
    )
    time.sleep(5)
    require(newcomer.get_feed(feed)["role"] == "writer", "setup: the second newcomer has lost its first role")
    newcomer.call("POST", f"/feeds/{feed}/revocations", {"identities": [newcomer.identity]})
    wait_until(lambda: newcomer.identity not in list_member_identities(admin, feed), "setup: the departure", 60)
    try:
        newcomer.call("POST", "/joins", {"ticket": ticket})
    except ApiError as error:
        print(error)
    time.sleep(10)
    state = newcomer.get_feed(feed)
    require(
        newcomer.identity in list_member_identities(owner, feed),
        f"role is {state['role']}, is_removed is {state.get('is_removed')}, and /joins is {newcomer.call('GET', '/joins')}",
    )
