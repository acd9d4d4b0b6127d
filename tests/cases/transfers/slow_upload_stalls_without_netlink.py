# Requires: root strace
# Racy: it depends on how much the kernel has buffered when the last part is requested.
# Expected failure: post --wait exited 1 after \d+ s, although the upload was running
"""`post --attach --wait` gives up during a steady upload if the daemon cannot read its socket's state by netlink.

Steps: 3 healthy relays, behind a link of 32 kbit/s. Once the daemon is connected, its `socket` calls fail.
Post a file of 180 kB with --wait.
Expected: exit code 0, since the upload never pauses.
With the bug: exit code 1, and the daemon has the post saved seconds later.
--control lets the `socket` calls succeed.
"""

import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_until
from link import RELAY_HOST, Link

MEGABITS_PER_S, FILE_BYTES = 0.032, 180_000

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
    fault = [] if "--control" in sys.argv else ["-e", "inject=socket:error=EAFNOSUPPORT"]
    tracer = subprocess.Popen(
        ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(author.process.pid), "-e", "trace=socket", *fault]
    )
    try:
        start_time = time.monotonic()
        result = subprocess.run([*command, "--attach", path, "--wait"], capture_output=True, text=True, timeout=200)
        duration_s = time.monotonic() - start_time
        wait_until(lambda: not author.get_status()["unsaved_count"], "setup: the post is saved", 120)
    finally:
        tracer.kill()
        tracer.wait()
    require(result.returncode == 0, f"post --wait exited 1 after {duration_s:.0f} s, although the upload was running")
