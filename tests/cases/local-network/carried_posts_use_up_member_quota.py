"""A thief uses up another person's storage quota for good, through one direct sync.

Steps: the relays have a storage quota of 2 MB. A writer's stolen laptop publishes 3 MB offline, and syncs directly
with another member, whose device uploads those posts. The writer revokes the laptop. The member, who has uploaded
under 20 kB of own posts, then publishes 60 kB in a feed of its own, in which the writer has no role.
Expected: that post is saved, since a thief cannot use up other people's quotas, and revoking a key frees its part.
With the bug: "the identity exceeds its storage limit", for all of the member's feeds. `--control` lets the laptop
upload its posts itself.
"""

import os
import sys
import time

from harness import ApiError, Network, require, wait_until

with Network(2) as network:
    for index, relay in enumerate(network.relays):
        relay.kill()
        config = network.directory / "config" / f"relay-{index}.toml"
        config.write_text("limits.identity_storage_bytes = 2000000\n" + config.read_text())
        relay.start()
    writer, member = network.create_person("writer"), network.create_person("member")
    laptop = network.link_device(writer)
    feed, own_feed = writer.create_feed("garden"), member.create_feed("diary")
    writer.add_members(feed, [member])
    wait_until(lambda: laptop.get_feed(feed)["digest"] == writer.get_feed(feed)["digest"], "the laptop has the feed")
    laptop.set_online(False)
    for _ in range(300):
        laptop.publish_post(feed, os.urandom(5000).hex())
    if "--control" in sys.argv:
        laptop.set_online(True)
    else:
        laptop.sync_with(member)
    time.sleep(3)
    laptop.kill()
    writer.call("DELETE", f"/devices/{laptop.key}")
    time.sleep(2)
    try:
        member.call("POST", f"/feeds/{own_feed}/posts?wait=saved&timeout_s=15", {"text": os.urandom(30_000).hex()})
    except ApiError as error:
        require(error.status == 504, f"setup: {error}")
        sys.exit(f"the member's post in its own feed is unsaved: {member.get_status()['delivery_problem']['detail']}")
