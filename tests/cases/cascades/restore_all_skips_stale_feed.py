"""`feed restore --all` prints "No role has lapsed." and exits 0 in an unfollowed feed where a role has lapsed.

Steps: the owner removes an admin offline, which ends that admin's concurrent grant to Bo. The owner unfollows the feed
and pairs a new device. That device, online, runs `feed restore FEED --all`.
Expected: the command syncs the feed, and restores Bo.
With the bug: the command reads only the local copy, which is absent or stale, and restores nobody.
--control keeps the feed followed.
"""

import sys

from harness import Network, require, wait_until
from roles import remove_member, run_cli, wait_for_role, wait_for_upload

IS_CONTROL = "--control" in sys.argv


with Network(3) as network:
    owner, admin, member = (network.create_person(name) for name in ("Wu", "Amara", "Bo"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [admin], "admin")
    owner.set_online(False)
    admin.add_members(feed, [member])
    remove_member(owner, feed, admin)
    owner.set_online(True)
    wait_until(lambda: owner.call("GET", f"/feeds/{feed}/lapsed-members")["members"], "setup: the lapse", 30)
    if not IS_CONTROL:
        run_cli(owner, "feed", "unfollow", feed)
    wait_for_upload(owner)
    laptop = network.link_device(owner)
    run_cli(laptop, "sync")
    output = run_cli(laptop, "feed", "restore", feed, "--all")
    require("Restored" in output, f"`feed restore --all` printed {output!r}")
    wait_for_role(member, feed, member, "writer")
