# Requires: root nft
"""Without a daemon, `tangle sync` exits 0 before the posts that it forwards on a slow LAN have arrived.

Steps: no relay network. A carrier has 1,000 posts of an absent author, and runs sync. The reader's daemon has a link of
128 kbit/s.
Expected: exit code 0 only once the reader has all posts (docs/guide/cli.md, sync).
With the bug: exit code 0 with a part delivered. --control lets the carrier add an own post, whose commit it awaits.
"""

import os
import sys

from harness import require
from lan import Lan, poll_until

POST_COUNT = 1000

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    author, *members = (lan.create_host().initialize_identity("--name", f"Member{index}") for index in range(3))
    carrier, reader = members
    author.start()
    feed = author.create_feed("Garden")
    for member in members:
        member.run_json("feed", "join", author.run_json("feed", "invite", feed)["ticket"])
        member.run_json("sync")
    author.publish_backlog(feed, POST_COUNT)
    carrier.run_json("sync")
    require(carrier.run_json("feed", "show", feed)["post_count"] == POST_COUNT, "setup: the carrier has the posts")
    author.kill()
    if "--control" in sys.argv:
        carrier.run_json("post", feed, "Hello")
    reader.start()
    lan.router.run_program(*f"tc qdisc add dev {reader.port_name} root tbf rate 128kbit burst 4k limit 16k".split())
    result = carrier.run_cli("sync")
    poll_until(lambda: reader.get_feed(feed)["post_count"] >= POST_COUNT, 10)
    post_count = reader.get_feed(feed)["post_count"]
    print(f"sync exited {result.returncode}, and the reader gets {post_count} of {POST_COUNT} posts")
    require(post_count >= POST_COUNT, f"the reader lacks posts 10 s after sync: {result.stderr.strip()[-160:]}")
