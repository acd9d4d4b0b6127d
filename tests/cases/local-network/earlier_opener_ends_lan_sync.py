# Requires: root nft TANGLE_PREVIOUS_BINARY
"""`tangle sync` exits 0 before the posts that it forwards have arrived, if a device of 90e0eba8 has opened the channel.

Steps: no relay network. A carrier has 1,000 posts of an absent author, and runs sync. It cannot connect to the reader, whose
daemon of the previous release connects to it over a link of 128 kbit/s.
Expected: exit code 0 only once the reader has all posts.
With the bug: exit code 0 with a part delivered. --control runs a reader of this release.
"""

import os
import sys

import harness
import lan as lan_module
from harness import require
from lan import Lan

POST_COUNT = 1000
PRESENT_BINARY = harness.find_binary("tangle")


def select_binary(path: str) -> None:
    harness.find_binary = lan_module.find_binary = lambda _: path


os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    select_binary(os.environ["TANGLE_PREVIOUS_BINARY"])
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
        select_binary(PRESENT_BINARY)
    reader.start()
    select_binary(PRESENT_BINARY)
    rules = f"ip saddr {carrier.host} udp dport != 5353 drop; ip saddr {carrier.host} tcp flags syn / syn,ack drop;"
    script = f"table ip lan {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n"
    reader.namespace.run_program("nft", "-f", "-", stdin=script)
    lan.router.run_program(*f"tc qdisc add dev {reader.port_name} root tbf rate 128kbit burst 4k limit 16k".split())
    result = carrier.run_cli("sync")
    post_count = reader.get_feed(feed)["post_count"]
    require(result.returncode == 0, f"sync exited {result.returncode}: {result.stderr.strip()[-160:]}")
    require(post_count == POST_COUNT, f"sync succeeded with {post_count} of {POST_COUNT} posts delivered")
