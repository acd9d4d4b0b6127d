"""A relay that missed a revocation serves the revoked key posts that were published after it was confirmed.

Steps, with 3 relays and a members-only feed:
1. Stop the stolen laptop and the unaware member. The informed member publishes a post. Stop relay 2.
2. The owner revokes the laptop, and gets is_confirmed. The informed member publishes a post with that in its past.
3. Stop relays 0 and 1, the owner and the informed member. Start relay 2, the laptop and the unaware member, who
publishes.
4. Start the informed member, who publishes again.
5. Start relays 0 and 1. The members get each other's posts.

Expected (docs/specification/promises.md, "Only members' live keys read"): the laptop gets no post that was published
after step
2.
With the bug: it gets and decrypts the post of step 3. It gets no post that has the revocation in its causal past.
--control keeps relay 2 running during the revocation.
"""

import os
import sys
import time

from harness import Network, require, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    owner, informed, unaware = (network.create_person(name) for name in ("Owner", "Informed", "Unaware"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [informed, unaware])
    laptop = network.link_device(owner)
    wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "the laptop has the feed")
    laptop.publish_post(feed, "before the theft", wait_saved=True)
    time.sleep(1)
    laptop.kill()
    unaware.kill()
    informed.publish_post(feed, "before the revocation", wait_saved=True)
    time.sleep(1)
    if "--control" not in sys.argv:
        network.relays[2].kill()
    require(owner.call("DELETE", f"/devices/{laptop.key}")["is_confirmed"], "the revocation is not confirmed")
    wait_until(lambda: informed.get_feed(feed)["is_current"], "the informed member is current")
    time.sleep(1)
    informed.publish_post(feed, "later: descendant 1", wait_saved=True)
    for node in (owner, informed, *network.relays):
        node.kill()
    for node in (network.relays[2], laptop, unaware):
        node.start()
    time.sleep(4)
    unaware.publish_post(feed, "later: concurrent")
    time.sleep(4)
    informed.start()
    time.sleep(3)
    informed.publish_post(feed, "later: descendant 2")
    time.sleep(3)
    wait_reason = informed.get_status()["relay_refusal"]
    for relay in network.relays[:2]:
        relay.start()
    wait_until(lambda: len(informed.read_timeline(feed)) == len(unaware.read_timeline(feed)) == 5, "5 posts each", 60)
    wait_until(lambda: laptop.get_status()["is_revoked"], "the laptop knows of its revocation", 60)
    texts = [post["text"] for post in laptop.read_timeline(feed)]
    print(f"the revoked laptop shows {texts}")
    require(
        not any(text.startswith("later") for text in texts),
        "the revoked key read a post that was published after is_confirmed",
    )
    require("withholds" in (wait_reason or ""), f"the status does not name the wait: {wait_reason}")
