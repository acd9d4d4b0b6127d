"""After `network unblock`, the people whom the identity's invitees added during the block stay strangers.

Steps: 3 relays. The operator vouches for an organizer, who adds Wu Lin to a feed. The operator blocks the organizer.
Wu Lin adds Zhao Min to an own feed as a reader. The relays restart in turn (--control: they do not; the same state
also expires every 10 minutes). The operator unblocks the organizer.
Expected: Wu Lin is vouched for again, and so Zhao Min is: a stranger's grant vouches for somebody "once
that stranger is vouched for".
Actual: Wu Lin is vouched for, and Zhao Min keeps a stranger's quota.
"""

import sys
import time

from harness import Network, require, wait_until
from roster_forks import require_success


def is_vouched(device):
    time.sleep(0.1)
    return require_success(directory, "sponsors", device.identity)["is_vouched"]


with Network(3) as network:
    directory = network.directory / "config"
    organizer = network.create_person("Organizer")
    admin, member = network.create_stranger("Wu Lin"), network.create_stranger("Zhao Min")
    organizer.add_members(organizer.create_feed("Commons"), [admin])
    wait_until(lambda: is_vouched(admin), "setup: the admin is vouched for")
    require_success(directory, "block", "identity", organizer.identity)
    feed = admin.create_feed("Garden")
    admin.add_members(feed, [member], "reader")
    admin.publish_post(feed, "welcome", wait_saved=True)
    require_success(directory, "status", "--wait", "30s")
    if "--control" not in sys.argv:
        for relay in network.relays:
            relay.kill()
            relay.start()
            require_success(directory, "status", "--wait", "30s")
    require_success(directory, "unblock", "identity", organizer.identity)
    require(is_vouched(admin), "setup: the admin is not vouched for after the unblock")
    wait_until(lambda: is_vouched(member), "the member of a vouched admin's feed is vouched for", 15)
