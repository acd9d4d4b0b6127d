# Requires: root
"""After a join by invite, a feed is current throughout its first download, and `sync` passes without its texts.

Steps: Garden has 3,000 saved posts of 4,000 bytes. Wu's daemon is behind a link of 40 ms and 50 Mbit/s. Wu runs
`tangle feed join`, then `tangle sync`, and goes offline.
Expected: Wu reads all texts, since `sync` has reported the feed as current.
With the bug: `sync` exits 0 at once, and most posts are `missing`.
--control grants the role first, so that Wu follows the feed as a member.
"""

import os
import sys

from harness import Network, require, run_command, wait_until
from link import RELAY_HOST, Link

POST_COUNT = 3000
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    link = Link()
    with Network(3, RELAY_HOST) as network:
        owner = network.create_person("Zhao")
        feed = owner.create_feed("Garden")
        for _ in range(POST_COUNT // 1000):
            posts = [{"text": os.urandom(2000).hex()} for _ in range(1000)]
            owner.call("POST", f"/feeds/{feed}/posts/batch?wait=saved", {"posts": posts})
        ticket = owner.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
        with link.enter_device_namespace():
            member = network.create_person("Wu")
            contact = member.get_status()["contact"]
        if "--control" in sys.argv:
            owner.call("POST", f"/feeds/{feed}/grants", {"identities": [contact], "role": "writer"})
        wait_until(lambda: owner.get_status()["unsaved_count"] == 0, "the owner's posts are saved")
        link.set_profile("good")
        with link.enter_device_namespace():
            if "--control" in sys.argv:
                member.follow_feed(feed)
            else:
                run_command("tangle", "feed", "join", ticket, "--data-dir", member.data_directory)
            wait_until(lambda: member.get_feed(feed)["role"] == "writer", "Wu has the role writer", 30)
            print(run_command("tangle", "sync", "--data-dir", member.data_directory).strip())
            member.set_online(False)
            missing_count = POST_COUNT - sum(bool(post["text"]) for post in member.read_timeline(feed))
        require(
            missing_count == 0,
            f"`sync` reported the feed as current, but {missing_count} of {POST_COUNT} texts are missing",
        )


if __name__ == "__main__":
    main()
