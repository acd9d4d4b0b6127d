"""A restarted relay releases a withheld post to a removed member before it has fetched the removal.

Steps, with 3 relays, and a members-only feed whose first two homes are STALE and INFORMED:
1. Stop STALE, the removed member and the unaware member. The owner publishes a backlog, removes the member, and
stops.
2. Stop all relays. Start STALE and both members. The unaware member publishes, and STALE withholds the post.
3. Start INFORMED, which has the removal.
Expected: the removed member never gets the post of step 2.
With the bug: it gets and decrypts it.
--control keeps STALE running in step 1.
"""

import os
import sys
import time

from harness import Network, require, wait_until
from relays import run_network_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

RELAY_COUNT, BACKLOG_COUNT = 3, 5000


with Network(RELAY_COUNT) as network:
    addresses = [relay["address"] for relay in run_network_command(network, "status", "--wait", "30s")["relays"]]
    owner, unaware, removed = (network.create_person(name) for name in ("Owner", "Unaware", "Removed"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [unaware, removed])
    homes = run_network_command(network, "homes", feed)["homes"]
    stale, informed = (network.relays[addresses.index(home["address"])] for home in homes[:2])
    run_network_command(network, "status", "--wait", "30s")
    for node in (unaware, removed) if "--control" in sys.argv else (unaware, removed, stale):
        node.kill()
    owner.publish_backlog(feed, BACKLOG_COUNT)
    removal = owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
    require(removal["is_confirmed"], "the removal is not confirmed")
    time.sleep(2)
    for node in (owner, *network.relays):
        node.kill()
    for node in (stale, unaware, removed):
        node.start()
    wait_until(lambda: all(d.get_status()["is_connected"] for d in (unaware, removed)), "the members connect", 20)
    time.sleep(3)
    unaware.publish_post(feed, "after the removal")
    time.sleep(3)

    def has_post():
        return any(post["text"] == "after the removal" for post in removed.read_timeline(feed))

    require(not has_post(), "the removed member read the post while the relay was alone")
    informed.start()
    time.sleep(8)
    require(not has_post(), "the removed member read a later post, although a reachable relay had the removal")
