"""Undoing the purge of someone who had left also restores a post that was removed before the purge.

Steps: a spammer leaves the feed. The owner removes one of three posts, purges the spammer, and undoes the purge.
Expected: "Posts that were removed or hidden before stay so."
With the bug: all three are shown, because the departure counts as the start of the purge.
--control leaves the departure out.
"""

import sys

from harness import Network, require, wait_until
from purges import count_states, create_spammed_feed, reinstate_member, remove_member

with Network(3) as network:
    feed, owner, _, spammer = create_spammed_feed(network, 3)
    if "--control" not in sys.argv:
        spammer.call("POST", f"/feeds/{feed}/leave")
        wait_until(lambda: len(owner.call("GET", f"/feeds/{feed}/members")["members"]) == 2, "the spammer has left", 30)
    owner.call("POST", f"/posts/{owner.read_post_ids(feed)[0]}/removals")
    remove_member(owner, feed, spammer, remove_posts=True)
    reinstate_member(owner, feed, spammer)
    states = count_states(owner, feed)
    require(states == {"original": 2, "removed": 1}, f"the reinstatement gives {states}")
