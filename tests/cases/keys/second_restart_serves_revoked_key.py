"""A relay that withholds posts from a possibly revoked key serves them after its next restart.

Steps, with 3 relays and a members-only feed:
1. Stop the stolen laptop, the unaware member and relay 2. The owner revokes the laptop, and gets is_confirmed.
2. Stop relays 0 and 1 and the owner. Start relay 2, the laptop and the member, who publishes. The relay withholds
it.
3. Restart relay 2, still alone.
Expected: the laptop gets no post that was published after step 1, since relay 2 has met no other relay.
With the bug: it gets and decrypts the post of step 2.
--control leaves out step 3.
"""

import os
import sys
import time

from harness import Network, require, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    owner, member = (network.create_person(name) for name in ("Owner", "Member"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [member])
    laptop = network.link_device(owner)
    wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "the laptop has the feed")
    laptop.publish_post(feed, "before the theft", wait_saved=True)
    time.sleep(1)
    for node in (laptop, member, network.relays[2]):
        node.kill()
    require(owner.call("DELETE", f"/devices/{laptop.key}")["is_confirmed"], "the revocation is not confirmed")
    for node in (owner, *network.relays):
        node.kill()
    for node in (network.relays[2], laptop, member):
        node.start()
    time.sleep(4)
    member.publish_post(feed, "after the revocation")
    time.sleep(4)
    require(len(laptop.read_timeline(feed)) == 1, "the revoked key read a later post after the first restart")
    if "--control" not in sys.argv:
        network.relays[2].kill()
        network.relays[2].start()
    time.sleep(10)
    texts = [post["text"] for post in laptop.read_timeline(feed)]
    require("after the revocation" not in texts, "the revoked key read a withheld post after the relay's next restart")
