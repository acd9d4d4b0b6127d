# Variants: --conversation
"""A block ends what another device has accepted concurrently.

Steps: the phone accepts a follower while the offline laptop blocks that person. The laptop connects.
--conversation accepts a conversation instead.
Expected: the blocked person loses the role in the personal feed, or both devices stop listing the conversation.
"""

import sys

from harness import Device, Network, wait_for_convergence, wait_until

IS_CONVERSATION = "--conversation" in sys.argv


def is_listed(device: Device, feed: str) -> bool:
    return any(entry["id"] == feed for entry in device.call("GET", "/feeds")["feeds"])


with Network(3) as network:
    sender, laptop = network.create_person("Sender"), network.create_person("Recipient")
    phone = network.link_device(laptop)
    shared_feed = sender.create_feed("Garden")
    sender.add_members(shared_feed, [laptop])
    wait_for_convergence(shared_feed, [sender, laptop, phone], 30)
    path = "/conversations" if IS_CONVERSATION else "/follow-requests"
    feed = sender.call("POST", path, {"identity": laptop.identity})["id"]
    wait_until(lambda: bool(phone.call("GET", "/requests")["requests"]), "the request arrives", 30)
    laptop.set_online(False)
    phone.call("POST", f"/requests/{phone.call('GET', '/requests')['requests'][0]['id']}/acceptance")
    if IS_CONVERSATION:
        wait_for_convergence(feed, [sender, phone], 30)
    else:
        wait_until(lambda: sender.get_feed(feed)["role"] == "reader", "the follower has a role", 30)
    laptop.call("PUT", f"/blocks/{sender.identity}")
    laptop.set_online(True)
    if IS_CONVERSATION:
        wait_until(lambda: not is_listed(phone, feed) and not is_listed(laptop, feed), "the conversation ends", 30)
    else:
        wait_until(lambda: sender.get_feed(feed)["role"] is None, "the block ends the following")
