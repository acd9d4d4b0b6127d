"""`feed restore --all` prints "No role has lapsed." and exits 0 in an unfollowed feed where a role has lapsed.

Steps: the owner removes an admin offline, which ends that admin's concurrent grant to Bo. The owner unfollows the feed
and pairs a new device. That device, online, runs `feed restore FEED --all`.
Expected: the command fails because the feed is not followed, and restores Bo once it is.
With the bug: the command reads only the local copy, which is absent or stale, and restores nobody.
--control keeps the feed followed.
"""

import subprocess
import sys

from harness import Network, find_binary, require, wait_until
from roles import remove_member, run_cli, wait_for_upload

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
    if not IS_CONTROL:
        command = [find_binary("tangle"), "feed", "restore", feed, "--all", "--data-dir", laptop.data_directory]
        result = subprocess.run(command, input="", capture_output=True, text=True, timeout=60)
        require(result.returncode == 1 and "does not follow" in result.stderr, f"the unfollowed feed gave {result}")
        run_cli(laptop, "feed", "follow", feed)
        run_cli(laptop, "sync")
    output = run_cli(laptop, "feed", "restore", feed, "--all")
    require("Restored" in output, f"`feed restore --all` printed {output!r}")
