# Expected failure: a post without any copy is saved
"""A restored post of which no text is left is called saved on the author's devices that did not sign the restore.

Steps: an offline laptop publishes a post, deletes it and goes online. The same person's phone restores it.
Expected (docs/erasure.md): the post is `missing` with `is_saved: false` on both devices.
With the bug: the laptop has `missing` with `is_saved: true` and two receipts.
--control restores the post on the laptop.
"""

import sys
import time

from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    laptop = network.create_person("Author")
    feed = laptop.create_feed("Garden")
    phone = network.link_device(laptop)
    laptop.set_online(False)
    post_id = laptop.publish_post(feed, "t" * 200)
    laptop.call("DELETE", f"/posts/{post_id}")
    laptop.set_online(True)
    wait_until(lambda: laptop.get_status()["unsaved_count"] == 0, "setup: the deletion is saved")
    wait_for_convergence(feed, [laptop, phone])
    (laptop if "--control" in sys.argv else phone).call("POST", f"/posts/{post_id}/restorations")
    time.sleep(5)
    post = laptop.call("GET", f"/posts/{post_id}")
    require(post["state"] == "missing", f"setup: the post's state is {post['state']}")
    require(not post["is_saved"], f"a post without any copy is saved, with {post['receipt_count']} receipts")
