# Variants: --relay
"""One flipped bit, which the store can correct, makes it delete most of a feed of more than 64 MiB.

Steps: save 1,300 posts of 60 kB (78 MB) in a feed. Stop a reader, flip one bit in the text of the feed's 11th post
in its log, start it offline and run the doctor. With --relay, flip the bit on one of two relays instead, after the
author's device and the other relay have lost their disks, and read the feed as a new follower.
Expected: "One damaged byte is corrected": all 1,311 posts are shown, as they are in a smaller feed.
With the bug: at most 10 posts are shown. The corrected post and about 200 intact ones are deleted from the disk,
and the rest are held.
--control uses 900 posts (54 MB), and flips the same bit.
"""

import os
import sys
import time
from pathlib import Path

from harness import Network, Node, require, wait_for_convergence, wait_until

TEXT_BYTES = 60_000


def stop_node(node: Node) -> None:
    node.process.terminate()
    node.process.wait()
    node.process = None


def flip_bit(directory: Path, marker: str) -> None:
    for path in [*directory.rglob("*.log"), *directory.rglob("*.pack")]:
        contents = path.read_bytes()
        if (offset := contents.find(marker.encode())) >= 0:
            with open(path, "r+b") as file:
                file.seek(offset)
                file.write(bytes([contents[offset] ^ 1]))
            return
    require(False, f"no log file in {directory} has the marker")


def main() -> None:
    large_post_count = 900 if "--control" in sys.argv else 1300
    with Network(2) as network:
        author, reader = network.create_person("Author"), network.create_person("Reader")
        feed = author.create_feed("Archive", is_public=True)
        reader.follow_feed(feed)
        for index in range(10):
            author.publish_post(feed, f"post {index}", wait_saved=True)
        marker = os.urandom(32).hex()
        author.publish_post(feed, marker, wait_saved=True)
        for _ in range(large_post_count // 100):
            author.call(
                "POST",
                f"/feeds/{feed}/posts/batch",
                {"posts": [{"text": os.urandom(TEXT_BYTES // 2).hex()} for _ in range(100)]},
            )
        wait_until(lambda: author.get_status()["unsaved_count"] == 0, "all posts are saved", 60)
        wait_for_convergence(feed, [author, reader], 60)
        wait_until(lambda: reader.get_feed(feed)["missing_count"] == 0, "the reader has all texts", 60)
        expected_count = reader.get_feed(feed)["post_count"]
        author.wipe()
        stop_node(reader)

        if "--relay" in sys.argv:
            stop_node(network.relays[0])
            network.relays[1].wipe()
            flip_bit(network.relays[0].data_directory, marker)
            for relay in network.relays:
                relay.start()
            reader = network.create_person("Follower")
            reader.follow_feed(feed)
        else:
            flip_bit(reader.data_directory, marker)
            reader.arguments.append("--offline")
            reader.start()
            reader.call("GET", "/doctor")
        time.sleep(15)
        state = reader.get_feed(feed)
        print(
            f"expected {expected_count} posts; got",
            {name: state.get(name) for name in ("post_count", "held_count", "is_current")},
        )
        sys.exit(state["post_count"] != expected_count)


if __name__ == "__main__":
    main()
