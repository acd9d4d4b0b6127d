# Requires: root
# Variants: --no-reserve
"""On a full disk the daemon does not start and `tangle sync` does not run, so no app or page can read a post.

Steps: a device's data directory is a small tmpfs in a private mount namespace. It publishes a post offline, and its
daemon stops. Another file fills the disk. Run `tangle sync`, and start the daemon.
Expected: `sync` uploads the post, which needs no space, and the daemon starts.
With the bug: both exit 1 with "cannot write api.json", and no relay has the post.
--control leaves the disk's free space. Requires root.
--no-reserve deletes the space that is reserved for api.json, which a directory of an earlier release lacks.
"""

import ctypes
import os
import select
import subprocess
import sys

from harness import Network, find_binary, require, wait_until

CLONE_NEWNS = 0x20000

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with Network(3) as network:
    mount_point = network.directory / "device-0"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=0700", "none", mount_point], check=True)
    try:
        author, reader = network.create_person("Author"), network.create_person("Reader")
        feed = author.create_feed("Garden", is_public=True)
        author.publish_post(feed, "first", wait_saved=True)
        reader.follow_feed(feed)
        author.set_online(False)
        author.publish_post(feed, "second")
        author.process.terminate()
        author.process.wait()
        if "--no-reserve" in sys.argv:
            (mount_point / "api.reserve").unlink()
        if "--control" not in sys.argv:
            file_system = os.statvfs(mount_point)
            (mount_point / "filler").write_bytes(bytes(file_system.f_bavail * file_system.f_frsize))
        subprocess.run([find_binary("tangle"), "sync", "--data-dir", mount_point], capture_output=True, timeout=30)
        command = [find_binary("tangle"), *author.arguments, "--data-dir", mount_point, "--json"]
        author.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        if not (select.select([author.process.stdout], [], [], 20)[0] and author.process.stdout.readline()):
            author.process.kill()
            sys.exit(f"the daemon does not start: {author.process.stderr.read().splitlines()[-1]}")
        wait_until(lambda: reader.get_feed(feed)["post_count"] == 2, "the reader has the offline post")
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)
