# Requires: root
"""Carried feeds whose files the relays lack use up the wait of `sync`, so it brings back no receipt for their texts.

Steps: the uplink fails. In each of six feeds the author posts a text and then a file. The carrier takes them with `tangle sync`,
leaves, runs `tangle sync` with a relay three times, and returns.
Expected: the author's texts are saved.
With the bug: each `sync` takes 15 s and succeeds, and the texts stay unsaved.
--control uses two feeds.
"""

import os
import sys
import time

from harness import require, wait_until
from lan import Lan, poll_until

with Lan() as lan:
    (author, carrier), feeds = lan.provision_people(2, [[0, 1]] * (2 if "--control" in sys.argv else 6))
    lan.cut_uplink()
    author.start()
    post_ids, path = [], lan.directory / "video.bin"
    for feed in feeds:
        post_ids.append(author.publish_post(feed, "written during the outage"))
        path.write_bytes(os.urandom(3_000_000))
        author.run_json("post", feed, "a video", "--attach", path)
    carrier.run_cli("sync")
    require(
        all(author.call("GET", f"/posts/{post_id}")["has_peer_copy"] for post_id in post_ids), "setup: no peer copy"
    )

    lan.move_to_bridge([author], "br1")
    lan.restore_uplink()
    for _ in range(3):
        start_time = time.monotonic()
        carrier.run_json("sync")
        print(f"sync took {time.monotonic() - start_time:.1f} s")
    lan.cut_uplink()
    lan.move_to_bridge([author], "br0")

    carrier.start()
    wait_until(lambda: carrier.get_status()["local_peer_count"] > 0, "setup: the carrier finds the author", 20)

    def list_saved_states():
        return [author.call("GET", f"/posts/{post_id}")["is_saved"] for post_id in post_ids]

    poll_until(lambda: all(list_saved_states()), 15)
    require(all(list_saved_states()), f"is_saved of the texts is {list_saved_states()}")
