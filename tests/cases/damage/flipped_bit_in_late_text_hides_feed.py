"""One flipped bit in the text of a post is not corrected if the device joined the feed late, and hides all later
posts.

Steps: 2,000 posts of 200 bytes are saved. A member then follows the feed, which it downloads headers first. Stop
it, flip one bit in the text of the 11th post in its log, start it offline, and run the doctor.
Expected: "One damaged byte is corrected": all 2,011 posts with their texts.
With the bug: 10 posts are shown, and the others are held until a peer supplies that post again.
--control follows the feed before the posts are written, and flips the same bit.
"""

import os
import sys
import time

from harness import Network, require, wait_for_convergence, wait_until


def main() -> None:
    with Network(3) as network:
        author, reader = network.create_person("Author"), network.create_person("Reader")
        feed = author.create_feed("Garden", is_public=True)
        if "--control" in sys.argv:
            reader.follow_feed(feed)
            wait_for_convergence(feed, [author, reader])
        author.publish_backlog(feed, 10)
        marker = os.urandom(100).hex()
        author.publish_post(feed, marker)
        author.publish_backlog(feed, 2000)
        wait_until(lambda: author.get_status()["unsaved_count"] == 0, "all posts are saved")
        reader.follow_feed(feed)
        wait_for_convergence(feed, [author, reader])
        wait_until(lambda: reader.get_feed(feed)["is_current"], "the reader has all texts")
        expected = reader.read_timeline(feed)
        reader.process.terminate()
        reader.process.wait()

        paths = [path for path in (reader.data_directory / "store").iterdir() if marker.encode() in path.read_bytes()]
        require(len(paths) == 1, f"{len(paths)} files have the marker, not 1")
        contents = bytearray(paths[0].read_bytes())
        contents[contents.find(marker.encode())] ^= 1
        paths[0].write_bytes(contents)

        reader.arguments.append("--offline")
        reader.start()
        reader.call("GET", "/doctor")
        time.sleep(3)
        state = reader.get_feed(feed)
        print(
            f"expected {len(expected)} posts; got",
            {name: state[name] for name in ("post_count", "held_count", "missing_count")},
        )
        sys.exit(reader.read_timeline(feed) != expected)


if __name__ == "__main__":
    main()
