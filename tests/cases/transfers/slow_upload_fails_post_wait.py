# Requires: root strace
"""`post --attach --wait` gives up during a steady upload on a slow link, and blames the relays.

Steps: 3 healthy relays, behind a link of 32 kbit/s without loss. Post a file of 180 kB with --wait. The daemon's `socket`
calls fail meanwhile, so it can neither use netlink nor replace its connection.
Expected: exit code 0 after about 52 s, since the upload never pauses.
With the bug: exit code 1 while the link is saturated. The daemon has the post saved without any retry, seconds later.
--control uses a link of 400 kbit/s and a file of 2.25 MB, which takes as long.
"""

import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_until
from link import RELAY_HOST, Link

MEGABITS_PER_S = 0.4 if "--control" in sys.argv else 0.032
FILE_BYTES = int(180_000 * MEGABITS_PER_S / 0.032)

link = Link()
with Network(3, host=RELAY_HOST) as network, link.enter_device_namespace():
    author = network.create_person("Author")
    author.publish_post(author.create_feed("Garden"), "first", wait_saved=True)
    author.set_online(False)
    link.settings[:] = (200, MEGABITS_PER_S, 0)
    author.set_online(True)
    wait_until(lambda: author.get_status()["is_current"], "setup: the device is current", 30)
    path = network.directory / "file.bin"
    path.write_bytes(os.urandom(FILE_BYTES))
    command = [find_binary("tangle"), "--data-dir", author.data_directory, "post", "Garden", "photo"]
    fault = ["-e", "trace=socket", "-e", "inject=socket:error=EAFNOSUPPORT"]
    tracer = subprocess.Popen(["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(author.process.pid), *fault])
    start_time = time.monotonic()
    try:
        result = subprocess.run([*command, "--attach", path, "--wait"], capture_output=True, text=True, timeout=200)
    finally:
        tracer.kill()
        tracer.wait()
    duration_s, byte_count = time.monotonic() - start_time, link.get_traffic()[1]
    wait_until(lambda: not author.get_status()["unsaved_count"], "setup: the post is saved", 120)
    print(result.stderr[-250:], f"saved after {time.monotonic() - start_time:.0f} s")
    print(f"the link carried {link.get_traffic()[1] - byte_count} bytes after the command")
    require(result.returncode == 0, f"post --wait exited 1 after {duration_s:.0f} s, although the upload was running")
