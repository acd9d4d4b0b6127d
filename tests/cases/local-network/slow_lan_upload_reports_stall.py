# Requires: root nft
"""`tangle sync` aborts a steady upload on a very slow LAN as stalled.

Steps: no relay network. The reader's daemon has a link of 32 kbit/s. The author has 450 new posts, and runs sync.
Expected (docs/guide/cli.md, sync): it fails only after 15 s without progress, or 60 s in all.
With the bug: "has stalled" after about 27 s. --control uses 128 kbit/s.
"""

import os
import sys

from harness import require
from lan import Lan

POST_COUNT = 450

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
    rate = "128kbit" if "--control" in sys.argv else "32kbit"
    lan.router.run_program(*f"tc qdisc add dev {reader.port_name} root tbf rate {rate} burst 4k limit 16k".split())
    result = author.run_cli("sync")
    print(f"sync exited {result.returncode} with {reader.get_feed(feed)['post_count']} of {POST_COUNT} posts delivered")
    require(result.returncode == 0, f"sync failed: {result.stderr.strip()[-160:]}")
    require(reader.get_feed(feed)["post_count"] == POST_COUNT, "sync succeeded before the reader had all posts")
