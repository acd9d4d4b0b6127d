"""Unfollowing does not free the texts and file names of posts that have an attachment.

Steps: Zhao follows a public feed with 20 posts of 60 kB, each with a small file, and unfollows it.
Expected: the texts leave Zhao's disk: unfollowing frees "the feed's texts and files" (docs/guide/attachments.md).
With the bug: all 20 texts and file names are still in the store after 10 s.
--control posts the texts without files.
"""

import os
import sys

from command_line import run_cli
from harness import Device, Network, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def count_stored_texts(device: Device, markers: list[str]) -> int:
    contents = []
    for path in (device.data_directory / "store").rglob("*"):
        try:
            contents.append(path.read_bytes())
        except OSError:
            continue
    return sum(any(marker.encode() in content for content in contents) for marker in markers)


def main() -> None:
    with Network(3) as network:
        author, reader = network.create_person("Wu"), network.create_person("Zhao")
        feed = author.create_feed("Garden", is_public=True)
        attachment, markers = network.directory / "seeds.txt", [os.urandom(16).hex() for _ in range(20)]
        attachment.write_text("beans")
        for marker in markers:
            options = [] if IS_CONTROL else ["--attach", attachment]
            run_cli(author.data_directory, "post", feed, "-", *options, stdin=marker + os.urandom(30_000).hex())
        reader.follow_feed(feed)
        wait_until(lambda: count_stored_texts(reader, markers) == 20, "the reader stores the 20 texts")
        reader.call("DELETE", f"/feeds/{feed}/subscription")
        wait_until(lambda: count_stored_texts(reader, markers) == 0, "the texts of the unfollowed feed leave the disk")


if __name__ == "__main__":
    main()
