"""An edit on a second device makes a post "saved" there, although no relay has its file.

Steps: Wu's phone is offline, and posts a file of 3 MB. A direct sync gives the laptop the post, without the file. The
laptop uploads the post, and corrects its text.
Expected: the post is not saved while only the phone has the file.
With the bug: the laptop has `is_saved: true` and `receipt_count: 2`, and `tangle log` prints `[saved]`.
--control lets the phone upload the file, after which the post must be saved.
"""

import json
import os
import sys

from harness import Network, require, run_command, wait_until

os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        phone = network.create_person("Wu")
        laptop = network.link_device(phone)
        feed = phone.create_feed("Garden")
        wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "the laptop follows Garden")
        phone.set_online(False)
        path = network.directory / "video.mp4"
        path.write_bytes(os.urandom(3_000_000))
        arguments = ["post", "Garden", "--attach", path, "Our gardn", "--data-dir", phone.data_directory, "--json"]
        post = json.loads(run_command("tangle", *arguments))["id"]
        laptop.sync_with(phone)
        laptop.call("PATCH", f"/posts/{post}", {"text": "Our garden"})
        if "--control" in sys.argv:
            phone.set_online(True)
            wait_until(lambda: phone.call("GET", f"/posts/{post}")["is_saved"], "the post is saved")
            return
        wait_until(lambda: laptop.get_status()["unsaved_count"] == 0, "the edit is saved")
        stored_bytes = [
            sum(file.stat().st_size for file in relay.data_directory.rglob("*") if file.is_file())
            for relay in network.relays
        ]
        require(max(stored_bytes) < 3_000_000, f"a relay may have the file: the relays store {stored_bytes} bytes")
        is_saved = laptop.call("GET", f"/posts/{post}").get("is_saved")
        require(not is_saved, "the laptop calls the post saved, but no relay has its file")


if __name__ == "__main__":
    main()
