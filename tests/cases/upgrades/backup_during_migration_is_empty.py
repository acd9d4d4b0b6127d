# Requires: TANGLE_OLD_BINARY
"""A live `relay backup` that overlaps the relay's upgrade deletes its own copy, and calls the healthy store damaged.

Steps: a 0.1.1 relay (TANGLE_OLD_BINARY) stores 20,000 posts. The new `relay backup` starts, and is paused while it
copies, to stand for a long backup. The relay restarts with the new release and migrates. The backup resumes.
Expected: a backup with all posts.
With the bug: exit 1 with "the store is damaged", and a copy with 0 posts. `relay check` passes on the relay's own
directory.
--control restarts the relay with 0.1.1.
"""

import json
import os
import signal
import subprocess
import sys

import harness
from harness import Network, require, wait_until

POST_COUNT = 20_000

new_binary = harness.find_binary("tangle")
harness.find_binary = lambda name: os.environ["TANGLE_OLD_BINARY"]


def count_verified_posts(data_directory):
    command = [new_binary, "relay", "check", "--data-dir", data_directory, "--json"]
    return json.loads(subprocess.run(command, capture_output=True, text=True).stdout or "{}").get("post_count", 0)


with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    for _ in range(POST_COUNT // 1000):
        author.call("POST", f"/feeds/{feed}/posts/batch", {"posts": [{"text": "x" * 3000}] * 1000})
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "all posts are saved", 60)
    harness.run_command("tangle", "network", "status", "--network-dir", network.directory / "config", "--wait", "30s")
    for node in [author, *network.relays[1:]]:
        node.kill()

    relay, backup_directory = network.relays[0], network.directory / "backup"
    command = [new_binary, "relay", "backup", "--data-dir", relay.data_directory, "--output-dir", backup_directory]
    backup = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    try:
        wait_until(lambda: any(backup_directory.glob("*.log")), "the backup has begun to copy")
        backup.send_signal(signal.SIGSTOP)
        relay.process.terminate()
        relay.process.wait()
        if "--control" not in sys.argv:
            harness.find_binary = lambda name: new_binary
        relay.start()
        backup.send_signal(signal.SIGCONT)
        message = backup.communicate(timeout=60)[1].strip().rpartition("\n")[2]
    finally:
        backup.kill()
    relay.kill()
    require(count_verified_posts(relay.data_directory) >= POST_COUNT, "the relay's own directory lacks posts")
    post_count = count_verified_posts(backup_directory)
    require(
        backup.returncode == 0 and post_count >= POST_COUNT,
        f"the backup exited {backup.returncode} with {post_count} of {POST_COUNT} posts: {message}",
    )
