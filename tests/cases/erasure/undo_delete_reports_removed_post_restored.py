"""`tangle delete POST --undo` prints "Restored" for a post that stays erased.

Steps: an admin removes Zhao's post. Zhao, who sees that it is gone, runs `tangle delete POST --undo`.
Expected: an error or a note that only an admin can restore it.
With the bug: exit code 0 and "Restored ...: saved". Nothing was signed, and the post is still `removed`.
--control has Zhao delete the post instead.
"""

import os
import sys

from command_line import run_cli
from harness import Network, require, wait_for_convergence

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        admin, author = network.create_person("Wu"), network.create_person("Zhao")
        feed = admin.create_feed("Garden")
        admin.add_members(feed, [author])
        post = author.publish_post(feed, "Tomatoes are in", wait_saved=True)
        wait_for_convergence(feed, [admin, author])
        if IS_CONTROL:
            author.call("DELETE", f"/posts/{post}")
        else:
            admin.call("POST", f"/posts/{post}/removals")
        wait_for_convergence(feed, [admin, author])
        result = run_cli(author.data_directory, "delete", post, "--undo")
        state = author.call("GET", f"/feeds/{feed}/posts")["posts"][0]["state"]
        is_reported = result.returncode == 0 and "remov" not in (result.stdout + result.stderr)
        require(state == "original" or not is_reported, f"{result.stdout.strip()!r}, but the post is {state}")


if __name__ == "__main__":
    main()
