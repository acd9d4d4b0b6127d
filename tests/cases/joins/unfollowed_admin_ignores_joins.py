"""A request to join gets no answer while the admin's daemon runs, if the admin has unfollowed the feed.

Steps: the owner creates an invite, and runs `feed unfollow`, which keeps the role. The owner's daemon stays online.
A newcomer uses the invite.
Expected: a role or a reason within 10 s, because an admin's device runs.
With the bug: the request stays pending, with "You become a member when an admin's device is next online".
--control leaves out the unfollow.
"""

import os
import sys

from harness import Network, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        owner, newcomer = network.create_person("Wu"), network.create_person("Zhao")
        feed = owner.create_feed("Garden")
        post = owner.publish_post(feed, "Welcome")
        ticket = owner.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
        if not IS_CONTROL:
            owner.call("DELETE", f"/feeds/{feed}/subscription")
        wait_until(lambda: owner.get_status()["unsaved_count"] == 0, "the owner's posts are saved")
        newcomer.call("POST", "/joins", {"ticket": ticket})
        wait_until(
            lambda: newcomer.call("GET", "/joins")["joins"][0]["state"] != "pending", "the join has an outcome", 15
        )
        wait_until(lambda: newcomer.call("GET", f"/posts/{post}")["text"] == "Welcome", "the newcomer reads the post")


if __name__ == "__main__":
    main()
