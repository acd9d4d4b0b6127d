"""An admin whose removal of a member was concurrent with a purge cannot undo that purge.

Steps: the owner purges a spammer. An offline admin then removes the spammer too, connects, and reinstates the spammer.
Expected: the three posts are restored: "That restores the posts which were removed with it or later".
With the bug: the call succeeds and restores none. The person has a role then, so no admin can repeat it.
--control leaves the admin's removal out.
"""

import sys

from harness import Network, require, wait_for_convergence, wait_until
from purges import count_states, create_spammed_feed, reinstate_member, remove_member

with Network(3) as network:
    feed, owner, admin, spammer = create_spammed_feed(network, 3)
    admin.set_online(False)
    remove_member(owner, feed, spammer, remove_posts=True)
    if "--control" not in sys.argv:
        remove_member(admin, feed, spammer, remove_posts=False)
    admin.set_online(True)
    wait_until(lambda: count_states(admin, feed) == {"removed": 3}, "the admin has the purge", 30)
    wait_for_convergence(feed, [owner, admin], 30)
    reinstate_member(admin, feed, spammer)
    states = count_states(admin, feed)
    require(states == {"original": 3}, f"the reinstatement leaves {states}")
