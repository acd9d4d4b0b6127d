# Requires: root
"""`tangle storage` without options fails on a full disk, where it is the command that names the largest feeds.

Steps: a daemon's data directory is a small tmpfs in a private mount namespace, which fills up until a post is
refused. The user runs `tangle storage`.
Expected: it lists the disk use, since reads continue on a full disk, and `GET /v1/storage` answers.
With the bug: "cannot write to the store: No space left on device; the change is kept in memory".
--control leaves the disk's free space. Requires root.
"""

import contextlib
import ctypes
import os
import subprocess
import sys

from harness import ApiError, Device, Network, require, run_command

CLONE_NEWNS = 0x20000
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def publish_until_refused(device: Device, feed: str) -> None:
    for _ in range(100):
        try:
            device.publish_post(feed, os.urandom(4000).hex())
        except ApiError:
            return
    sys.exit("the full disk refused none of 100 posts")


require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with Network(3) as network:
    mount_point = network.directory / "device-0"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=0700", "none", mount_point], check=True)
    try:
        author = network.create_person("Wu")
        feed = author.create_feed("Garden")
        if "--control" not in sys.argv:
            with contextlib.suppress(OSError):
                (mount_point / "filler").write_bytes(bytes(8 << 20))
            publish_until_refused(author, feed)
        require(author.call("GET", "/storage")["disk_bytes"] > 0, "GET /v1/storage reports no disk use")
        run_command("tangle", "storage", "--data-dir", mount_point)
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)
