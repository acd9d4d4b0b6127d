# Requires: root nft
"""`sync PEER_TICKET` without a daemon exits 0 in the middle of the download of a feed that it has just joined.

Steps: the uplink fails, and the LAN has 2 Mbit/s. A newcomer runs `feed join` for a feed of 5,000 posts, and then `sync`
with the admin's peer ticket.
Expected: after a successful sync the newcomer has the role and the posts.
With the bug: it reports 0 received posts, has a part of them, all `awaiting_key`, and has no role.
--control lets the admin grant the role before the sync.
"""

import sys

from harness import require, wait_until
from lan import Lan

POST_COUNT = 5000

with Lan() as lan:
    admin, newcomer = (lan.create_person(name, is_started=False) for name in "AB")
    contact = newcomer.run_json("status")["contact"]
    admin.start()
    feed = admin.create_feed("Building")
    admin.publish_backlog(feed, POST_COUNT)
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    wait_until(lambda: not admin.get_status()["unsaved_count"], "setup: the posts are saved", 20)
    admin.kill()
    lan.cut_uplink()
    newcomer.run_cli("feed", "join", ticket)
    admin.start()
    if "--control" in sys.argv:
        admin.call("POST", f"/feeds/{feed}/grants", {"identities": [contact], "role": "writer"})
    lan.limit_shared_medium([admin, newcomer], 2)
    received_count = newcomer.run_json("sync", admin.get_status()["peer_ticket"])["posts_received"]
    require(len(admin.call("GET", f"/feeds/{feed}/members")["members"]) == 2, "setup: the admin has granted the role")
    shown = newcomer.run_json("--offline", "feed", "show", feed)
    require(
        shown["role"] == "writer" and shown["post_count"] == POST_COUNT,
        f"sync exited 0 with posts_received {received_count}, post_count {shown['post_count']} and role {shown['role']}",
    )
