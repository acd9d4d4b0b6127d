"""A batch's `?wait=saved` succeeds although no relay has the texts of its earlier posts.

Steps: the relays have a storage quota of 200 kB, which the owner has nearly used. The owner publishes a batch of 10
long posts and a short one with `?wait=saved`. The relays refuse it. While that request waits, the owner removes a
member, so the device uploads the removal's past without its long texts. The owner's device is then lost.
Expected: the request gets a 504, or a new reader gets all texts (docs/guide/api.md).
With the bug: 200, while `unsaved_count` is 10. A current member has 10 of the 11 posts as `missing`.
`--control` removes nobody.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import ApiError, Network, require, wait_until

with Network(3) as network:
    for index, relay in enumerate(network.relays):
        relay.kill()
        config = network.directory / "config" / f"relay-{index}.toml"
        config.write_text("limits.identity_storage_bytes = 200000\n" + config.read_text())
        relay.start()
    owner, member, removed = (network.create_person(name) for name in ("owner", "member", "removed"))
    feed = owner.create_feed("garden")
    owner.add_members(feed, [member, removed])
    for _ in range(3):
        owner.publish_post(feed, os.urandom(28_000).hex(), wait_saved=True)
    batch = {"posts": [{"text": os.urandom(30_000).hex()} for _ in range(10)] + [{"text": "the end"}]}
    path = f"/feeds/{feed}/posts/batch?wait=saved&timeout_s=10"
    request = ThreadPoolExecutor().submit(owner.call, "POST", path, batch)
    wait_until(lambda: owner.get_status()["delivery_problem"], "the relay refuses the batch")
    if "--control" not in sys.argv:
        owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
    try:
        ids = request.result()["ids"]
    except ApiError as error:
        require(error.status == 504, f"setup: {error}")
        sys.exit(0)
    time.sleep(3)
    unsaved_count = owner.get_status()["unsaved_count"]
    owner.kill()
    time.sleep(2)
    require(member.get_status()["is_current"], "setup: the member is not current")
    missing_count = sum(member.call("GET", f"/posts/{post}")["state"] == "missing" for post in ids)
    require(
        missing_count == 0,
        f"the batch was reported saved with unsaved_count {unsaved_count}; {missing_count} of 11 texts are on no relay",
    )
