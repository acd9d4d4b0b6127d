# Requires: root
"""Once a feed has filled a device's disk, no command frees the space, and `tangle storage` fails.

Steps: a member's data directory is a 48 MiB tmpfs in a private mount namespace. Another member posts 80 MB to one
feed, which fills it. The member runs `tangle storage`, unfollows that feed, waits, restarts the daemon, waits, and
posts to another feed.
Expected: `tangle storage` lists the feeds, since reads work on a full disk. Unfollowing frees the feed's texts, and
the post succeeds.
With the bug: `tangle storage` exits 1. The unfollow succeeds and frees nothing, and every post is refused with
ENOSPC.
--control posts 30 MB, so that the disk is not full. Requires root.
"""

import ctypes
import os
import subprocess
import sys
import time

from harness import ApiError, Network, find_binary, require, wait_until

CLONE_NEWNS = 0x20000


def main() -> None:
    require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with Network(3) as network:
        author = network.create_person("Author")
        mount_point = network.directory / "device-1"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m,mode=0700", "none", mount_point], check=True)

        def get_free_bytes() -> int:
            status = os.statvfs(mount_point)
            return status.f_bavail * status.f_frsize

        def try_publish(step: str) -> bool:
            try:
                member.publish_post(small_feed, "hello")
                result = "accepted"
            except ApiError as error:
                result = f"HTTP {error.status}"
            print(f"{step}: {get_free_bytes()} bytes free; a post to the small feed: {result}")
            return result == "accepted"

        try:
            member = network.create_person("Member")
            large_feed, small_feed = author.create_feed("Large"), member.create_feed("Small")
            author.add_members(large_feed, [member])
            for _ in range(300 if "--control" in sys.argv else 800):
                author.call(
                    "POST",
                    f"/feeds/{large_feed}/posts/batch",
                    {"posts": [{"text": os.urandom(5000).hex()} for _ in range(10)]},
                )
            wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the author's posts are saved", 30)
            time.sleep(3)
            command = [find_binary("tangle"), "storage", "--data-dir", mount_point]
            storage = subprocess.run(command, capture_output=True, text=True, timeout=60)
            print(f"tangle storage exited {storage.returncode}: {storage.stderr.strip()[:110]}")

            member.call("DELETE", f"/feeds/{large_feed}/subscription")
            time.sleep(20)
            is_accepted = try_publish("20 s after the unfollow")
            is_freed = get_free_bytes() > 24 << 20
            member.kill()
            member.start()
            time.sleep(20)
            try_publish("20 s after a restart")
            sys.exit(bool(storage.returncode) or not is_accepted or not is_freed)
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=False)


if __name__ == "__main__":
    main()
