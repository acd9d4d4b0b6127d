# Requires: root nft
# Variants: --upload
"""`sync` on a LAN ends at the posts that existed at its start, although new ones come faster than the link takes them.

Steps: no relay network. Two daemons are connected, and the reader's link delivers 256 kbit/s. The author publishes twice
that. After 5 s the reader runs sync, or with --upload the author.
Expected: exit code 0 within 45 s, and the reader has every post from before the command.
With the bug: exit code 1 after 60 s.
"""

import os
import sys
import threading
import time

from harness import require, wait_for_convergence
from lan import Lan

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    author, reader = (lan.create_host().initialize_identity("--name", name) for name in ("Author", "Reader"))
    author.start()
    reader.start()
    feed = author.create_feed("Garden")
    reader.run_json("feed", "join", author.run_json("feed", "invite", feed)["ticket"])
    wait_for_convergence(feed, [author, reader])
    lan.router.run_program(*f"tc qdisc add dev {reader.port_name} root tbf rate 256kbit burst 4k limit 16k".split())
    stop_event = threading.Event()

    def publish_posts() -> None:
        while not stop_event.wait(0.25):
            posts = [{"text": os.urandom(500).hex()} for _ in range(14)]
            author.call("POST", f"/feeds/{feed}/posts/batch", {"posts": posts})

    thread = threading.Thread(target=publish_posts)
    thread.start()
    try:
        time.sleep(5)
        expected_count, start_time = author.get_feed(feed)["post_count"], time.monotonic()
        result = (author if "--upload" in sys.argv else reader).run_cli("sync")
        duration_s, post_count = time.monotonic() - start_time, reader.get_feed(feed)["post_count"]
    finally:
        stop_event.set()
        thread.join()
    print(f"sync exited {result.returncode} after {duration_s:.0f} s with {post_count} posts")
    require(result.returncode == 0 and duration_s < 45, f"sync did not succeed within 45 s: {result.stderr[-160:]}")
    require(post_count >= expected_count, f"expected at least {expected_count} posts, got {post_count}")
