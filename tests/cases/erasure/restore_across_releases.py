# Requires: TANGLE_PREVIOUS_BINARY
"""Devices and relays of the previous release restore posts, show restored ones and erase them again beside this release.

Steps: an author and a reader of each release share a public feed. With 0, 1 and 3 of the 3 relays upgraded, each author
publishes a post with a file, edits it, deletes it and restores it.
Expected: the restore is saved, and both readers show the edit and download the file. After a second deletion, neither
reader's disk has the text.
"""

import json
import os
import subprocess

import harness
from harness import Network, require, run_command, wait_until
from restores import use_previous_release

os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")


def has_text(device, text):
    return any(text.encode() in path.read_bytes() for path in device.data_directory.rglob("*.log"))


def wait_until_saved(device):
    wait_until(lambda: device.get_status()["unsaved_count"] == 0, "the author's posts are saved", 20)


def check_restore(author):
    text, content, path = os.urandom(50).hex(), os.urandom(200_000), network.directory / "file.bin"
    path.write_bytes(content)
    arguments = ["--attach", path, "--wait", "--data-dir", author.data_directory, "--json"]
    post_id = json.loads(run_command("tangle", "post", feed, "first text", *arguments))["id"]
    route = f"/posts/{post_id}"
    author.call("PATCH", route, {"text": text})
    wait_until_saved(author)
    author.call("DELETE", route)
    wait_until_saved(author)
    author.call("POST", f"{route}/restorations")
    wait_until_saved(author)
    for reader in readers:
        wait_until(lambda: text in [post["text"] for post in reader.read_timeline(feed)], "the edit is shown")
        command = [harness.find_binary("tangle"), "download", post_id, "1", "--output", "-"]
        result = subprocess.run([*command, "--data-dir", reader.data_directory], capture_output=True, timeout=60)
        require(result.stdout == content, f"the download failed: {result.stderr.decode()}")
    author.call("DELETE", route)
    wait_until(lambda: not any(has_text(reader, text) for reader in readers), "the readers erase the text again", 60)


network = Network(3)
with use_previous_release():
    network.__enter__()
try:
    with use_previous_release():
        old_author, old_reader = network.create_person("Old author"), network.create_person("Old reader")
    new_author, new_reader = network.create_person("New author"), network.create_person("New reader")
    readers, feed = [old_reader, new_reader], new_author.create_feed("Garden", is_public=True)
    new_author.add_members(feed, [old_author, *readers])
    for upgraded_relays in ([], network.relays[:1], network.relays[1:]):
        for relay in upgraded_relays:
            relay.process.terminate()
            relay.process.wait()
            relay.start()
        for author in (old_author, new_author):
            check_restore(author)
finally:
    network.__exit__()
