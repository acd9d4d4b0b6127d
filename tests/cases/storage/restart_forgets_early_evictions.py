# Requires: root
# Variants: --leave --uncommitted-leave
"""After an eviction on a full disk and a restart, a followed feed is current although its texts never come back.

Steps: a member's data directory is an 8 MiB tmpfs in a private mount namespace. It has 300 texts of a public feed, whose
further posts fill the disk. The member unfollows the feed, which evicts its texts. The daemon stops while its commit
still fails, and the disk is enlarged. Offline, the member follows the feed again. Then it runs `tangle sync`, and
reads the feed offline.
Expected: every text is there: "A feed that is followed again is current only once its evicted texts are back".
With the bug: `sync` succeeds, and the evicted texts are `missing`.
--leave runs `feed leave` instead. After the restart, the feed must be followed exactly if that request has failed.
--uncommitted-leave makes it fail: the failing commit also has 10 MB of another feed, for which no deletion makes room.
--control enlarges the disk before the daemon stops. Requires root.
"""

import ctypes
import json
import os
import subprocess
import sys
import time

from harness import ApiError, Network, require, run_command, wait_until

CLONE_NEWNS = 0x20000
IS_UNCOMMITTED = "--uncommitted-leave" in sys.argv
IS_LEAVE = IS_UNCOMMITTED or "--leave" in sys.argv

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with Network(3) as network:
    author = network.create_person("Author")
    mount_point = network.directory / "device-1"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=0700", "none", mount_point], check=True)

    def publish_texts(target_feed: str, batch_count: int) -> None:
        for _ in range(batch_count):
            posts = [{"text": os.urandom(5000).hex()} for _ in range(100)]
            author.call("POST", f"/feeds/{target_feed}/posts/batch", {"posts": posts})

    def enlarge_disk() -> None:
        subprocess.run(["mount", "-o", "remount,size=128m", mount_point], check=True)

    def is_disk_full() -> bool:
        return (member.get_status().get("delivery_problem") or {}).get("code") == "storage_failed"

    try:
        member, feed = network.create_person("Member"), author.create_feed("Garden", is_public=True)
        other_feed = author.create_feed("Kitchen", is_public=True)
        if IS_UNCOMMITTED:
            member.follow_feed(other_feed)
        publish_texts(feed, 3)
        member.follow_feed(feed)
        wait_until(lambda: member.get_feed(feed)["post_count"] == 300, "setup: the member has the first posts")
        publish_texts(feed, 27)
        if IS_UNCOMMITTED:
            publish_texts(other_feed, 10)
        wait_until(lambda: author.get_status()["unsaved_count"] == 0, "setup: the author's posts are saved", 60)
        wait_until(is_disk_full, "setup: the disk is full", 30)
        time.sleep(3)
        has_leave_failed = False
        if IS_LEAVE:
            try:
                member.call("POST", f"/feeds/{feed}/leave")
            except ApiError:
                has_leave_failed = True
            require(has_leave_failed or not IS_UNCOMMITTED, "setup: the leave was committed")
        else:
            member.call("DELETE", f"/feeds/{feed}/subscription")
        time.sleep(5)
        if "--control" in sys.argv:
            enlarge_disk()
            time.sleep(5)
        member.process.terminate()
        member.process.wait()
        enlarge_disk()
        # With --control, the retried commit has the failed leave.
        expected_is_followed = has_leave_failed and "--control" not in sys.argv
        if IS_LEAVE:
            feeds = json.loads(run_command("tangle", "feed", "list", "--json", "--offline", "--data-dir", mount_point))
            is_followed = any(entry["id"] == feed for entry in feeds["feeds"])
            print(f"has_leave_failed is {has_leave_failed}, and is_followed is {is_followed} after the restart")
            require(is_followed == expected_is_followed, f"expected is_followed to be {expected_is_followed}")
        if not expected_is_followed:
            run_command("tangle", "feed", "follow", feed, "--offline", "--data-dir", mount_point)
        run_command("tangle", "sync", "--data-dir", mount_point)
        member.arguments.append("--offline")
        member.start()
        posts = member.read_timeline(feed)
        require(len(posts) == 3000, f"expected 3000 posts, got {len(posts)}")
        missing_count = sum(not post["text"] for post in posts)
        require(missing_count == 0, f"{missing_count} of 3000 texts are missing offline after a successful sync")
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)
