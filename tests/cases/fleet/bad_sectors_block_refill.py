# Requires: cc
# Variants: --retained
"""Two homes have one unreadable sector each, in different posts. The third home's new disk gets the whole feed.

Steps: 3 relays. An author saves 12 posts and stops. Reads of one sector fail with EIO: in the first quarter of the
feed on relay 0, and in the last quarter on relay 1. Relay 2 gets an empty disk. The status says "check or replace
the disk" of the other two, so the operator replaces those in turn, each after `network status --wait 12s`.
Expected: "The refill takes each damaged part from the other remaining copy, so it loses only what is damaged on both."
With the bug: the refill stalls with no post of the feed. After the replacements the check passes, and the feed is lost.
--retained uses 40 posts, deletes the two affected ones first, and restores them at the end.
--control zeroes the same sectors instead.
"""

import os
import subprocess
import sys
import tempfile
import time
from unittest import mock

from bad_sector import build_fault_environment, find_sector, zero_sector
from harness import Network, find_binary, require, run_command

USES_DELETIONS = "--retained" in sys.argv
POST_COUNT = 40 if USES_DELETIONS else 12
DAMAGED_INDEXES = (POST_COUNT // 4, 3 * POST_COUNT // 4)


def check_network():
    command = [find_binary("tangle"), "network", "status", "--network-dir", network.directory / "config"]
    return subprocess.run([*command, "--wait", "12s"], capture_output=True).returncode == 0


def sync_device(device):
    run_command("tangle", "sync", "--data-dir", device.data_directory)


# On tmpfs every read uses pread64. Elsewhere, preadv2 would bypass the shim and read the sector from the page cache.
tempfile.tempdir = "/dev/shm"
with Network(3) as network:
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed, texts = author.create_feed("Garden", is_public=True), [os.urandom(5000).hex() for _ in range(POST_COUNT)]
    post_ids = [author.publish_post(feed, text, wait_saved=True) for text in texts]
    deleted_ids = [post_ids[index] for index in DAMAGED_INDEXES if USES_DELETIONS]
    for post_id in deleted_ids:
        author.call("DELETE", f"/posts/{post_id}")
    sync_device(author)
    time.sleep(1)
    require(check_network(), "setup: the feed has no three copies")
    author.kill()
    for relay, index in zip(network.relays[:2], DAMAGED_INDEXES, strict=True):
        relay.process.terminate()
        relay.process.wait()
        sector, environment = find_sector(relay.data_directory, texts[index][2000:3500]), {}
        if "--control" in sys.argv:
            zero_sector(*sector)
        else:
            build_directory = network.directory / f"shim-{index}"
            build_directory.mkdir()
            environment = build_fault_environment(build_directory, *sector)
        with mock.patch.dict(os.environ, environment):
            relay.start()
    for index in (2, 0, 1):
        network.relays[index].wipe()
        network.relays[index].start()
        is_replicated = check_network()
    require(is_replicated, "the check fails after the last replacement")
    if deleted_ids:
        author.start()
        for post_id in deleted_ids:
            author.call("POST", f"/posts/{post_id}/restorations")
        sync_device(author)
        author.kill()
    reader.follow_feed(feed)
    sync_device(reader)
    lost_count = len(set(texts) - {post["text"] for post in reader.read_timeline(feed)})
    require(lost_count == 0, f"{lost_count} of {POST_COUNT} saved posts are lost")
