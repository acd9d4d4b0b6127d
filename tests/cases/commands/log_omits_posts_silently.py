"""`tangle log` omits posts without a note when the newest posts have more than 8 MiB of text.

Steps: publish 900 posts of 20 kB, and run `tangle log Garden`.
Expected: the newest 1,000 posts, here all 900 (docs/guide/cli.md Posts), or else a note on stderr that counts the
omitted ones. With the bug: 512 posts, an empty stderr and exit code 0. All 900 are marked as read.
--control publishes posts of 200 bytes.
"""

import os
import sys

from command_line import run_cli
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv
POST_COUNT = 900
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        device = network.create_person("Wu")
        feed = device.create_feed("Garden")
        text = "x" * (200 if IS_CONTROL else 20_000)
        device.call("POST", f"/feeds/{feed}/posts/batch", {"posts": [{"text": text}] * POST_COUNT})
        wait_until(lambda: device.get_feed(feed)["is_current"], "the feed is current")
        result = run_cli(device.data_directory, "log", "Garden")
        require(result.returncode == 0, result.stderr)
        printed_count = sum(not line.startswith(" ") for line in result.stdout.splitlines())
        require(
            printed_count == POST_COUNT or f"{POST_COUNT - printed_count} earlier post" in result.stderr,
            f"log printed {printed_count} of {POST_COUNT} posts, with stderr {result.stderr!r}",
        )


if __name__ == "__main__":
    main()
