"""`tangle feed leave` prints "Left", but the person keeps a role that this device had not received.

Steps: 3 relays. The owner grants a role. The member's device, offline, follows the feed and leaves it, and then
connects.
Expected (`feed leave --help`: "Give up your role"): the role ends, or the command says that it could not end it.
With the bug: exit 0 and "Left ..."; 10 s after connecting the person is still a writer, and new epochs are sealed
to them.
--control: the device has synced the feed before it goes offline.
"""

import subprocess
import sys
import time

from harness import Network, find_binary, wait_until

with Network(3) as network:
    owner, member = network.create_person("Owner"), network.create_person("Member")
    feed = owner.create_feed("Garden")
    member.set_online("--control" in sys.argv)
    member.follow_feed(feed)
    owner.grant_role(feed, [member])
    if "--control" in sys.argv:
        wait_until(lambda: member.get_feed(feed)["role"], "the member has the grant")
    member.set_online(False)
    command = [find_binary("tangle"), "feed", "leave", feed, "--data-dir", str(member.data_directory)]
    result = subprocess.run(command, capture_output=True, text=True)
    member.set_online(True)
    time.sleep(10)
    members = owner.call("GET", f"/feeds/{feed}/members")["members"]
    roles = [entry["role"] for entry in members if entry["identity"] == member.identity]
    print(f"exit {result.returncode}, output {(result.stdout + result.stderr).strip()!r}; roles {roles}, expected none")
    sys.exit(bool(roles) and result.returncode == 0 and not result.stderr)
