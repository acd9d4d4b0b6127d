"""`relay backup` and `relay check` exit 0 for a store whose attachments and edits are destroyed.

Steps: three relays. An author saves a 1 MB attachment and an edit in a public feed, and stops. Stop one relay, and
overwrite 4 KiB of the attachment and 16 bytes of the edit's text in its log. Run `relay check` on the directory,
then `relay backup`, then `relay check` on the backup. Restore that backup to all three relays, and read as a new
device.
Expected: the commands exit 1: the check "verifies every checksum", and the backup "fails if the store is damaged".
With the bug: all three exit 0 with no problems. After the restore the edit is `missing` and the file does not
download.
--control damages nothing, and requires that the commands exit 0 and that the restored data is whole.
"""

import json
import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

IS_CONTROL = "--control" in sys.argv
ATTACHMENT_OFFSET = 122 * 4096


def damage_parts(data_directory, edit_prefix):
    """Zeroes 4 KiB in the middle of the attachment's ciphertext, which fills the log, and 16 bytes of the edit."""
    path = max([*data_directory.glob("*.log"), *data_directory.glob("*.pack")], key=lambda found: found.stat().st_size)
    edit_offset = path.read_bytes().find(edit_prefix)
    require(edit_offset >= 0, f"{path.name} does not contain the edit's text")
    with open(path, "r+b") as log_file:
        for offset, byte_count in ((ATTACHMENT_OFFSET, 4096), (edit_offset, 16)):
            log_file.seek(offset)
            log_file.write(bytes(byte_count))


def run_relay_command(*arguments):
    return subprocess.run([find_binary("tangle"), "relay", *arguments], capture_output=True).returncode


with Network(3) as network:
    check_arguments = ["network", "status", "--network-dir", network.directory / "config", "--wait", "30s"]
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    content, edited_text, path = os.urandom(1_000_000), os.urandom(100).hex(), network.directory / "file.bin"
    path.write_bytes(content)
    arguments = ["post", feed, "file", "--attach", path, "--wait", "--data-dir", author.data_directory, "--json"]
    file_post_id = json.loads(run_command("tangle", *arguments))["id"]
    edited_post_id = author.publish_post(feed, "first version", wait_saved=True)
    author.call("PATCH", f"/posts/{edited_post_id}", {"text": edited_text})
    author.publish_post(feed, "last post", wait_saved=True)
    time.sleep(2)
    author.kill()
    run_command("tangle", *check_arguments)
    data_directory, backup_directory = network.relays[0].data_directory, network.directory / "backup"
    network.relays[0].process.terminate()
    network.relays[0].process.wait()
    if not IS_CONTROL:
        damage_parts(data_directory, edited_text[:32].encode())

    exit_codes = [
        run_relay_command("check", "--data-dir", data_directory),
        run_relay_command("backup", "--data-dir", data_directory, "--output-dir", backup_directory),
        run_relay_command("check", "--data-dir", backup_directory),
    ]
    if not IS_CONTROL and all(exit_codes):
        sys.exit(0)
    require((exit_codes == [0, 0, 0]) >= IS_CONTROL, f"the exit codes for an intact store are {exit_codes}")

    for relay in network.relays:
        relay.wipe()
    for relay in network.relays:
        run_relay_command("backup", "--data-dir", backup_directory, "--output-dir", relay.data_directory)
        relay.start()
    run_command("tangle", *check_arguments)
    reader = network.create_person("Reader")
    reader.follow_feed(feed)
    wait_until(
        lambda: reader.get_feed(feed).get("is_current") and reader.get_feed(feed)["post_count"] == 3, "is_current"
    )
    edited_post = reader.call("GET", f"/posts/{edited_post_id}")
    command = [
        find_binary("tangle"),
        "download",
        file_post_id,
        "1",
        "--output",
        "-",
        "--data-dir",
        reader.data_directory,
    ]
    try:
        is_file_intact = subprocess.run(command, capture_output=True, timeout=10).stdout == content
    except subprocess.TimeoutExpired:
        is_file_intact = False
    require(
        IS_CONTROL and is_file_intact and edited_post["text"] == edited_text,
        f"check, backup and check of the backup exited {exit_codes}, expected 1 each; after the restore, "
        f"is_file_intact is {is_file_intact} and the edited post has state {edited_post['state']}",
    )
