# Requires: root nft
"""`sync` through a daemon fails after 15 s because a neighbor left the LAN before the post was written.

Steps: no relay network. Three members run daemons and are in sync. One leaves the LAN without closing its connections.
One second later, the other two post and run sync. Each receives the other's post at once.
Expected (docs/guide/cli.md, sync): exit code 0, since no device disconnected in mid-transfer.
With the bug: "the exchange on the local network was interrupted". --control stops the neighbor's daemon instead.
"""

import base64
import os
import sys
import time

from harness import require, wait_for_convergence, wait_until
from lan import Lan, map_parallel

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    owner, *members = hosts = [lan.create_host().initialize_identity("--name", f"Member{index}") for index in range(3)]
    owner.start()
    feed = owner.create_feed("Garden")
    for member in members:
        member.start()
        member.run_json("feed", "join", owner.run_json("feed", "invite", feed)["ticket"])
    wait_until(lambda: all(member.get_feed(feed)["role"] for member in members), "setup: the members have roles")
    # The highest key is a leaf of the tree, so its departure delays no post.
    *authors, neighbor = sorted(hosts, key=lambda host: base64.b32decode(host.key.upper() + "===="))
    wait_for_convergence(feed, hosts)
    neighbor.run_json("sync")
    if "--control" in sys.argv:
        neighbor.kill()
    else:
        lan.move_to_bridge([neighbor], "br1")
    time.sleep(1)
    for author in authors:
        author.publish_post(feed, "Hello")
    results = map_parallel(lambda author: author.run_cli("sync"), authors)
    wait_for_convergence(feed, authors, 1)
    for result in results:
        require(result.returncode == 0, f"sync exited {result.returncode}: {result.stderr.strip()[-160:]}")
