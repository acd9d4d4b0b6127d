# Requires: root
"""A daemon with a full disk calls a feed current, and `tangle sync` succeeds, while it stores none of the new posts.

Steps: a member's data directory is a small tmpfs in a private mount namespace, which another file fills. The author
saves 1,001 posts. 15 s later, the member runs `tangle sync`.
Expected: the command fails, or the member has the posts.
With the bug: exit 0 with "2 feeds current; all of your posts are saved.", and `is_current: true` with `post_count:
0`.
--control leaves the disk's free space. Requires root.
"""

import ctypes
import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_until

CLONE_NEWNS = 0x20000


def main() -> None:
    require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with Network(3) as network:
        author = network.create_person("Author")
        mount_point = network.directory / "device-1"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=0700", "none", mount_point], check=True)
        try:
            member = network.create_person("Member")
            feed = author.create_feed("Garden")
            author.add_members(feed, [member])
            wait_until(
                lambda: (status := member.get_status())["is_current"] and not status["unsaved_count"],
                "the member is current",
            )
            time.sleep(1)
            if "--control" not in sys.argv:
                file_system = os.statvfs(mount_point)
                (mount_point / "filler").write_bytes(bytes(file_system.f_bavail * file_system.f_frsize))
            author.publish_backlog(feed, 1000)
            author.publish_post(feed, "last", wait_saved=True)
            time.sleep(15)
            result = subprocess.run(
                [find_binary("tangle"), "sync", "--data-dir", mount_point], capture_output=True, text=True, timeout=60
            )
            state = member.get_feed(feed)
            print(
                f"sync exited {result.returncode}: {result.stdout.strip()} post_count: {state['post_count']}, is_current: {state['is_current']}"
            )
            sys.exit(result.returncode == 0 and state["post_count"] < 1001)
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=False)


if __name__ == "__main__":
    main()
