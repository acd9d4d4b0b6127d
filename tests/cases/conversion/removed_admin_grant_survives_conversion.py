"""A removed admin's concurrent grant stays in a converted feed, if its subject had that role before the conversion.

Steps: the owner's laptop is offline. The owner's phone converts the feed and removes a writer. The laptop removes an admin.
That admin adds the writer again. The laptop reconnects, and the phone publishes a post.
Expected: the grant lapses, since the admin's removal had not seen it. The writer cannot read the post.
Actual: the removed writer keeps the role and reads the post. The owner has no warning.
--control leaves the conversion out.
"""

import sys
import time

from conversions import convert_feed, create_format_1_feed
from devices import list_member_names, wait_until_saved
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
    remove_member(phone, feed, writer)
    wait_for_role(admin, feed, writer, None)

    remove_member(laptop, feed, admin)
    admin.grant_role(feed, [writer])
    wait_for_role(phone, feed, writer, "writer")
    laptop.set_online(True)
    wait_until(lambda: "Li" not in list_member_names(phone, feed), "setup: the phone has the admin's removal", 20)
    time.sleep(10)
    phone.publish_post(feed, "after the removal", wait_saved=True)
    time.sleep(2)
    is_member = "Chen" in list_member_names(phone, feed)
    has_read = "after the removal" in [post["text"] for post in writer.read_timeline(feed)]
    warnings = [warning["code"] for warning in phone.get_status()["access_warnings"]]
    require(
        not (is_member or has_read),
        f"the removed admin's concurrent grant is in force: {is_member=}, {has_read=}, {warnings=}",
    )
