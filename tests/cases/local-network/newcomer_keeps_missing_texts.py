# Requires: root nft
"""A newcomer who joins through an admin with evicted texts does not get them from a member on the same LAN.

Steps: the admin has the lowest key and an open invite. It unfollows, and evicts 5 texts. The uplink fails.
A newcomer joins and shows them as `missing`. Their author starts 8 s later on the same LAN.
Expected: the newcomer shows the texts within 10 s of the author's start.
With the bug, in most runs: they are still `missing` after 30 s.
--control keeps the feed followed.
"""

import base64
import sys
import time

from harness import require, wait_until
from lan import Lan, poll_until

with Lan() as lan:
    devices, _ = lan.provision_people(3, [])
    admin, author, member = sorted(devices, key=lambda device: base64.b32decode(device.key[:48].upper()))
    for device in devices:
        device.start()
    feed = admin.create_feed("feed")
    admin.add_members(feed, [author])
    time.sleep(1)
    member.kill()
    texts = [f"text {index} " + "x" * 300 for index in range(5)]
    for text in texts:
        author.publish_post(feed, text, wait_saved=True)
    wait_until(lambda: admin.read_texts(feed) == texts, "setup: the admin has the texts")
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    if "--control" not in sys.argv:
        admin.run_json("feed", "unfollow", feed)
    admin.run_json("sync")
    time.sleep(3)
    lan.cut_uplink()
    time.sleep(8)
    author.kill()
    member.start()
    member.run_json("feed", "join", ticket)
    time.sleep(8)
    author.start()
    duration_s = poll_until(lambda: member.read_texts(feed) == texts, 30, 0.5)
    states = [post["state"] for post in member.call("GET", f"/feeds/{feed}/posts")["posts"]]
    require(duration_s is not None, f"the member lacks texts after 30 s: {states}")
