# Requires: root TANGLE_PREVIOUS_BINARY
"""`post --attach --wait` gives up during a steady upload to relays of 90e0eba8, which acknowledge no bytes.

Steps: 3 relays of the previous release, behind a link of 48 kbit/s. Post a file of 180 kB with --wait.
Expected: exit code 0 after about 35 s, since the upload never pauses.
With the bug: exit code 1 while the link is saturated. --control runs a device of the previous release.
"""

import os
import subprocess
import sys

import harness
from harness import Network, require, wait_until
from link import RELAY_HOST, Link

MEGABITS_PER_S, FILE_BYTES = 0.048, 180_000
PRESENT_BINARY = harness.find_binary("tangle")

link = Link()
harness.find_binary = lambda _: os.environ["TANGLE_PREVIOUS_BINARY"]
with Network(3, host=RELAY_HOST) as network, link.enter_device_namespace():
    if "--control" not in sys.argv:
        harness.find_binary = lambda _: PRESENT_BINARY
    author = network.create_person("Author")
    author.publish_post(author.create_feed("Garden"), "first", wait_saved=True)
    author.set_online(False)
    link.settings[:] = (200, MEGABITS_PER_S, 0)
    author.set_online(True)
    wait_until(lambda: author.get_status()["is_current"], "setup: the device is current", 30)
    path = network.directory / "file.bin"
    path.write_bytes(os.urandom(FILE_BYTES))
    command = [harness.find_binary("tangle"), "--data-dir", author.data_directory, "post", "Garden", "photo"]
    result = subprocess.run([*command, "--attach", path, "--wait"], capture_output=True, text=True, timeout=200)
    require(result.returncode == 0, f"post --wait exited {result.returncode}: {result.stderr.strip()[-250:]}")
