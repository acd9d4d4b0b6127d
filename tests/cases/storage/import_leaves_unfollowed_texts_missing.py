"""An import into a feed that was unfollowed reports success, and leaves the texts that the file has `missing`.

Steps: Zhao unfollows Garden, which evicts its texts. Offline, Zhao imports Wu's export of Garden, and reads the
feed.
Expected: the import follows the feed, and every post has its text, since the file has them all.
With the bug: "0 held, 0 refused", and all 300 posts are `missing`. A second import of the same file brings the
texts.
--control follows the feed before the import.
"""

import os
import sys
import time

from devices import wait_until_saved
from harness import Device, Network, require, run_command, wait_for_convergence

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def count_missing_posts(device: Device, feed: str) -> int:
    posts = device.call("GET", f"/feeds/{feed}/posts?limit=1000")["posts"]
    return sum(post["state"] == "missing" for post in posts)


def main() -> None:
    with Network(3) as network:
        author, reader = network.create_person("Wu"), network.create_person("Zhao")
        feed = author.create_feed("Garden")
        author.add_members(feed, [reader])
        author.publish_backlog(feed, 300)
        wait_for_convergence(feed, [author, reader])
        wait_until_saved(author, reader)
        export_file = network.directory / "garden.tangle"
        run_command("tangle", "export", export_file, "--feed", feed, "--data-dir", author.data_directory)
        reader.call("DELETE", f"/feeds/{feed}/subscription")
        time.sleep(4)
        reader.set_online(False)
        if IS_CONTROL:
            reader.follow_feed(feed)
            time.sleep(2)
        output = run_command("tangle", "import", export_file, "--data-dir", reader.data_directory).strip()
        time.sleep(3)
        missing_count = count_missing_posts(reader, feed)
        require(missing_count == 0, f"{missing_count} of 300 posts are missing after {output!r}")


if __name__ == "__main__":
    main()
