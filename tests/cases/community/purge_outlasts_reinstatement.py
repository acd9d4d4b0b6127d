"""A device that catches up continues its purge of a member whom another admin has reinstated meanwhile.

Steps: the owner purges a spammer, and its device stops. A late post of the spammer arrives, and 8,000 other posts. An admin
reinstates the spammer. The owner's device starts again.
Expected: every post is shown: "A purge ends sooner if the person gets a role again".
With the bug: the device removes the late post before its download has reached the grant.
--control leaves the late post out.
"""

import sys

from harness import Network, require, wait_for_convergence, wait_until
from purges import count_states, create_spammed_feed, reinstate_member, remove_member

with Network(3) as network:
    feed, owner, admin, spammer = create_spammed_feed(network, 1)
    spammer.set_online(False)
    remove_member(owner, feed, spammer, remove_posts=True)
    wait_until(lambda: count_states(admin, feed) == {"removed": 1}, "the admin has the purge", 30)
    owner.kill()
    if "--control" not in sys.argv:
        late_post = spammer.publish_post(feed, "late")
        spammer.set_online(True)
        wait_until(lambda: late_post in admin.read_post_ids(feed), "the late post arrives", 30)
    admin.publish_backlog(feed, 8000)
    reinstate_member(admin, feed, spammer)
    wait_until(lambda: not admin.get_status()["unsaved_count"], "the admin's posts are saved", 60)
    owner.start()
    wait_for_convergence(feed, [owner, admin], 60)
    removed_count = count_states(owner, feed).get("removed", 0)
    require(removed_count == 0, f"the owner's device has removed {removed_count} posts of a member")
