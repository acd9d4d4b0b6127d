# Requires: root nft
"""A member without a daemon brings back no receipts for a post that was written and deleted during an outage.

Steps: the uplink is cut. The author writes two posts, and deletes the second. A member without a daemon syncs with
the author, runs `tangle sync` at a working connection, and syncs with the author again.
Expected: all of the author's posts are saved.
With the bug: the deleted post stays unsaved until a second upload. --control uploads with a daemon that runs for 8 s.
"""

import sys
import time

from harness import require
from lan import Lan, poll_until

with Lan(3) as lan:
    (author, member), (feed,) = lan.provision_people(2, [[0, 1]])
    lan.cut_uplink()
    author.start()
    peer_ticket = author.get_status()["peer_ticket"]
    author.publish_post(feed, "First")
    author.call("DELETE", f"/posts/{author.publish_post(feed, 'Second')}")
    member.run_json("sync", peer_ticket)
    lan.cut_uplink([member])
    if "--control" in sys.argv:
        member.arguments += ["--no-discovery"]
        member.start()
        time.sleep(8)
        member.process.terminate()
        member.process.wait()
    else:
        member.run_json("sync", "--no-discovery")
    lan.cut_uplink()
    member.run_json("sync", peer_ticket)
    duration_s = poll_until(lambda: author.get_status()["unsaved_count"] == 0, 10)
    states = [(post["state"], post["is_saved"]) for post in author.call("GET", f"/feeds/{feed}/posts")["posts"]]
    require(duration_s is not None, f"unsaved_count is not 0; (state, is_saved) of the posts: {states}")
