"""What an admin does in the successor, concurrently with its removal in the predecessor, counts as earlier than that removal.

Steps: the owner's laptop is offline while the phone converts the feed. The laptop removes an admin. That admin then publishes a
post and removes a writer. The laptop reconnects, and the phone restores all.
Expected: the post has `concurrent_with_revocation`, and the writer is restored.
Actual: the post has no label. The writer's cause is `removed_earlier`, so `feed restore --all` skips the writer.
--control leaves the conversion out.
"""

import sys
import time

from conversions import convert_feed, create_format_1_feed
from devices import get_post, list_member_names, wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until
from roles import remove_member, wait_for_role

with Network(3) as network:
    phone, admin, writer = (network.create_person(name) for name in ("Wu", "Li", "Chen"))
    feed = create_format_1_feed(phone, [writer])
    phone.add_members(feed, [admin], "admin")
    laptop = network.link_device(phone)
    wait_until_saved(laptop)
    wait_for_convergence(feed, [phone, laptop, admin, writer])
    laptop.set_online(False)
    if "--control" not in sys.argv:
        convert_feed(phone, feed, [admin, writer])

    remove_member(laptop, feed, admin)
    post_id = admin.publish_post(feed, "late", wait_saved=True)
    remove_member(admin, feed, writer)
    wait_for_role(phone, feed, writer, None)
    laptop.set_online(True)
    wait_until(lambda: "Li" not in list_member_names(phone, feed), "setup: the phone has the admin's removal", 20)
    time.sleep(5)
    is_labelled = get_post(phone, post_id)["concurrent_with_revocation"]
    causes = [member["cause"] for member in phone.call("GET", f"/feeds/{feed}/lapsed-members")["members"]]
    names = [member["name"] for member in phone.call("POST", f"/feeds/{feed}/restorations", {})["members"]]
    require(is_labelled and names == ["Chen"], f"the late post has {is_labelled=}; restored: {names}; {causes=}")
