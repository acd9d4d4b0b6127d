"""A left feed is never deleted on a device that receives a concurrent unfollow after the leave.

Steps: the phone runs `feed leave Garden` offline. The laptop runs `feed unfollow Garden`. Both then run daemons
with all three relays up.
Expected: "Leaving deletes the feed from all own devices", whatever the arrival order of the two entries.
With the bug: the laptop deletes the feed. The phone, which left it, keeps it and still serves its texts, also after
a restart.
--control leaves out the unfollow.
"""

import os
import sys
import time

from devices import is_post_stored
from harness import Network, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        owner, phone = network.create_person("Zhao"), network.create_person("Wu")
        laptop, feed = network.link_device(phone), owner.create_feed("Garden")
        owner.add_members(feed, [phone])
        post_id = owner.publish_post(feed, "members only", wait_saved=True)
        wait_for_convergence(feed, [owner, phone, laptop])
        phone.set_online(False)
        phone.call("POST", f"/feeds/{feed}/leave")
        if not IS_CONTROL:
            laptop.call("DELETE", f"/feeds/{feed}/subscription")
        wait_until(lambda: laptop.get_status()["unsaved_count"] == 0, "the laptop's entries are saved")
        phone.set_online(True)
        wait_until(lambda: not is_post_stored(laptop, post_id), "the laptop deletes the feed")
        time.sleep(3)
        phone.kill()
        phone.start()
        wait_until(lambda: not is_post_stored(phone, post_id), "the phone deletes the feed that it left")


if __name__ == "__main__":
    main()
