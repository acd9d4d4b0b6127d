"""An edited reply has `reply_to: null` for good on a device whose storage budget has evicted its original body.

Steps: 3 relays. A writer saves a post, a reply of 500 bytes, an edit of that reply, and 300 later posts. A reader
with a storage budget evicts the old texts, and then reads the reply by its ID and in a page, online and current.
Expected ("evicted texts return on a read"): `reply_to` is the first post's ID, as on the writer's device.
Before that, an offline read has `is_original_missing`.
With the bug: `state: "edited"` with `reply_to: null` in every read, with equal digests and `missing_count: 0`.
--control: no storage budget.
"""

import sys
import time

from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    writer, reader = network.create_person("Writer"), network.create_person("Reader")
    feed = writer.create_feed("Garden")
    writer.add_members(feed, [reader], "reader")
    parent_id = writer.publish_post(feed, "question")
    reply_id = writer.call("POST", f"/feeds/{feed}/posts", {"text": "r" * 500, "reply_to": parent_id})["id"]
    writer.call("PATCH", f"/posts/{reply_id}", {"text": "answer"})
    writer.publish_backlog(feed, 300)
    wait_for_convergence(feed, [writer, reader])
    if "--control" not in sys.argv:
        reader.call("PATCH", "/storage", {"budget_bytes": 100_000})
        time.sleep(2)
        wait_until(lambda: not reader.call("GET", "/storage")["is_evicting"], "the eviction ends", 30)
        reader.set_online(False)
        post = reader.call("GET", f"/posts/{reply_id}")
        require(post.get("is_original_missing") or post["reply_to"] == parent_id, f"offline, the reply is {post}")
        reader.set_online(True)
        wait_until(lambda: reader.get_status()["is_current"], "the reader is current", 30)

    for _ in range(3):
        posts = [
            reader.call("GET", f"/posts/{reply_id}"),
            reader.call("GET", f"/feeds/{feed}/posts?limit=2")["posts"][1],
        ]
        time.sleep(1)
    results = [(post["state"], post["reply_to"]) for post in posts]
    print(f"(state, reply_to) by ID and in a page: {results}; expected reply_to {parent_id}")
    sys.exit(any(post["reply_to"] != parent_id or "is_original_missing" in post for post in posts))
