# Requires: root nft
"""One attachment in a feed keeps a courier from making any later post saved.

Steps: on a LAN without an uplink, Wu posts a file, and Zhao then posts a text. Li regains the uplink, and stays
connected to both.
Expected: Li uploads everyone's posts, and the carried receipts make them saved (docs/guide/local-network.md).
With the bug: Li never fetches the file, so the relays lack it, and no receipt is carried for Zhao's text either.
--control posts no file.
"""

import os
import sys

from harness import wait_for_convergence, wait_until
from lan import Lan

IS_CONTROL = "--control" in sys.argv

with Lan() as lan:
    devices, (feed,) = lan.provision_people(3, [[0, 1, 2]])
    file_author, text_author, courier = devices
    lan.cut_uplink()
    for device in devices:
        device.start()
    attachment = lan.directory / "photo.jpg"
    attachment.write_bytes(os.urandom(300_000))
    file_author.run_json("post", feed, "Photo", *([] if IS_CONTROL else ["--attach", attachment]))
    wait_for_convergence(feed, devices)
    post = text_author.publish_post(feed, "Text")
    wait_for_convergence(feed, devices)
    lan.cut_uplink([courier])
    wait_until(lambda: courier.get_status()["is_current"], "setup: the courier is current", 30)
    wait_until(lambda: text_author.call("GET", f"/posts/{post}")["is_saved"], "the carried text post is saved", 20)
