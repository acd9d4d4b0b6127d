# Requires: root nft
"""A carrier brings back no receipts for a post that it took while both devices counted as connected to a relay.

Steps: the uplink fails, and one relay of the roster stays reachable, as one in the building does. It is cut off from the
other two, so it cannot save. The author publishes. The carrier gets the post, leaves, syncs with the other two relays, and returns.
Expected: the post is saved within 15 s of the return.
With the bug: two relays have the post, and it stays unsaved on the author's device.
--control leaves no relay reachable.
"""

import sys
import time

from harness import require, wait_until
from lan import Lan, poll_until

HAS_LOCAL_RELAY = "--control" not in sys.argv

with Lan() as lan:
    (author, carrier), (feed,) = lan.provision_people(2, [[0, 1]])
    author.start()
    carrier.start()
    wait_until(lambda: carrier.get_status()["local_peer_count"] > 0, "setup: the devices find each other", 20)
    time.sleep(3)
    # Stopping the relays that a device must not reach also separates them from each other.
    local_relay, *remote_relays = lan.relays
    if HAS_LOCAL_RELAY:
        for relay in remote_relays:
            relay.kill()
    else:
        lan.cut_uplink()
    time.sleep(5)
    post_id = author.publish_post(feed, "written during the outage")
    time.sleep(5)
    require(author.call("GET", f"/posts/{post_id}")["has_peer_copy"], "setup: no peer copy")

    lan.move_to_bridge([author], "br1")
    if HAS_LOCAL_RELAY:
        local_relay.kill()
        for relay in remote_relays:
            relay.start()
    lan.restore_uplink()
    wait_until(lambda: carrier.get_status()["is_current"], "setup: the carrier is current", 30)
    carrier.run_json("sync")
    time.sleep(8)
    if HAS_LOCAL_RELAY:
        for relay in remote_relays:
            relay.kill()
        local_relay.start()
    else:
        lan.cut_uplink()
    time.sleep(4)
    lan.move_to_bridge([author], "br0")

    poll_until(lambda: author.call("GET", f"/posts/{post_id}")["is_saved"], 15)
    require(author.get_status()["local_peer_count"] > 0, "setup: the carrier has not returned")
    post = author.call("GET", f"/posts/{post_id}")
    require(post["is_saved"], f"15 s after the return is_saved is False, with receipt_count {post['receipt_count']}")
