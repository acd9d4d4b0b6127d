# Variants: --admin
"""A cascade removes the honest members whom the thief demoted, and `feed restore` then cannot give their roles back.

Steps: the owner adds a writer and an admin. A stolen device demotes both to readers. The owner runs `device revoke --cascade`.
With --admin, a dishonest admin demotes the writer, and the owner runs `feed revoke --cascade`.
Expected: they stay members, since the subject did not add them, and `feed restore` offers their earlier roles.
With the bug: the command lists them as "added" and removes them. `feed restore --list` says that no role has lapsed.
--control revokes without --cascade.
"""

import sys

from harness import Network, require, run_command, wait_for_convergence

with Network(3) as network:
    owner, writer, admin = (network.create_person(name) for name in ("Wu", "Carol", "Alice"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [writer])
    owner.add_members(feed, [admin], "admin")
    if "--admin" in sys.argv:
        subject, demoted_members, command = admin, [writer], ["feed", "revoke", feed, admin.identity]
    else:
        subject, demoted_members = network.link_device(owner), [writer, admin]
        command = ["device", "revoke", subject.key]
    wait_for_convergence(feed, [owner, subject], 30)
    subject.grant_role(feed, demoted_members, "reader")
    subject.publish_post(feed, "after the demotion", wait_saved=True)
    wait_for_convergence(feed, [owner, subject], 30)
    command += [] if "--control" in sys.argv else ["--cascade"]
    print(run_command("tangle", *command, "--data-dir", owner.data_directory))
    print(run_command("tangle", "feed", "restore", feed, "--list", "--data-dir", owner.data_directory))
    identities = {entry["identity"] for entry in owner.call("GET", f"/feeds/{feed}/members")["members"]}
    removed_count = sum(member.identity not in identities for member in demoted_members)
    lapsed_members = owner.call("GET", f"/feeds/{feed}/lapsed-members")["members"]
    require(
        removed_count == 0 and len(lapsed_members) == len(demoted_members),
        f"{removed_count} of {len(demoted_members)} members whom the owner had added were removed; "
        f"feed restore offers {len(lapsed_members)}",
    )
