# Requires: TANGLE_PREVIOUS_BINARY
"""A restored post of which no text is left is called saved on the author's devices that did not sign the restore.

Steps: an offline laptop publishes a post, deletes it and goes online. Its restore fails. The same person's phone, of
the previous release, restores it without the text.
Expected (docs/specification/erasure.md): the post is `missing` with `is_saved: false` on the laptop.
With the bug: the laptop has `missing` with `is_saved: true` and two receipts.
"""

import time

from harness import Network, require, wait_for_convergence, wait_until
from restores import try_restore, use_previous_release

with Network(3) as network:
    laptop = network.create_person("Author")
    feed = laptop.create_feed("Garden")
    with use_previous_release():
        phone = network.link_device(laptop)
    laptop.set_online(False)
    post_id = laptop.publish_post(feed, "t" * 200)
    laptop.call("DELETE", f"/posts/{post_id}")
    laptop.set_online(True)
    wait_until(lambda: laptop.get_status()["unsaved_count"] == 0, "setup: the deletion is saved")
    wait_for_convergence(feed, [laptop, phone])
    require(not try_restore(laptop, post_id), "a post without any copy is restored")
    phone.call("POST", f"/posts/{post_id}/restorations")
    time.sleep(5)
    post = laptop.call("GET", f"/posts/{post_id}")
    require(post["state"] == "missing", f"setup: the post's state is {post['state']}")
    require(not post["is_saved"], f"a post without any copy is saved, with {post['receipt_count']} receipts")
