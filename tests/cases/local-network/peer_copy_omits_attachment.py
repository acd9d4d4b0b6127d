"""A post is reported "on another device" although its file is only on the author's device.

Steps: without relays, Wu posts a file and syncs directly with Zhao. Wu's device is lost, and Zhao downloads the
file.
Expected: "on another device" only once that device has the whole post, as "saved" needs all of its files.
With the bug: `has_peer_copy` is true and `peer_copy_count` is 1, but Zhao has only the text, and the download
fails.
--control lets Zhao ask for the file, and syncs again.
"""

import json
import os
import sys
import time

from command_line import run_cli
from devices import wait_until_saved
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        author, reader = network.create_person("Wu"), network.create_person("Zhao")
        feed = author.create_feed("Garden")
        author.add_members(feed, [reader])
        wait_until_saved(author, reader)
        author.set_online(False)
        reader.set_online(False)
        attachment, copy = network.directory / "photo.jpg", network.directory / "copy.jpg"
        attachment.write_bytes(os.urandom(2_000_000))
        post = json.loads(run_cli(author.data_directory, "post", feed, "--attach", attachment, "--json").stdout)["id"]
        author.sync_with(reader)
        if IS_CONTROL:
            run_cli(reader.data_directory, "download", post, "--output", copy)
            author.sync_with(reader)
        time.sleep(2)
        has_peer_copy = author.call("GET", f"/posts/{post}").get("has_peer_copy")
        author.kill()
        download = run_cli(reader.data_directory, "download", post, "--output", copy, "--force")
        require(download.returncode == 0 or not has_peer_copy, "the post is on another device, which lacks its file")


if __name__ == "__main__":
    main()
