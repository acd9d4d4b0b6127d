"""A device that was linked after an unfollow keeps all texts that a temporary sync brings, also after their deletion.

Steps: a member unfollows a public feed, and then links a laptop. The laptop revokes a tablet, which makes it sync the
feed to post a key notice. Once that sync has ended, the owner deletes a post.
Expected: an unfollowed feed's texts are evicted, and a deleted text leaves members' disks within a minute.
With the bug: the laptop keeps every text of the feed, and its API returns the deleted one as `original`.
--control links the laptop before the unfollow.
"""

import sys
import time

from harness import Device, Network, require, wait_for_convergence

TEXT = "a text that its author deletes"
SYNC_DURATION_S = 15
ERASURE_TIMEOUT_S = 62


def has_text_on_disk(device: Device) -> bool:
    return any(TEXT.encode() in path.read_bytes() for path in device.data_directory.rglob("*") if path.is_file())


with Network(3) as network:
    owner, phone = network.create_person("Wu"), network.create_person("Zhao")
    tablet, feed = network.link_device(phone), owner.create_feed("Garden", is_public=True)
    owner.add_members(feed, [phone])
    laptop = network.link_device(phone, "manage") if "--control" in sys.argv else None
    post = owner.publish_post(feed, TEXT, wait_saved=True)
    wait_for_convergence(feed, network.devices)
    phone.call("DELETE", f"/feeds/{feed}/subscription")
    time.sleep(2)
    laptop = laptop or network.link_device(phone, "manage")
    time.sleep(2)
    laptop.call("DELETE", f"/devices/{tablet.key}")
    time.sleep(SYNC_DURATION_S)
    owner.call("DELETE", f"/posts/{post}")
    deadline = time.monotonic() + ERASURE_TIMEOUT_S
    while has_text_on_disk(laptop) and time.monotonic() < deadline:
        time.sleep(1)
    require(not has_text_on_disk(laptop), f"the laptop still has the deleted text after {ERASURE_TIMEOUT_S} s")
