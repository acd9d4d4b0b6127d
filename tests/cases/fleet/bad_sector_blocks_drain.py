# Requires: cc
"""One unreadable sector in a retained copy keeps `remove-relay` waiting, although three other relays have that copy.

Steps: 3 relays. An author saves 20 posts, and deletes one. On one relay, each read of a sector in the deleted text
fails with EIO. The operator adds a fourth relay, and removes the faulty one.
Expected: the command ends in a few seconds, as it does if the sector is in a post that is not deleted.
With the bug: it never ends, and the status shows one feed short of copies.
--control deletes another post, and keeps the bad sector.
"""

import json
import os
import socket
import subprocess
import sys
import tempfile
from unittest import mock

from bad_sector import build_fault_environment, find_sector
from harness import Network, Node, run_command, wait_until

DRAIN_TIMEOUT_S = 30


def run_network_command(*arguments, timeout=60):
    arguments = ("network", *arguments, "--network-dir", network.directory / "config", "--json")
    return json.loads(run_command("tangle", *arguments, timeout=timeout))


# On tmpfs every read uses pread64. Elsewhere, preadv2 would bypass the shim and read the sector from the page cache.
tempfile.tempdir = "/dev/shm"
with Network(3) as network:
    author = network.create_person("Author")
    feed, texts = author.create_feed("Garden", is_public=True), [os.urandom(5000).hex() for _ in range(20)]
    post_ids = [author.publish_post(feed, text, wait_saved=True) for text in texts]
    author.publish_backlog(feed, 400)
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the posts are saved")
    author.call("DELETE", f"/posts/{post_ids[0 if '--control' in sys.argv else 10]}")
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the deletion is saved")
    address = run_network_command("status", "--wait", "30s")["relays"][0]["address"]
    author.kill()
    faulty_relay = network.relays[0]
    faulty_relay.process.terminate()
    faulty_relay.process.wait()
    sector = find_sector(faulty_relay.data_directory, texts[10][2000:3500])
    with mock.patch.dict(os.environ, build_fault_environment(network.directory, *sector)):
        faulty_relay.start()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        new_address = f"127.0.0.1:{listener.getsockname()[1]}"
    config_path = run_network_command("add-relay", new_address)["config"]
    network.relays.append(Node(network.directory / "relay-3", ["relay", "--config", config_path]))
    network.relays[-1].start()
    try:
        run_network_command("remove-relay", address, timeout=DRAIN_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        sys.exit(f"remove-relay did not end within {DRAIN_TIMEOUT_S} s")
