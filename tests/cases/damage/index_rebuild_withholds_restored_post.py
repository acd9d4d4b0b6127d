# Variants: --device
"""A rebuild of the log's index makes a deleted and restored post `missing` again.

Steps: save a post, delete it, and undo the deletion. It is `original` and saved. Stop the three relays, delete
their derived index files, as docs/development/storage.md allows, and start them. The author stays off. A new follower
reads the feed. With --device, instead delete the index files of a killed member's device, and start it offline.
Expected: the text, since the indexes are derived from the log.
With the bug: `state: "missing"`, on the new follower with `is_current: true`.
--control does not delete and restore the post.
"""

import sys
import time

from harness import Network, Node, wait_for_convergence, wait_until


def delete_index(node: Node) -> None:
    for path in [*node.data_directory.rglob("*.index"), *node.data_directory.rglob("index.manifest")]:
        path.unlink()


def main() -> None:
    with Network(3) as network:
        author, reader = network.create_person("Author"), network.create_person("Reader")
        feed = author.create_feed("Garden", is_public=True)
        author.add_members(feed, [reader])
        post = author.publish_post(feed, "Tomatoes are in. " * 10, wait_saved=True)
        wait_for_convergence(feed, [author, reader])
        if "--control" not in sys.argv:
            author.call("DELETE", f"/posts/{post}")
            wait_until(
                lambda: reader.call("GET", f"/posts/{post}")["state"] == "deleted", "the reader shows the deletion"
            )
            wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the deletion is saved")
            author.call("POST", f"/posts/{post}/restorations")
        wait_until(lambda: reader.call("GET", f"/posts/{post}")["state"] == "original", "the reader shows the text")
        wait_until(lambda: author.call("GET", f"/posts/{post}")["is_saved"], "the post is saved")
        time.sleep(3)
        author.kill()
        reader.kill()

        if "--device" in sys.argv:
            delete_index(reader)
            reader.arguments.append("--offline")
            reader.start()
        else:
            for relay in network.relays:
                relay.process.terminate()
                relay.process.wait()
            for relay in network.relays:
                delete_index(relay)
                relay.start()
            reader = network.create_person("Follower")
            reader.follow_feed(feed)
        time.sleep(15)
        state = reader.call("GET", f"/posts/{post}")["state"]
        print(f"state: {state}; is_current: {reader.get_feed(feed)['is_current']}")
        sys.exit(state != "original")


if __name__ == "__main__":
    main()
