# Requires: root nft
"""Without a daemon, `tangle sync` ends its own upload on a slow LAN, and exits 0.

Steps: two members have no relay network. The reader's daemon runs on a link of 128 kbit/s. The author has 1,000 new
posts, and runs `tangle sync`.
Expected: exit code 0 only once the reader has all posts (docs/guide/cli.md, sync).
With the bug: exit code 0 with about 730 posts delivered. --control uses 1 Mbit/s.
"""

import os
import sys

from harness import require
from lan import Lan, poll_until

POST_COUNT = 1000

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    author, reader = (lan.create_host().initialize_identity("--name", name) for name in ("Author", "Reader"))
    author.start()
    feed = author.create_feed("Garden")
    reader.run_json("feed", "join", author.run_json("feed", "invite", feed)["ticket"])
    reader.run_json("sync")
    author.publish_backlog(feed, POST_COUNT)
    author.kill()
    reader.start()
    rate = "1mbit" if "--control" in sys.argv else "128kbit"
    lan.router.run_program(*f"tc qdisc add dev {reader.port_name} root tbf rate {rate} burst 4k limit 16k".split())
    result = author.run_cli("sync")
    print(f"sync exited {result.returncode} with {reader.get_feed(feed)['post_count']} of {POST_COUNT} posts delivered")
    poll_until(lambda: reader.get_feed(feed)["post_count"] == POST_COUNT, 10)
    post_count = reader.get_feed(feed)["post_count"]
    require(post_count == POST_COUNT, f"10 s after sync, the reader has {post_count} of {POST_COUNT} posts")
