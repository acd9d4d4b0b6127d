"""One flipped bit in an unsaved edit blanks a saved post for all members, and leaves the device unsaved for good.

Steps: save a post. Edit it offline. Stop the daemon, flip one bit of the edit's text in its log, and start it
online. Run the doctor and the repair. Edit the post again, and restart.
Expected: the byte is corrected and the edit is saved; at the least, the repair ends the unsaved state.
With the bug: all members show the post as `missing`. The repair does nothing. `unsaved_count` stays 1, also after
the second edit and a restart, and `delivery_problem` blames the relays.
--control flips the bit in the text of a new post that is written offline instead of the edit.
"""

import os
import sys
import time

from harness import Network, require


def main() -> None:
    with Network(3) as network:
        author, reader = network.create_person("Author"), network.create_person("Reader")
        feed = author.create_feed("Garden", is_public=True)
        author.add_members(feed, [reader])
        post = author.publish_post(feed, "original", wait_saved=True)
        author.set_online(False)
        marker = os.urandom(32).hex()
        if "--control" in sys.argv:
            author.publish_post(feed, marker)
        else:
            author.call("PATCH", f"/posts/{post}", {"text": marker})
        author.process.terminate()
        author.process.wait()

        paths = [path for path in (author.data_directory / "store").glob("0*") if marker.encode() in path.read_bytes()]
        require(len(paths) == 1, f"{len(paths)} files have the marker, not 1")
        contents = bytearray(paths[0].read_bytes())
        contents[contents.find(marker.encode())] ^= 1
        paths[0].write_bytes(contents)

        author.start()
        author.call("GET", "/doctor")
        time.sleep(10)
        print("repair:", author.call("POST", "/repairs"))
        time.sleep(2)
        has_text = marker in [other["text"] for other in reader.read_timeline(feed)]
        print(
            f"the reader has the text: {has_text}; the post's state there: {reader.call('GET', f'/posts/{post}')['state']}"
        )
        author.call("PATCH", f"/posts/{post}", {"text": "second edit"})
        author.kill()
        author.start()
        time.sleep(12)
        status = author.get_status()
        print(f"unsaved_count: {status['unsaved_count']}; delivery_problem: {status['delivery_problem']}")
        sys.exit(status["unsaved_count"] > 0 or not has_text)


if __name__ == "__main__":
    main()
