"""A relay drops a damaged part of a retained copy without fetching it again, and the copy still counts.

Steps: three relays. An author saves a file of 14 MB, deletes the post, and stops. One sector of the file is destroyed
on one relay, whose scrub finds it. Ten seconds later `network status --wait` passes. The other two relays then
lose their disks, the author restores the post, and a new follower downloads the file.
Expected: the relay fetches the part again at once, or the check fails until it has. The file downloads.
With the bug: the relay lacks the part until the next offer, up to 10 minutes later. The file is lost.
--control does not delete the post.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from harness import Network, find_binary, require, run_command, wait_until

IS_CONTROL = "--control" in sys.argv
# The scrub reaches this offset seconds after the start, when the offers of the new connections are answered.
FILE_BYTES, DAMAGE_OFFSET = 14_000_000, 13_000_000
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")

with Network(3) as network:
    check_arguments = ["network", "status", "--network-dir", network.directory / "config", "--wait", "30s"]
    author = network.create_person("Wu")
    feed, file_path = author.create_feed("Garden", is_public=True), network.directory / "file.bin"
    file_path.write_bytes(os.urandom(FILE_BYTES))
    post_arguments = ["post", feed, "file", "--attach", file_path, "--wait", "--data-dir", author.data_directory]
    post_id = json.loads(run_command("tangle", *post_arguments, "--json"))["id"]
    time.sleep(1)
    run_command("tangle", *check_arguments)
    if not IS_CONTROL:
        author.call("DELETE", f"/posts/{post_id}")
        wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the deletion is saved")
    time.sleep(1)
    run_command("tangle", *check_arguments)
    author.kill()

    damaged_relay, *other_relays = network.relays
    damaged_relay.process.terminate()
    damaged_relay.process.wait()
    with max(damaged_relay.data_directory.iterdir(), key=lambda path: path.stat().st_size).open("r+b") as segment:
        segment.seek(DAMAGE_OFFSET)
        segment.write(os.urandom(512))
    damaged_relay.start()
    log_path = Path(f"{damaged_relay.data_directory}.log")
    wait_until(lambda: "a stored part is damaged" in log_path.read_text(), "the scrub finds the damage", 30)
    time.sleep(10)
    run_command("tangle", *check_arguments)

    for relay in other_relays:
        relay.wipe()
    for relay in other_relays:
        relay.start()
    run_command("tangle", *check_arguments)
    author.start()
    if not IS_CONTROL:
        author.call("POST", f"/posts/{post_id}/restorations")
    reader = network.create_person("Zhao")
    reader.follow_feed(feed)

    def has_text() -> bool:
        return reader.get_feed(feed)["post_count"] == 1 and reader.read_timeline(feed)[0]["text"] == "file"

    wait_until(has_text, "the reader has the post", 20)
    command = [find_binary("tangle"), "download", post_id, "1", "--output", "-", "--data-dir", reader.data_directory]
    try:
        content = subprocess.run(command, capture_output=True, timeout=15).stdout
    except subprocess.TimeoutExpired:
        content = None
    require(
        content == file_path.read_bytes(),
        "the restored file is lost, although network status --wait reported three copies",
    )
