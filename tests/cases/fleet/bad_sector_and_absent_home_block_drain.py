# Racy: it depends on which relay sends the feed first
# Requires: cc
"""One unreadable sector keeps `remove-relay` waiting while a second home is down, although the third has the feed.

Steps: 5 relays. An author saves 40 posts of 10 kB and stops. On the first home, reads of one sector fail with EIO. The
second home dies. The operator removes the first.
Expected: the command ends in a few seconds, since three healthy relays, two of them homes, can take the feed.
With the bug: it still waits after 30 s.
--control zeroes the same sector instead.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from unittest import mock

from bad_sector import build_fault_environment, find_sector, zero_sector
from harness import Network, run_command

# On tmpfs every read uses pread64. Elsewhere, preadv2 would bypass the shim and read the sector from the page cache.
tempfile.tempdir = "/dev/shm"
with Network(5) as network:
    options = ["--network-dir", network.directory / "config", "--json"]
    author = network.create_person("Author")
    feed, texts = author.create_feed("Garden", is_public=True), [os.urandom(5000).hex() for _ in range(40)]
    for text in texts:
        author.publish_post(feed, text, wait_saved=True)
    status = json.loads(run_command("tangle", "network", "status", *options, "--wait", "30s"))
    relays = {report["address"]: relay for report, relay in zip(status["relays"], network.relays, strict=True)}
    homes = [home["address"] for home in json.loads(run_command("tangle", "network", "homes", *options, feed))["homes"]]
    author.kill()
    faulty_relay, environment = relays[homes[0]], {}
    faulty_relay.process.terminate()
    faulty_relay.process.wait()
    sector = find_sector(faulty_relay.data_directory, texts[10][2000:3500])
    if "--control" in sys.argv:
        zero_sector(*sector)
    else:
        environment = build_fault_environment(network.directory, *sector)
    with mock.patch.dict(os.environ, environment):
        faulty_relay.start()
    time.sleep(3)
    relays[homes[1]].kill()
    try:
        run_command("tangle", "network", "remove-relay", *options, homes[0], timeout=30)
    except subprocess.TimeoutExpired:
        sys.exit("remove-relay did not end within 30 s")
