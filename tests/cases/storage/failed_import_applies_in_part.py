"""An import that fails at the limit of 8,000 followed feeds is applied in part.

Steps: a device follows 7,998 feeds, and imports an export of 6 feeds.
Expected: it fails and changes nothing, or it reports what it has imported.
With the bug: exit code 1 with "the limit is 8000 followed feeds". The posts of all 6 feeds are stored and have
events, and 2 feeds, chosen by their IDs, are followed on all of the person's devices.
--control follows 7,990 feeds.
"""

import os
import sys
import threading

from command_line import run_cli
from harness import Network, require, run_command

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        author, reader = network.start_device("--name", "Wu"), network.start_device("--name", "Zhao")
        feeds = [author.create_feed(f"Garden {index}", is_public=True) for index in range(5)]
        for feed in feeds:
            author.publish_post(feed, "Tomatoes are in")
        export_file = network.directory / "all.tangle"
        run_command("tangle", "export", export_file, "--data-dir", author.data_directory)
        feed_count = 7990 if IS_CONTROL else 7998

        def create_feeds(first_index: int) -> None:
            for index in range(first_index, feed_count - 1, 16):
                reader.create_feed(f"Feed {index}", is_public=True)

        threads = [threading.Thread(target=create_feeds, args=(index,)) for index in range(16)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        require(reader.get_status()["feed_count"] == feed_count, f"the device does not follow {feed_count} feeds")
        result = run_cli(reader.data_directory, "import", export_file)
        added_count = reader.get_status()["feed_count"] - feed_count
        expected_count = 0 if result.returncode else 6
        require(added_count == expected_count, f"import exited {result.returncode}, and followed {added_count} feeds")


if __name__ == "__main__":
    main()
