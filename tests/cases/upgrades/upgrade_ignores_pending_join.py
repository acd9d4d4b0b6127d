# Requires: TANGLE_OLD_BINARY
"""A request to join that waits at the relays during the upgrade from 0.1.1 is never answered.

Steps: under 0.1.1 (TANGLE_OLD_BINARY), an admin creates an invite and stops. A newcomer asks to join, is told that
the request is pending, and stops. The relays and the admin are upgraded, and the admin starts.
Expected: no device has signed that request, so the admin grants nothing by itself. It lists the identity within 15 s, and
a grant by name admits the newcomer.
With the bug: the admin ignores the stored request.
"""

import os
import time

import harness
from harness import Network, require, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

find_new_binary = harness.find_binary
harness.find_binary = lambda name: os.environ["TANGLE_OLD_BINARY"]

with Network(3) as network:
    admin, newcomer = network.create_person("Admin"), network.create_person("Newcomer")
    feed = admin.create_feed("Garden")
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    wait_until(lambda: admin.get_status()["unsaved_count"] == 0, "the feed is saved")
    admin.kill()
    state = newcomer.call("POST", "/joins", {"ticket": ticket, "timeout_s": 1})["state"]
    require(state == "pending", f"the join has state {state}, expected pending")
    time.sleep(1)
    for node in [newcomer, *network.relays]:
        node.process.terminate()
        node.process.wait()

    harness.find_binary = find_new_binary
    for node in [*network.relays, admin]:
        node.start()

    def list_unconfirmed_identities() -> list[str]:
        return admin.call("GET", f"/feeds/{feed}/invites")["invites"][0]["unconfirmed_identities"]

    wait_until(lambda: list_unconfirmed_identities() == [newcomer.identity], "the admin lists the request", 15)
    require(len(admin.call("GET", f"/feeds/{feed}/members")["members"]) == 1, "an unsigned request has a role")
    admin.call("POST", f"/feeds/{feed}/grants", {"identities": [newcomer.identity], "role": "writer"})
    wait_until(lambda: not list_unconfirmed_identities(), "the confirmed request is no longer listed")
    newcomer.start()
    wait_until(lambda: newcomer.get_feed(feed)["role"] == "writer", "the newcomer has the role", 15)
