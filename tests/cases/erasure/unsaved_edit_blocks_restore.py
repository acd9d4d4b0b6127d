"""`delete --undo` cannot restore a saved post, or its file, if an unsaved edit preceded the deletion.

Steps: three relays, no fault. An author saves a post with a file, goes offline, edits it, deletes it and
reconnects. Seconds into the retention period, the author restores the post.
Expected: the post returns with its file, and with the edited or the saved text. All three homes retain the saved
post.
With the bug: the post stays `missing`, and its file cannot be downloaded.
--control: the edit is saved before the device goes offline.
"""

import json
import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    author = network.create_person("Author")
    feed, content, path = author.create_feed("Garden"), os.urandom(300_000), network.directory / "file.bin"
    path.write_bytes(content)
    options = ["--data-dir", author.data_directory]
    post_id = json.loads(run_command("tangle", "post", feed, "saved", "--attach", path, "--wait", *options, "--json"))[
        "id"
    ]
    author.set_online("--control" in sys.argv)
    author.call("PATCH", f"/posts/{post_id}", {"text": "edited text"})
    if "--control" in sys.argv:
        wait_until(lambda: not author.get_status()["unsaved_count"], "the edit is saved")
    author.set_online(False)
    author.call("DELETE", f"/posts/{post_id}")
    author.set_online(True)
    wait_until(lambda: not author.get_status()["unsaved_count"], "the deletion is saved")
    run_command("tangle", "delete", post_id, "--undo", *options)
    deadline = time.monotonic() + 10
    while not (post := author.call("GET", f"/posts/{post_id}"))["text"] and time.monotonic() < deadline:
        time.sleep(0.1)
    command = [find_binary("tangle"), "download", post_id, "1", "--output", "-", *options]
    has_file = subprocess.run(command, capture_output=True, timeout=20).stdout == content
    require(
        post["text"] in ("saved", "edited text") and has_file,
        f"10 s after delete --undo: state {post['state']}, is_saved {post['is_saved']}, file downloaded: {has_file}",
    )
