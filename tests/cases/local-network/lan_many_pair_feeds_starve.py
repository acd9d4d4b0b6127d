# Requires: root nft
"""On a LAN without relays, a device that shares a separate feed with each of more than 64 neighbors starves some.

Steps: one person, such as a caretaker, has a two-person feed with each of 90 neighbors. All run default daemons on
one bridge with multicast, and the uplink is cut. Both members post to each feed. This is repeated up to four times.
Expected: every feed converges within 10 s.
With the bug: some feeds take from 11 s to over 40 s. While idle, the devices evict and redial each other about 200
times a second.
--control has 60 neighbors. Requires root.
"""

import os
import sys
import time

from lan import Lan, poll_until


def main() -> None:
    os.environ.pop("TANGLE_NO_DISCOVERY", None)
    neighbor_count = 60 if "--control" in sys.argv else 90
    with Lan(3) as lan:
        devices, feeds = lan.provision_people(neighbor_count + 1, [[0, index + 1] for index in range(neighbor_count)])
        caretaker, pairs = devices[0], list(zip(devices[1:], feeds))
        lan.cut_uplink()
        for device in devices:
            device.start()
        time.sleep(15)
        usage = lan.read_usage(devices)
        time.sleep(5)
        print(
            f"idle: {lan.read_usage_since(devices, usage)['connects'] / 5:.0f} TCP connects a second, attempts at the relays included"
        )

        def count_diverged_feeds() -> int:
            return sum(
                neighbor.get_feed(feed)["digest"] != caretaker.get_feed(feed)["digest"] for neighbor, feed in pairs
            )

        for _ in range(4):
            for neighbor, feed in pairs:
                caretaker.publish_post(feed, "from the caretaker")
                neighbor.publish_post(feed, "from the neighbor")
            duration_s = poll_until(lambda: count_diverged_feeds() == 0, 10, 0.5)
            if duration_s is None:
                diverged_count, further_s = (
                    count_diverged_feeds(),
                    poll_until(lambda: count_diverged_feeds() == 0, 60, 1),
                )
                print(f"{diverged_count} feeds differ after 10 s; all converged {further_s} s later")
                sys.exit(1)
            print(f"converged after {duration_s} s")


if __name__ == "__main__":
    main()
