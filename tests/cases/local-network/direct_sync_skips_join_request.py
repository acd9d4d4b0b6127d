# Requires: root nft
"""`tangle sync PEER_TICKET` with an admin does not deliver a pending request to join.

Steps: the uplink fails. The admin's daemon runs. A newcomer without a daemon runs `feed join`, and then `sync` with the admin's
peer ticket three times, 6 s apart.
Expected: the newcomer is a writer.
With the bug: each sync exits 0, and the request stays pending.
--control runs `tangle sync` without a ticket, which finds the admin by mDNS.
"""

import sys
import time

from harness import require
from lan import Lan

with Lan() as lan:
    admin, newcomer = (lan.create_host().initialize_identity("--name", name, "--network", lan.ticket) for name in "AB")
    admin.start()
    feed = admin.create_feed("Building")
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    lan.cut_uplink()
    time.sleep(6)
    print(newcomer.run_cli("feed", "join", ticket).stdout)
    for _ in range(3):
        if "--control" in sys.argv:
            newcomer.run_cli("sync")
        else:
            print(newcomer.run_json("sync", admin.get_status()["peer_ticket"]))
        if role := newcomer.run_json("feed", "show", feed)["role"]:
            break
        time.sleep(6)
    member_count = len(admin.call("GET", f"/feeds/{feed}/members")["members"])
    require(role == "writer", f"the role is {role}, and the admin lists {member_count} member(s)")
