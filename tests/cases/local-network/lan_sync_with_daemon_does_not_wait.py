# Requires: root nft
"""With a daemon and no relay network, `tangle sync` exits 0 at once, while the exchange on the LAN has only begun.

Steps: two members have no relay network. The author has 20,000 new posts. The reader, on a link of 10 Mbit/s, starts
its daemon, and runs `tangle sync` once `status` shows a device nearby.
Expected: exit code 0 only after the exchange, as without a daemon.
With the bug: exit code 0 within 0.1 s, with a fraction of the posts. --control starts no daemon on the reader.
"""

import os
import sys

from harness import require, wait_until
from lan import Lan

POST_COUNT = 20_000

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    author, reader = (lan.create_host().initialize_identity("--name", name) for name in ("Author", "Reader"))
    author.start()
    feed = author.create_feed("Garden")
    join = reader.run_json("feed", "join", author.run_json("feed", "invite", feed)["ticket"])
    require(join["state"] == "joined", "setup: the reader has not joined")
    reader.run_json("sync")
    author.publish_backlog(feed, POST_COUNT)
    lan.router.run_program(*f"tc qdisc add dev {reader.port_name} root tbf rate 10mbit burst 40k limit 160k".split())
    if "--control" not in sys.argv:
        reader.start()
        wait_until(lambda: reader.get_status()["local_peer_count"] > 0, "setup: the devices connect")
    result = reader.run_cli("sync")
    post_count = reader.run_json("feed", "show", feed)["post_count"]
    print(f"sync exited {result.returncode} with {post_count} of {POST_COUNT} posts: {result.stdout.strip()}")
    require(post_count == POST_COUNT, "sync ended before the exchange did")
