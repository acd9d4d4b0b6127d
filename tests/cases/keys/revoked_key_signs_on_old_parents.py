# Expected failure: a revoked key's deletion is in effect
"""A revoked device that ignores its revocation still signs valid posts and changes.

Steps: the owner's laptop goes offline, and is revoked. It then deletes a saved post, and connects.
Expected: the post keeps its text. With the bug it is deleted until the owner runs `tangle undo --yes`.
--control deletes nothing.
"""

import sys
import time

from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    phone = network.create_person("Owner")
    laptop, feed = network.link_device(phone), phone.create_feed("Garden")
    post = phone.publish_post(feed, "saved text", wait_saved=True)
    wait_for_convergence(feed, [phone, laptop])
    laptop.set_online(False)
    require(phone.call("DELETE", f"/devices/{laptop.key}")["is_confirmed"], "setup: the revocation is not confirmed")
    if "--control" not in sys.argv:
        laptop.call("DELETE", f"/posts/{post}")
    laptop.set_online(True)
    wait_until(lambda: laptop.get_status()["is_revoked"], "setup: the laptop learns of its revocation", 30)
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        require(phone.call("GET", f"/posts/{post}")["state"] == "original", "a revoked key's deletion is in effect")
        time.sleep(0.1)
