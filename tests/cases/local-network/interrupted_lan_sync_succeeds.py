# Requires: root nft
"""`tangle sync` exits 0 after its source stops in mid-transfer, if any other device is connected.

Steps: no relay network. The reader shares one feed with the author, and another with a neighbor. It runs `tangle sync`
for 3,000 posts at 512 kbit/s. The author's daemon is killed after 4 s.
Expected: exit code 0 only once the exchange has finished (docs/guide/cli.md, sync).
With the bug: exit code 0 with a fraction of the posts. --control does not kill the author's daemon.
"""

import os
import sys
import threading

from harness import require
from lan import Lan

POST_COUNT = 3000

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    names = ("Author", "Reader", "Neighbor")
    author, reader, neighbor = (lan.create_host().initialize_identity("--name", name) for name in names)
    for owner in (neighbor, author):
        owner.start()
        feed = owner.create_feed("Garden")
        reader.run_json("feed", "join", owner.run_json("feed", "invite", feed)["ticket"])
    reader.run_json("sync")
    author.publish_backlog(feed, POST_COUNT)
    lan.router.run_program(*f"tc qdisc add dev {reader.port_name} root tbf rate 512kbit burst 4k limit 16k".split())
    if "--control" not in sys.argv:
        threading.Timer(4, author.kill).start()
    result = reader.run_cli("sync")
    post_count = reader.run_json("feed", "show", feed)["post_count"]
    print(f"sync exited {result.returncode} with {post_count} of {POST_COUNT} posts: {result.stdout.strip()}")
    require(result.returncode != 0 or post_count == POST_COUNT, "sync succeeded after an interrupted exchange")
