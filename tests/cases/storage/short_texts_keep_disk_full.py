# Requires: root
"""Unfollowing a feed of short texts frees too little of the disk that it has filled.

Steps: a member's data directory is an 8 MiB tmpfs in a private mount namespace. Another member sends 120,000 posts of 20
bytes to one feed, which fills it. The member unfollows that feed, and posts to another feed.
Expected: the post succeeds. The retry of an earlier reply in the deleted feed, with its Idempotency-Key, returns that reply.
With the bug: it is refused with ENOSPC.
--control sends 1,000 posts, so that the disk is not full. Requires root.
"""

import ctypes
import http.client
import json
import os
import subprocess
import sys
import time
import urllib.parse

from harness import ApiError, Device, Network, require, wait_until

CLONE_NEWNS = 0x20000
IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def try_publish(device: Device, feed: str) -> bool:
    try:
        device.publish_post(feed, "hello")
    except ApiError as error:
        if error.status != 500 and "commit_pending" not in str(error):
            raise
        return False
    return True


def reply_with_key(device: Device, feed: str, target: str) -> dict:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=90)
    headers = {"Authorization": f"Bearer {device.api['token']}", "Idempotency-Key": "request-1"}
    body = json.dumps({"text": "Tomatoes", "reply_to": target})
    connection.request("POST", f"/v1/feeds/{feed}/posts?wait=saved", body, headers)
    return json.loads(connection.getresponse().read())


def is_disk_full(device: Device) -> bool:
    return (device.get_status().get("delivery_problem") or {}).get("code") == "storage_failed"


require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with Network(3) as network:
    author = network.create_person("Author")
    mount_point = network.directory / "device-1"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=0700", "none", mount_point], check=True)
    try:
        member = network.create_person("Member")
        large_feed, small_feed = author.create_feed("Large"), member.create_feed("Small")
        author.add_members(large_feed, [member])
        target = member.publish_post(large_feed, "What grows here?")
        reply = reply_with_key(member, large_feed, target)
        require(reply.get("is_saved"), f"setup: the reply is not saved: {reply}")
        for _ in range(1 if IS_CONTROL else 120):
            author.call("POST", f"/feeds/{large_feed}/posts/batch", {"posts": [{"text": "x" * 20}] * 1000})
        wait_until(lambda: author.get_status()["unsaved_count"] == 0, "setup: the author's posts are saved", 120)
        wait_until(lambda: IS_CONTROL or is_disk_full(member), "setup: the disk is full", 120)
        time.sleep(3)
        member.call("DELETE", f"/feeds/{large_feed}/subscription")
        time.sleep(20)
        require(try_publish(member, small_feed), "a post is still refused 20 s after the unfollow")
        actual_reply = reply_with_key(member, large_feed, target)
        require(actual_reply == reply, f"the retry returned {actual_reply}, expected {reply}")
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)
