# Requires: root nft
"""Without a daemon, `tangle sync` ends a running transfer on a slow LAN after 3 s, and exits 0.

Steps: two members have no relay network. The author's daemon has 1,000 new posts. The reader's link delivers
128 kbit/s. The reader runs `tangle sync`.
Expected: exit code 0 only with all posts; a transfer that makes progress goes on.
With the bug: exit code 0 after about 4 s, with a fraction of the posts. --control uses 512 kbit/s.
"""

import os
import sys

from harness import require
from lan import Lan

POST_COUNT = 1000
RATE = "512kbit" if "--control" in sys.argv else "128kbit"

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    author, reader = (lan.create_host().initialize_identity("--name", name) for name in ("Author", "Reader"))
    author.start()
    feed = author.create_feed("Garden")
    join = reader.run_json("feed", "join", author.run_json("feed", "invite", feed)["ticket"])
    require(join["state"] == "joined", "setup: the reader has not joined")
    reader.run_json("sync")
    author.publish_backlog(feed, POST_COUNT)
    lan.router.run_program(*f"tc qdisc add dev {reader.port_name} root tbf rate {RATE} burst 4000 limit 16000".split())
    result = reader.run_cli("sync")
    post_count = reader.run_json("feed", "show", feed)["post_count"]
    print(f"sync exited {result.returncode} with {post_count} of {POST_COUNT} posts: {result.stdout.strip()}")
    require(post_count == POST_COUNT, "sync ended during a transfer that made progress")
