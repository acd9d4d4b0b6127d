"""After a member has left a blocked feed, each `tangle sync` fails, and advises unfollowing the feed that is gone.

Steps: 3 relays. The operator blocks a feed. A writer who never posted there runs `feed leave`, which succeeds
(--control: unfollows it). The writer then runs `tangle sync`, and follows its advice to unfollow the feed.
Expected: the device is rid of the feed, and `sync` succeeds.
Actual: the post with which it left stays unsaved for as long as the block lasts, so `sync` always exits 1 and
`delivery_problem` never clears. Unlike `blocked_feed_fails_sync_for_good`, this needs no key revocation.
"""

# Expected failure: `tangle sync` fails after the member has left the blocked feed

import subprocess
import sys

from harness import Network, find_binary, require, run_command, wait_until
from roster_forks import require_success

with Network(3) as network:
    owner, member = network.create_person("Owner"), network.create_person("Member")
    feed = owner.create_feed("Spam")
    owner.add_members(feed, [member])
    owner.publish_post(feed, "spam", wait_saved=True)
    require_success(network.directory / "config", "block", "feed", feed)
    wait_until(lambda: "blocked feed" in (member.get_status()["relay_refusal"] or ""), "setup: the refusal")
    if "--control" not in sys.argv:
        run_command("tangle", "feed", "leave", feed, "--data-dir", member.data_directory)
    command = [find_binary("tangle"), "--data-dir", member.data_directory]
    unfollow = subprocess.run([*command, "feed", "unfollow", feed], capture_output=True, text=True)
    print(f"unfollow exited {unfollow.returncode}: {unfollow.stderr.strip()}")
    # A stalled `sync` exits 1 after about 35 s, and a successful one takes under a second.
    result = subprocess.run(["timeout", "8", *command, "sync"], capture_output=True, text=True)
    print(member.get_status()["delivery_problem"])
    require(result.returncode == 0, "`tangle sync` fails after the member has left the blocked feed")
