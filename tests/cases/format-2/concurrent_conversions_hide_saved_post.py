"""If two devices of the owner convert a feed concurrently, the members never get the posts of one successor.

Steps: two offline devices of the owner each convert the feed and publish a post. Both connect, and both posts are saved.
A member then connects.
Expected: the member shows both, in one of its feeds (promise 5).
With the bug: one successor becomes a second feed of that name, which only the owner follows. Nothing warns of that.
--control converts on one device only.
"""

import sys

from conversions import create_format_1_feed
from harness import Device, Network, wait_for_convergence, wait_until


def list_shown_posts(device: Device) -> set[str]:
    return {post for feed in device.call("GET", "/feeds")["feeds"] for post in device.read_post_ids(feed["id"])}


with Network(3) as network:
    phone, member = network.create_person("Owner"), network.create_person("Member")
    laptop = network.link_device(phone)
    feed = create_format_1_feed(phone, [member])
    wait_until(lambda: laptop.get_feed(feed).get("name") == "Garden", "the laptop has the feed", 30)
    wait_for_convergence(feed, [phone, laptop, member], 30)
    member.kill()
    posts = set()
    for device in phone, laptop:
        device.set_online(False)
        if device is phone or "--control" not in sys.argv:
            device.call("POST", f"/feeds/{feed}/conversion")
        posts.add(device.publish_post(feed, "text"))
    for device in phone, laptop:
        device.set_online(True)
        wait_until(lambda device=device: not device.get_status()["unsaved_count"], "the posts are saved", 30)
    member.start()
    wait_until(lambda: posts <= list_shown_posts(member), "the member shows both saved posts")
