"""`tangle post --wait` never ends while the post cannot be saved, if other people keep posting in any followed feed.

Steps: two of three relays are down, so nothing can be saved. Zhao posts in Garden every 5 s. Wu runs
`post --wait` in her personal feed.
Expected: exit code 1 after 15 s without progress on that post.
With the bug: it still runs after 60 s, because each received post counts as progress.
--control leaves out Zhao's posts, and the command fails after about 18 s.
"""

import contextlib
import os
import subprocess
import sys

from command_line import create_command
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        author, neighbor = network.create_person("Wu"), network.create_person("Zhao")
        feed = author.create_feed("Garden")
        author.add_members(feed, [neighbor])
        for relay in network.relays[1:]:
            relay.kill()
        command = create_command(author.data_directory, "post", "Wu", "Water is off tomorrow", "--wait")
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            for _ in range(12):
                if not IS_CONTROL:
                    neighbor.publish_post(feed, "unrelated")
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(5)
                    break
            exit_code = process.poll()
            process.kill()
        require(exit_code == 1, f"expected exit code 1 within 60 s, got {exit_code}")


if __name__ == "__main__":
    main()
