# Variants: --holder
"""A gap is never repaired for a member who uses the command line without a daemon, although a holder is online.

Steps: 3 relays. The owner removes someone. A writer posts offline, which announces an epoch, while an admin grants
a newcomer a role. The owner takes the post in a direct sync and uploads it. The writer and the admin stay offline.
The owner's daemon holds the epoch and is online. The newcomer runs `tangle sync` and `tangle log` once a second for
30 s.
With --holder, the newcomer runs a daemon, and the owner is the one who runs `tangle sync` without one.
Expected: the text is readable within seconds.
With the bug: `awaiting_key` in every run, while each `tangle sync` exits 0.
--control: both run a daemon.
"""

import os
import sys
import time

from harness import Network, run_command, wait_until

os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")

with Network(3) as network:
    names = ("Owner", "Admin", "Writer", "Removed", "Newcomer")
    owner, admin, writer, removed, newcomer = (network.create_person(name) for name in names)
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [writer, removed])
    owner.add_members(feed, [admin], "admin")
    owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
    time.sleep(1)
    writer.set_online(False)
    admin.grant_role(feed, [newcomer])
    wait_until(lambda: not admin.get_status()["unsaved_count"], "the grant is saved")
    admin.kill()
    writer.publish_post(feed, "hello")
    owner.set_online(False)
    owner.sync_with(writer)
    writer.kill()
    owner.set_online(True)
    time.sleep(1)

    if "--control" not in sys.argv:
        (owner if "--holder" in sys.argv else newcomer).kill()
    run_command("tangle", "feed", "follow", feed, "--data-dir", newcomer.data_directory)
    deadline, round_count = time.monotonic() + 30, 0
    while time.monotonic() < deadline:
        for device in (newcomer, owner):
            run_command("tangle", "sync", "--data-dir", device.data_directory)
        output = run_command("tangle", "log", feed, "--data-dir", newcomer.data_directory)
        round_count += 1
        if "hello" in output:
            print(f"the text is readable after {round_count} rounds")
            sys.exit(0)
        time.sleep(1)
    sys.exit(f"after {round_count} rounds `tangle log` prints {output.splitlines()[-1].strip()!r}; expected 'hello'")
