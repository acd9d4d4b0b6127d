"""Two admins who cannot reach each other both admit the last use of an invite.

Steps: the owner issues a single-use invite, which a second admin receives. With only relay 0 running, one newcomer asks
the owner. With only the other relays running, another newcomer asks the admin. Then everything runs.
Expected: one newcomer has been admitted. With the bug both are, and the second is removed only after the partition.
--control keeps all relays running.
"""

import contextlib
import sys

from harness import ApiError, Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    owner, admin, *newcomers = (network.create_person(name) for name in ("Owner", "Admin", "First", "Second"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [admin], "admin")
    ticket = owner.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    wait_until(lambda: admin.call("GET", f"/feeds/{feed}/invites")["invites"], "setup: the admin has the invite")
    wait_until(lambda: not any(device.get_status()["unsaved_count"] for device in network.devices), "setup: saved")
    wait_for_convergence(feed, [owner, admin])
    for answerer, newcomer, relays in zip((owner, admin), newcomers, (network.relays[:1], network.relays[1:])):
        for node in network.devices + network.relays:
            node.kill()
        for node in [*(network.relays if "--control" in sys.argv else relays), answerer, newcomer]:
            node.start()
        # A refusal is an outcome too.
        with contextlib.suppress(ApiError):
            newcomer.call("POST", "/joins", {"ticket": ticket})
        # A relay that has started alone withholds the grant from the newcomer, so the answerer is asked.
        wait_until(
            lambda: (
                any(
                    member["identity"] == newcomer.identity
                    for member in answerer.call("GET", f"/feeds/{feed}/members")["members"]
                )
                or newcomer.call("GET", "/joins")["joins"][0]["state"] == "refused"
            ),
            "setup: the request has an outcome",
            60,
        )
    for node in [*network.relays, owner]:
        if not node.process:
            node.start()
    wait_for_convergence(feed, [owner, admin], 60)
    admitted_count = owner.call("GET", f"/feeds/{feed}/invites")["invites"][0]["use_count"]
    require(admitted_count == 1, f"a single-use invite admitted {admitted_count} people")
