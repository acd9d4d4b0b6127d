"""A follow loses to a concurrent unfollow if the following device has not received that unfollow.

Steps: phone and laptop follow Garden. The laptop runs `feed unfollow Garden`. The phone, offline, then runs
`feed follow ID`, which prints "Following Garden." Both sync.
Expected: both follow Garden, because "a follow beats a concurrent unfollow".
With the bug: neither follows it. The follow wrote no entry to the feed list.
--control lets the phone unfollow first, so that its follow writes an entry.
"""

import os
import sys

from command_line import create_identity, link_device, list_feed_names, run_json
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        phone, _ = create_identity(network, "Wu")
        feed, laptop = run_json(phone, "feed", "create", "Garden")["id"], network.directory / "laptop"
        link_device(phone, laptop)
        run_json(laptop, "feed", "unfollow", "Garden")
        if IS_CONTROL:
            run_json(phone, "--offline", "feed", "unfollow", feed)
        require(run_json(phone, "--offline", "feed", "follow", feed)["is_followed"], "the follow was not confirmed")
        for data_directory in (phone, laptop):
            run_json(data_directory, "sync")
        names = [list_feed_names(data_directory) for data_directory in (phone, laptop)]
        require(names == [["Garden", "Wu"]] * 2, f"expected Garden on phone and laptop, got {names}")


if __name__ == "__main__":
    main()
