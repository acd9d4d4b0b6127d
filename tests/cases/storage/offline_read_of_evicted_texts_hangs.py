"""An offline device takes 10 s to answer each first read of a page with evicted texts.

Steps: a member with a small storage budget has evicted the older texts of a feed, and goes offline. It reads a page.
Expected: the page at once, with `missing` posts (docs/guide/attachments.md), since no relay or peer can be
asked. With the bug: the answer comes after 10.0 s. `--control` publishes in another feed 0.3 s into the read, which
ends the wait.
"""

import sys
import threading
import time

from harness import Network, require, wait_for_convergence

with Network(3) as network:
    owner, member = network.create_person("owner"), network.create_person("member")
    feed, other_feed = owner.create_feed("garden"), member.create_feed("notes")
    owner.add_members(feed, [member])
    owner.publish_backlog(feed, 600)
    wait_for_convergence(feed, [owner, member])
    member.call("PATCH", "/storage", {"budget_bytes": 1000})
    time.sleep(6)
    member.set_online(False)
    time.sleep(1)
    if "--control" in sys.argv:
        threading.Timer(0.3, member.publish_post, [other_feed, "unrelated"]).start()
    start_time = time.monotonic()
    posts = member.call("GET", f"/feeds/{feed}/posts?limit=50")["posts"]
    elapsed_seconds = time.monotonic() - start_time
    time.sleep(1)
    require(all(post["state"] == "missing" for post in posts), "setup: the texts were not evicted")
    require(elapsed_seconds < 3, f"the offline read took {elapsed_seconds:.1f} s")
