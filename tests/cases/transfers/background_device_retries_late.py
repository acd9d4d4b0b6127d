# Requires: root
"""A background device needs about 100 s to converge after its relays were down for 3 s.

Steps: three relays and two members, one of them with `is_background: true`. All relays stop for 3 s and start
again. The other member then saves a post, and the background device publishes one.
Expected: both have both posts within 10 s.
With the bug: the background device stays disconnected for about 100 s, although it has an unsaved post. `--control`
leaves the device in the foreground.
"""

import subprocess
import sys
import time

from harness import Network
from link import CLONE_NEWNET, LIBC, check_result

check_result(LIBC.unshare(CLONE_NEWNET))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Network(3) as network:
    laptop, phone = network.create_person("laptop"), network.create_person("phone")
    feed = laptop.create_feed("garden")
    laptop.add_members(feed, [phone])
    phone.call("PUT", "/network", {"is_online": True, "is_background": "--control" not in sys.argv})
    time.sleep(1)
    for relay in network.relays:
        relay.kill()
    time.sleep(3)
    for relay in network.relays:
        relay.start()
    start_time = time.monotonic()
    laptop.publish_post(feed, "from the laptop", wait_saved=True)
    phone.publish_post(feed, "from the phone")
    while (
        min(device.get_feed(feed)["post_count"] for device in (laptop, phone)) < 2
        and time.monotonic() < start_time + 130
    ):
        time.sleep(0.2)
    elapsed_s = time.monotonic() - start_time
    print(f"converged after {elapsed_s:.1f} s")
    sys.exit(elapsed_s > 10)
