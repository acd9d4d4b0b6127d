"""A stolen device uses up its owner's quota for other people's posts, and revoking it frees nothing.

Steps: the relays have a storage quota of 2 MB. A thief writes 5,000 posts offline into each of four feeds, grants
Wu a role there, and syncs directly with Wu's stolen laptop, which uploads those posts. Wu revokes the laptop. In
another feed, Wu's phone takes 2,000 posts from an offline neighbour in a direct sync, and Wu publishes a post.
Expected: that post is saved, since revoking a key frees its part of the quota.
With the bug: "other people's posts from this identity exceed the storage limit", for good and in every feed.
--control leaves out the thief's posts.
"""

import os
import sys
import time

from harness import ApiError, Network, require, wait_for_convergence

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")

with Network(2) as network:
    for index, relay in enumerate(network.relays):
        relay.kill()
        config = network.directory / "config" / f"relay-{index}.toml"
        config.write_text("limits.identity_storage_bytes = 2000000\n" + config.read_text())
        relay.start()
    phone, neighbor, thief = (network.create_person(name) for name in ("Wu", "Neighbor", "Thief"))
    laptop, feed = network.link_device(phone), phone.create_feed("Garden")
    phone.add_members(feed, [neighbor])
    thief_feeds = [thief.create_feed(f"Feed {index}") for index in range(4)]
    for thief_feed in thief_feeds:
        thief.add_members(thief_feed, [laptop])
        wait_for_convergence(thief_feed, [thief, laptop, phone])
    phone.set_online(False)
    thief.set_online(False)
    for thief_feed in thief_feeds * (not IS_CONTROL):
        thief.publish_backlog(thief_feed, 5000)
    thief.sync_with(laptop)
    time.sleep(4)
    thief.kill()
    laptop.kill()
    phone.set_online(True)
    require(phone.call("DELETE", f"/devices/{laptop.key}")["is_confirmed"], "the revocation is not confirmed")
    time.sleep(2)
    neighbor.set_online(False)
    neighbor.publish_backlog(feed, 2000)
    neighbor.sync_with(phone)
    neighbor.kill()
    try:
        phone.call("POST", f"/feeds/{feed}/posts?wait=saved&timeout_s=15", {"text": "after the revocation"})
    except ApiError as error:
        require(error.status == 504, f"setup: {error}")
        sys.exit(f"Wu's post in Garden is unsaved: {phone.get_status()['delivery_problem']['detail']}")
