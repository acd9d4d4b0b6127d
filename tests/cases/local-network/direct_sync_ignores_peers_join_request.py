# Requires: root nft
"""An admin without a daemon never answers the request to join of the peer that it syncs with.

Steps: the uplink fails. A newcomer's daemon has a pending request. The admin runs `sync` with its peer ticket three times.
Expected: the newcomer is a writer.
With the bug: each sync exits 0, and the request stays pending.
--control runs the admin's `tangle sync` without a ticket, which finds the newcomer by mDNS.
"""

import sys
import time

from harness import require
from lan import Lan

with Lan() as lan:
    admin, newcomer = (lan.create_person(name, is_started=False) for name in "AB")
    admin.start()
    feed = admin.create_feed("Building")
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    admin.publish_post(feed, "Hello", wait_saved=True)
    admin.kill()
    lan.cut_uplink()
    newcomer.start()
    newcomer.run_cli("feed", "join", ticket)
    arguments = [] if "--control" in sys.argv else [newcomer.get_status()["peer_ticket"]]
    for _ in range(3):
        result = admin.run_cli("sync", *arguments)
        print(f"sync exited {result.returncode}: {result.stdout.strip()}")
        time.sleep(2)
        if role := newcomer.get_feed(feed)["role"]:
            break
    require(role == "writer", f"the role is {role}")
