# Expected failure: the block ends the following
"""A blocked person keeps reading the personal feed if another device has accepted them concurrently.

Steps: the phone accepts a follower while the offline laptop blocks that person. The laptop connects.
Expected: a block "takes their role in your personal feed".
With the bug: the person is listed as blocked, and keeps the role `reader`.
--control gives the laptop the grant before the block.
"""

import sys

from harness import Network, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network:
    follower, laptop = network.create_person("Follower"), network.create_person("Author")
    phone = network.link_device(laptop)
    shared_feed = follower.create_feed("Garden")
    follower.add_members(shared_feed, [laptop])
    wait_for_convergence(shared_feed, [follower, laptop, phone], 30)
    feed = follower.call("POST", "/follow-requests", {"identity": laptop.identity})["id"]
    wait_until(lambda: bool(phone.call("GET", "/requests")["requests"]), "the request arrives", 30)
    laptop.set_online(IS_CONTROL)
    phone.call("POST", f"/requests/{phone.call('GET', '/requests')['requests'][0]['id']}/acceptance")
    wait_until(lambda: follower.get_feed(feed)["role"] == "reader", "the follower has a role", 30)
    if IS_CONTROL:
        wait_for_convergence(feed, [follower, laptop], 30)
    laptop.call("PUT", f"/blocks/{follower.identity}")
    laptop.set_online(True)
    wait_until(lambda: follower.get_feed(feed)["role"] is None, "the block ends the following")
