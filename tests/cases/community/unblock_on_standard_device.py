"""A sender is heard again after a block and an unblock on a device that may not leave a feed.

Steps: a recipient accepts a conversation, and blocks and unblocks its sender on a `standard` device. The sender writes again.
Expected: the conversation is gone during the block, and has the new post afterwards.
"""

from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    sender, laptop = network.create_person("Sender"), network.create_person("Recipient")
    sender.add_members(sender.create_feed("Garden"), [laptop])
    phone = network.link_device(laptop)
    feed = sender.call("POST", "/conversations", {"identity": laptop.identity})["id"]
    wait_until(lambda: phone.call("GET", "/requests")["requests"], "the request arrives", 30)
    phone.call("POST", f"/requests/{phone.call('GET', '/requests')['requests'][0]['id']}/acceptance")
    wait_for_convergence(feed, [sender, phone], 30)
    phone.call("PUT", f"/blocks/{sender.identity}")
    require(feed not in [entry["id"] for entry in phone.call("GET", "/feeds")["feeds"]], "the block keeps the feed")
    phone.call("DELETE", f"/blocks/{sender.identity}")
    require(sender.call("POST", "/conversations", {"identity": laptop.identity})["id"] == feed, "the feed has changed")
    post = sender.publish_post(feed, "again")
    wait_until(lambda: post in phone.read_post_ids(feed), "the post arrives", 30)
