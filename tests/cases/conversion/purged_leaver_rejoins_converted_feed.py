# Variants: --offline-admin
"""A spammer who has left a converted feed, and is then purged, rejoins with an invite from before the purge.

Steps: a spammer posts and leaves. The owner converts the feed, issues an invite, and removes the spammer with `remove_posts`.
The spammer uses the invite. With --offline-admin the spammer leaves after the conversion, and an admin who lacks both purges.
Expected: the join fails with `invite_predates_removal`.
Actual: the `revoke` is only in the predecessor, and the invite reads only the successor. The spammer is a writer again.
--control leaves the conversion out.
"""

import contextlib
import sys
import time

from conversions import convert_feed, create_format_1_feed
from devices import list_member_names, wait_until_saved
from harness import ApiError, Network, require, wait_for_convergence, wait_until
from purges import count_states, remove_member

is_admin_offline = "--offline-admin" in sys.argv

with Network(3) as network:
    owner, admin, spammer = (network.create_person(name) for name in ("Wu", "Li", "Zhao"))
    feed = create_format_1_feed(owner, [spammer])
    owner.add_members(feed, [admin], "admin")
    spammer.publish_post(feed, "spam", wait_saved=True)
    wait_for_convergence(feed, [owner, admin, spammer])

    def leave_feed() -> None:
        spammer.call("POST", f"/feeds/{feed}/leave")
        wait_until(lambda: "Zhao" not in list_member_names(owner, feed), "setup: the owner has the departure")

    if is_admin_offline:
        admin.set_online(False)
    else:
        leave_feed()
    if "--control" not in sys.argv:
        convert_feed(owner, feed, [spammer] if is_admin_offline else [admin])
    ticket = owner.call("POST", f"/feeds/{feed}/invites", {"max_use_count": 10})["ticket"]
    if is_admin_offline:
        leave_feed()
    remove_member(admin if is_admin_offline else owner, feed, spammer, remove_posts=True)
    admin.set_online(True)
    wait_until(lambda: count_states(owner, feed).get("removed") == 1, "setup: the owner has the purge")
    wait_until_saved(owner, admin)
    time.sleep(3)

    with contextlib.suppress(ApiError):
        spammer.call("POST", "/joins", {"ticket": ticket, "timeout_s": 10})
    time.sleep(3)
    require("Zhao" not in list_member_names(owner, feed), "the purged spammer has joined with an earlier invite")
