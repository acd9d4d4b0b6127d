"""A reinstatement leaves a leaver's purged posts in the successor removed, and reports that none is missing.

Steps: an admin is offline while the owner converts the feed. A writer posts before and after that, and leaves. The admin
removes the writer with `remove_posts`, and reconnects. Both posts are removed. The owner reinstates the writer.
Expected: the writer is among the removed people, and both posts return.
Actual: the writer is not listed. Only the first post returns, with `missing_post_count` 0, and a repetition gets 409.
--control leaves the conversion out.
"""

import sys
import time

from conversions import convert_feed, create_format_1_feed
from devices import list_member_names, wait_until_saved
from harness import ApiError, Network, require, wait_for_convergence, wait_until
from purges import count_states, reinstate_member, remove_member

with Network(3) as network:
    owner, admin, writer = (network.create_person(name) for name in ("Wu", "Li", "Zhao"))
    feed = create_format_1_feed(owner, [writer])
    owner.add_members(feed, [admin], "admin")
    writer.publish_post(feed, "first", wait_saved=True)
    wait_for_convergence(feed, [owner, admin, writer])
    admin.set_online(False)
    if "--control" not in sys.argv:
        convert_feed(owner, feed, [writer])
    writer.publish_post(feed, "second", wait_saved=True)
    writer.call("POST", f"/feeds/{feed}/leave")
    wait_until(lambda: "Zhao" not in list_member_names(owner, feed), "setup: the owner has the departure")
    remove_member(admin, feed, writer, remove_posts=True)
    admin.set_online(True)
    wait_until(lambda: count_states(owner, feed).get("removed") == 2, "setup: both posts are removed", 20)
    wait_until_saved(owner, admin)

    removed_names = [member["name"] for member in owner.call("GET", f"/feeds/{feed}/removed-members")["members"]]
    report = reinstate_member(owner, feed, writer)
    time.sleep(3)
    try:
        repetition = reinstate_member(owner, feed, writer)
    except ApiError as error:
        repetition = error.status
    texts = [post["text"] for post in owner.read_timeline(feed) if post["text"] in ("first", "second")]
    require(
        texts == ["first", "second"],
        f"after the reinstatement the owner shows {texts}; {report=}, {repetition=}, {removed_names=}",
    )
