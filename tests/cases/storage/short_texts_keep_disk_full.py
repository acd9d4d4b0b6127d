# Requires: root
"""Unfollowing a feed of short texts frees too little of the disk that it has filled.

Steps: a member's data directory is an 8 MiB tmpfs in a private mount namespace. Another member sends 120,000 posts of 20
bytes to one feed, which fills it. The member unfollows that feed, and posts to another feed.
Expected: the post succeeds.
With the bug: it is refused with ENOSPC.
--control sends 1,000 posts, so that the disk is not full. Requires root.
"""

import ctypes
import os
import subprocess
import sys
import time

from harness import ApiError, Device, Network, require, wait_until

CLONE_NEWNS = 0x20000
IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def try_publish(device: Device, feed: str) -> bool:
    try:
        device.publish_post(feed, "hello")
    except ApiError as error:
        if error.status != 500:
            raise
        return False
    return True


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
        for _ in range(1 if IS_CONTROL else 120):
            author.call("POST", f"/feeds/{large_feed}/posts/batch", {"posts": [{"text": "x" * 20}] * 1000})
        wait_until(lambda: author.get_status()["unsaved_count"] == 0, "setup: the author's posts are saved", 120)
        wait_until(lambda: IS_CONTROL or is_disk_full(member), "setup: the disk is full", 120)
        time.sleep(3)
        member.call("DELETE", f"/feeds/{large_feed}/subscription")
        time.sleep(20)
        require(try_publish(member, small_feed), "a post is still refused 20 s after the unfollow")
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)
