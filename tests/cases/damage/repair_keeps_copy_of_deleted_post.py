# Variants: --discard
"""A draft that `doctor --repair` has sent again keeps its text and edit on the disk after its deletion.

Steps: offline, publish a post, then one with a file, and edit the latter. Damage destroys both copies of the first.
Run `doctor --repair --resend all`, delete the new post, and restart the daemon.
Expected: its text and its edit leave the deleting device's disk at once.
With the bug: both stay, as parts of the discarded originals.
--discard discards the draft instead.
--control leaves out the damage.
"""

import contextlib
import os
import sys
import time

from bad_sector import find_sector, zero_sector
from harness import Network, require, run_command, wait_until
from repair import destroy_copies, run_repair

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")


def list_files_with_text(device, text):
    names = []
    for path in device.data_directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and text.encode() in path.read_bytes():
                names.append(path.name)
    return names


with Network(3) as network:
    phone = network.create_person("Owner")
    feed = phone.create_feed("Garden", is_public=True)
    phone.publish_post(feed, "saved post", wait_saved=True)
    phone.set_online(False)
    lost_text, text, edited_text = os.urandom(1000).hex(), os.urandom(30).hex(), os.urandom(30).hex()
    phone.publish_post(feed, lost_text)
    file_path = network.directory / "file.bin"
    file_path.write_bytes(os.urandom(5000))
    run_command("tangle", "post", feed, text, "--attach", file_path, "--data-dir", phone.data_directory)
    phone.call("PATCH", f"/posts/{phone.read_post_ids(feed)[-1]}", {"text": edited_text})
    phone.process.terminate()
    phone.process.wait()
    destroy_copies(phone.data_directory)
    if "--control" not in sys.argv:
        zero_sector(*find_sector(phone.data_directory, lost_text))

    phone.start()
    phone.set_online(True)
    run_repair(phone.data_directory, "--discard" if "--discard" in sys.argv else "--resend", "all")
    wait_until(lambda: phone.get_status()["unsaved_count"] == 0, "setup: the posts are saved")
    if "--discard" not in sys.argv:
        post = phone.read_timeline(feed)[-1]
        require(post["text"] == edited_text, "setup: the edited post is not the last one")
        phone.call("DELETE", f"/posts/{post['id']}")
    time.sleep(70 if "--long" in sys.argv else 5)
    phone.process.terminate()
    phone.process.wait()
    phone.start()
    time.sleep(5)
    text_files, edit_files = list_files_with_text(phone, text), list_files_with_text(phone, edited_text)
    require(not text_files and not edit_files, f"the deleted post is still on the disk: {text_files=}, {edit_files=}")
