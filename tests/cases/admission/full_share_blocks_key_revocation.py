# Expected failure: the relay still serves the revoked device
"""Once strangers have used twice their common share, a stranger can no longer revoke a stolen device.

Steps: a stranger has a phone, a laptop and a feed. Another stranger stores 4 MB on the network's only relay. That
restarts with a share of 1 MB for all strangers, which stands in for filling the default of 1 GiB twice. The phone
revokes the laptop.
Expected: the relay reserves room for a stored identity's revocations, so it refuses the laptop.
Actual: it refuses the revocation, and keeps serving the laptop.
With --control, the share is 10 MB.
"""

import sys

from devices import get_post
from harness import Network, require, wait_until
from lan import poll_until

from admission import publish_bytes, set_limits

with Network(1) as network:
    phone, flooder = network.create_stranger("Stranger"), network.create_stranger("Flooder")
    feed = phone.create_feed("Garden")
    laptop = network.link_device(phone)
    wait_until(lambda: laptop.get_feed(feed)["role"], "setup: the laptop has the feed", 60)
    flooded_feed = flooder.create_feed("Flood")
    publish_bytes(flooder, flooded_feed, 4_000_000)
    for device, device_feed in ((phone, feed), (laptop, feed), (flooder, flooded_feed)):
        post_id = device.publish_post(device_feed, "last")
        wait_until(lambda: get_post(device, post_id)["receipt_count"], "setup: the relay stores the posts", 60)
        device.kill()
    set_limits(network, all_strangers_storage_bytes=10_000_000 if "--control" in sys.argv else 1_000_000)
    for relay in network.relays:
        relay.process.terminate()
        relay.process.wait()
        relay.start()
    for device in (phone, laptop):
        device.start()
        wait_until(lambda: device.get_status()["is_current"], "setup: the device is current", 60)
    revocation = phone.call("DELETE", f"/devices/{laptop.key}")
    # An unconfirmed revocation has already waited for the relay.
    timeout_s = 60 if revocation["is_confirmed"] else 2
    is_revoked = poll_until(lambda: laptop.get_status()["is_revoked"], timeout_s) is not None
    status = laptop.get_status()
    require(
        is_revoked,
        f"the relay still serves the revoked device: is_current {status['is_current']}, "
        f"is_confirmed {revocation['is_confirmed']}",
    )
