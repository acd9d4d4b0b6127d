# Variants: --unfollowed
"""A new display name never reaches a feed that the renaming device did not follow at that moment.

Steps: Bo's laptop is offline while his phone joins Ana's feed. He changes his name on the laptop, which then connects.
With --unfollowed he has one device, and renames himself between an unfollow and a follow of the feed. With --control
the laptop connects before the rename.
Expected (`PUT /v1/profile`: "Changes the person's display name in all feeds"): Ana sees the new name within 10 s.
Actual: all members, and Bo's own devices, show the earlier name in that feed until he posts there.
"""

import sys

from command_line import run_json
from devices import list_member_names, wait_until_saved
from harness import Network, wait_until

with Network(3) as network:
    ana, phone = network.create_person("Ana"), network.create_person("Earlier name")
    feed = ana.create_feed("Garden")
    if "--unfollowed" in sys.argv:
        ana.add_members(feed, [phone])
        run_json(phone.data_directory, "feed", "unfollow", feed)
        run_json(phone.data_directory, "name", "New name")
        phone.follow_feed(feed)
    else:
        laptop = network.link_device(phone)
        wait_until_saved(phone, laptop)
        laptop.set_online("--control" in sys.argv)
        ana.add_members(feed, [phone])
        if "--control" in sys.argv:
            wait_until(lambda: laptop.get_feed(feed)["role"] == "writer", "the laptop has the feed")
        run_json(laptop.data_directory, "name", "New name")
        laptop.set_online(True)
        wait_until_saved(laptop)
    wait_until_saved(phone)
    wait_until(lambda: phone.get_status()["name"] == "New name", "the phone has the new name")
    wait_until(lambda: "New name" in list_member_names(ana, feed), "Ana still sees the earlier name", 12)
