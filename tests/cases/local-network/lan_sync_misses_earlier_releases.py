# Requires: root nft TANGLE_OLD_BINARY TANGLE_PREVIOUS_BINARY
# Variants: --previous
"""`tangle sync` on a LAN exchanges posts with a daemon of the previous release, and says why it cannot with 0.1.1.

Steps: no relay network. The author runs the daemon of 0.1.1, or with --previous that of the previous release. The reader
joins with the same release and upgrades. Each then has 300 new posts, and the reader runs `sync`.
Expected: with 0.1.1, which has protocol version 2, exit code 1 and both versions in the output. With --previous, exit
code 0, and both devices have all posts.
With the bug: the output mentions no device.
"""

import os
import sys

import harness
import lan as lan_module
from harness import require
from lan import Lan

POST_COUNT = 300
EARLIER_BINARY = os.environ["TANGLE_PREVIOUS_BINARY" if "--previous" in sys.argv else "TANGLE_OLD_BINARY"]
PRESENT_BINARY = harness.find_binary("tangle")


def select_binary(path: str) -> None:
    harness.find_binary = lan_module.find_binary = lambda _: path


os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    select_binary(EARLIER_BINARY)
    author, reader = (lan.create_host().initialize_identity("--name", name) for name in ("Author", "Reader"))
    author.start()
    feed = author.create_feed("Garden")
    reader.run_json("feed", "join", author.run_json("feed", "invite", feed)["ticket"])
    reader.run_json("sync", author.get_status()["peer_ticket"])
    author.kill()
    reader.start()
    reader.publish_backlog(feed, POST_COUNT)
    reader.kill()
    author.start()
    author.publish_backlog(feed, POST_COUNT)
    select_binary(PRESENT_BINARY)
    result = reader.run_cli("sync")
    if "--previous" not in sys.argv:
        expected = "A device on the local network was left out: the peer uses protocol version 2"
        require(result.returncode == 1 and expected in result.stderr, f"unexpected output: {result.stderr}")
        sys.exit()
    require(result.returncode == 0, f"sync exited {result.returncode}: {result.stderr.strip()[-160:]}")
    post_counts = [author.get_feed(feed)["post_count"], reader.run_json("feed", "show", feed)["post_count"]]
    require(post_counts == [2 * POST_COUNT] * 2, f"expected {2 * POST_COUNT} posts on both devices, got {post_counts}")
