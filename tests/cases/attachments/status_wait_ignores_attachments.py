"""`network status --wait` passes while a refilled relay lacks the attachments, so a rolling disk replacement loses
them.

Steps: three relays. An author posts four 30 MB files with `post --attach --wait`, and stops. For each relay in
turn, as docs/operations/maintenance.md says: start it with an empty data directory, and run `network status --wait`
before the next one. A new follower then downloads the files.
Expected: every check passes only once the relay has the files, and all files download.
With the bug: each check exits 0 after about 0.5 s, with a few MB of 120 MB on the new disk. No relay has the files
afterwards.
--control also waits until the new data directory is as large as the files before it replaces the next disk.
"""

import hashlib
import json
import os
import subprocess
import sys

from harness import Network, find_binary, require, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

FILE_COUNT, FILE_BYTES = 4, 30_000_000
DOWNLOAD_TIMEOUT_S = 15


def get_directory_bytes(directory):
    byte_count = 0
    for entry in os.scandir(directory):
        try:
            byte_count += entry.stat().st_size
        except FileNotFoundError:
            pass
    return byte_count


def download_digest(device, post_id):
    """Returns the SHA-256 of the post's first attachment, or None if the download fails or times out."""
    command = [find_binary("tangle"), "download", post_id, "1", "--output", "-", "--data-dir", device.data_directory]
    try:
        result = subprocess.run(command, capture_output=True, timeout=DOWNLOAD_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        return None
    return None if result.returncode else hashlib.sha256(result.stdout).digest()


with Network(3) as network:
    check_arguments = ["network", "status", "--network-dir", network.directory / "config", "--wait", "2m"]
    run_command("tangle", *check_arguments)
    author = network.create_person("Author")
    feed, expected_digests = author.create_feed("Garden", is_public=True), {}
    for _ in range(FILE_COUNT):
        content, path = os.urandom(FILE_BYTES), network.directory / "file.bin"
        path.write_bytes(content)
        arguments = ["post", feed, "file", "--attach", path, "--wait", "--data-dir", author.data_directory, "--json"]
        post = json.loads(run_command("tangle", *arguments))
        require(post["is_saved"], "post --wait returned is_saved false")
        expected_digests[post["id"]] = hashlib.sha256(content).digest()
    total_bytes = FILE_COUNT * FILE_BYTES
    for relay in network.relays:
        wait_until(lambda: get_directory_bytes(relay.data_directory) > total_bytes, "the third copy exists", 60)
    author.kill()

    refilled_megabytes = []
    for relay in network.relays:
        relay.wipe()
        relay.start()
        run_command("tangle", *check_arguments)
        refilled_megabytes.append(get_directory_bytes(relay.data_directory) // 1_000_000)
        if "--control" in sys.argv:
            wait_until(lambda: get_directory_bytes(relay.data_directory) > total_bytes * 1.02, "the refill ends", 60)

    reader = network.create_person("Reader")
    reader.follow_feed(feed)
    wait_until(lambda: reader.get_feed(feed)["post_count"] == FILE_COUNT, "the reader has the posts")
    for post_id, expected_digest in expected_digests.items():
        require(
            download_digest(reader, post_id) == expected_digest,
            f"the saved attachment of post {post_id[:8]} is lost; network status --wait exited 0 with "
            f"{refilled_megabytes} MB of {total_bytes // 1_000_000} MB on the new disks",
        )
