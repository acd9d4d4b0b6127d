"""`tangle sync` reports "all of your posts are saved" while no relay has the posts that the daemon is uploading again.

Steps: 3 relays, each with a backup. An author saves a post with a 60 MB attachment, and stops. All relays are
restored from their backups. The author's daemon starts, and `tangle sync` runs. When it exits 0, the device is
switched off. A new follower downloads the file.
Expected: `sync` exits 0 only once two relays have the post and its file again.
With the bug: it exits 0 within milliseconds, and no relay has the file.
--control runs `sync` without a daemon, which waits for the upload.
"""

import json
import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    check_arguments = ["network", "status", "--network-dir", network.directory / "config", "--wait", "30s", "--json"]
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    author.publish_post(feed, "before the backup", wait_saved=True)
    run_command("tangle", *check_arguments)
    backup_directories = [network.directory / f"backup-{index}" for index in range(3)]
    for relay, backup_directory in zip(network.relays, backup_directories):
        run_command("tangle", "relay", "backup", "--data-dir", relay.data_directory, "--output-dir", backup_directory)
    content, path = os.urandom(60_000_000), network.directory / "file.bin"
    path.write_bytes(content)
    arguments = ["post", feed, "file", "--attach", path, "--wait", "--data-dir", author.data_directory, "--json"]
    post_id = json.loads(run_command("tangle", *arguments))["id"]
    author.process.terminate()
    author.process.wait()

    for relay in network.relays:
        relay.wipe()
    for relay, backup_directory in zip(network.relays, backup_directories):
        run_command("tangle", "relay", "backup", "--data-dir", backup_directory, "--output-dir", relay.data_directory)
        relay.start()
    run_command("tangle", *check_arguments)
    if "--control" not in sys.argv:
        author.start()
    message = run_command("tangle", "sync", "--data-dir", author.data_directory).strip()
    author.kill()

    time.sleep(2)
    reports = json.loads(run_command("tangle", *check_arguments))["relays"]
    stored_megabytes = [report["status"]["disk_bytes"] // 1_000_000 for report in reports]
    reader = network.create_person("Reader")
    reader.follow_feed(feed)
    wait_until(lambda: reader.get_feed(feed).get("is_current"), "the reader is current")
    arguments = ["download", post_id, "1", "--output", "-", "--data-dir", reader.data_directory]
    try:
        downloaded = subprocess.run([find_binary("tangle"), *arguments], capture_output=True, timeout=15).stdout
    except subprocess.TimeoutExpired:
        downloaded = b""
    require(
        downloaded == content,
        f"sync printed {message!r}, but the file does not download; the relays store {stored_megabytes} of 60 MB",
    )
