"""A reinstatement that cannot reach the retained copies can be repeated, and then restores the posts.

Steps: the owner purges a member, goes offline, and undoes the purge. Back online, the owner repeats that.
Expected: the post is restored. With the bug, the first call only grants the role, and the second fails with
member_not_removed, so the post is erased when its retention ends. --control stays online.
"""

import contextlib
import sys

from harness import ApiError, Network, wait_for_convergence, wait_until


def main() -> None:
    with Network(3) as network:
        owner, member = network.create_person("Owner"), network.create_person("Member")
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [member])
        post = member.publish_post(feed, "Hello", wait_saved=True)
        wait_for_convergence(feed, [owner, member])
        owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [member.identity], "remove_posts": True})
        wait_until(lambda: owner.get_status()["unsaved_count"] == 0, "setup: the purge is saved")
        for is_online in ("--control" in sys.argv, True):
            owner.set_online(is_online)
            if is_online:
                wait_until(lambda: owner.get_status()["is_current"], "setup: the owner is current")
            with contextlib.suppress(ApiError):
                print(owner.call("POST", f"/feeds/{feed}/reinstatements", {"identity": member.identity}))
        wait_until(lambda: owner.call("GET", f"/posts/{post}")["state"] == "original", "the post is restored")


if __name__ == "__main__":
    main()
