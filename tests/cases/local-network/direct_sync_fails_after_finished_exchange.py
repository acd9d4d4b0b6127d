# Requires: root nft
"""`sync PEER_TICKET` exits 1 with "cannot connect" although it has exchanged all posts with that peer.

Steps: an admin without a daemon has invited a member, who has joined. The admin posts, and syncs with the member's peer
ticket. The member's daemon stops 1.5 s after it has the post.
Expected (docs/guide/cli.md, sync PEER_TICKET): exit code 0 and the counts.
With the bug: the used invite causes a wait of 3 s and a second sync, which fails. --control keeps the daemon running.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import require, wait_until
from lan import Lan

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan, ThreadPoolExecutor(1) as executor:
    admin, member = (lan.create_host().initialize_identity("--name", name) for name in ("Admin", "Member"))
    admin.start()
    member.start()
    feed = admin.create_feed("Garden")
    member.run_json("feed", "join", admin.run_json("feed", "invite", feed)["ticket"])
    wait_until(lambda: member.get_feed(feed)["role"], "setup: the member has a role")
    admin.kill()
    admin.run_json("post", feed, "Hello")
    future = executor.submit(admin.run_cli, "sync", member.get_status()["peer_ticket"])
    wait_until(lambda: member.get_feed(feed)["post_count"] == 1, "setup: the member has the post")
    time.sleep(1.5)
    if "--control" not in sys.argv:
        member.process.terminate()
    result = future.result()
    require(result.returncode == 0, f"sync exited {result.returncode}: {result.stderr.strip()}")
