# Requires: root
"""On a full disk, a few hundred short texts at the start of a feed keep every unfollow from freeing anything.

Steps: a member's data directory is a 24 MiB tmpfs in a private mount namespace. One feed has 300 short texts and then
10 MB of long ones, and another has only 10 MB of long ones. Another file fills the disk. The member unfollows both
feeds, restarts the daemon, and posts to a third feed.
Expected: about 20 MB are freed, and the post succeeds.
With the bug: nothing is freed, the store's reserve file is used up, and the post is refused with ENOSPC.
--control leaves out the short texts. Requires root.
"""

import ctypes
import os
import subprocess
import sys
import time

from harness import ApiError, Device, Network, require, wait_for_convergence

CLONE_NEWNS = 0x20000
EVICTION_DURATION_S = 10


def try_publish(device: Device, feed: str) -> bool:
    try:
        device.publish_post(feed, "x" * 1000)
    except ApiError as error:
        if error.status != 500 and "commit_pending" not in str(error):
            raise
        return False
    return True


def publish_texts(device: Device, feed: str, texts: list[str]) -> None:
    device.call("POST", f"/feeds/{feed}/posts/batch", {"posts": [{"text": text} for text in texts]})


require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with Network(3) as network:
    author = network.create_person("Author")
    mount_point = network.directory / "device-1"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m,mode=0700", "none", mount_point], check=True)

    def get_free_bytes() -> int:
        status = os.statvfs(mount_point)
        return status.f_bavail * status.f_frsize

    try:
        member = network.create_person("Member")
        large_feeds, small_feed = [author.create_feed(name) for name in ("Mixed", "Long")], member.create_feed("Small")
        if "--control" not in sys.argv:
            publish_texts(author, large_feeds[0], [f"good morning, see you at {index}" for index in range(300)])
        for feed in large_feeds:
            author.add_members(feed, [member])
            for _ in range(10):
                publish_texts(author, feed, [os.urandom(5000).hex() for _ in range(100)])
            wait_for_convergence(feed, [author, member], 30)
        member.call("GET", "/status?wait=current")
        time.sleep(2)
        (mount_point / "filler").write_bytes(bytes(get_free_bytes()))
        while try_publish(member, small_feed):
            pass
        for feed in large_feeds:
            member.call("DELETE", f"/feeds/{feed}/subscription")
            time.sleep(EVICTION_DURATION_S)
        member.process.terminate()
        member.process.wait()
        member.start()
        time.sleep(EVICTION_DURATION_S)
        require(
            try_publish(member, small_feed),
            f"a post is still refused after both unfollows and a restart, with {get_free_bytes()} bytes free",
        )
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)
