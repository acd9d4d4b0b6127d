# Expected failure: expected convergence within 10 s of the core's time
# Racy: a fast core ingests the posts in time
"""Devices that share one core need more than 10 s of its time for the posts of a long partition.

Steps: 50 devices on one core write 15,000 posts in one feed while all relays are down, as in ten minutes at 25 posts/s.
The relays start.
Expected: equal digests within 10 s. The case counts the devices' CPU time, which other programs do not add to.
With the bug: about 13 s.
--control writes one post on each device.
"""

import os
import sys
import time
from pathlib import Path

from harness import Device, Network, require, wait_for_convergence, wait_until

DEVICE_COUNT = 50
POSTS_PER_DEVICE = 1 if "--control" in sys.argv else 300


def read_cpu_seconds(devices: list[Device]) -> float:
    """Returns the sum of the daemons' utime and stime."""
    rows = [Path(f"/proc/{device.process.pid}/stat").read_text().rpartition(")")[2].split() for device in devices]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


with Network(3) as network:
    all_cores = os.sched_getaffinity(0)
    # The daemons inherit the affinity.
    os.sched_setaffinity(0, {max(all_cores)})
    devices = [network.create_person(f"Member {index}") for index in range(DEVICE_COUNT)]
    os.sched_setaffinity(0, all_cores)
    feed = devices[0].create_feed("District")
    devices[0].grant_role(feed, devices[1:])
    for device in devices[1:]:
        device.follow_feed(feed)
    wait_for_convergence(feed, devices, 120)
    expected_post_count = devices[0].get_feed(feed)["post_count"] + DEVICE_COUNT * POSTS_PER_DEVICE
    for relay in network.relays:
        relay.kill()
    for device in devices:
        device.publish_backlog(feed, POSTS_PER_DEVICE)
    start_cpu_seconds = read_cpu_seconds(devices)
    for relay in network.relays:
        relay.start()

    def has_all_posts() -> bool:
        # Requests cost the devices CPU time too.
        time.sleep(0.25)
        return all(device.get_feed(feed)["post_count"] >= expected_post_count for device in devices)

    elapsed_seconds = wait_until(has_all_posts, "every device has every post", 400) + wait_for_convergence(
        feed, devices
    )
    cpu_seconds = read_cpu_seconds(devices) - start_cpu_seconds
    print(f"{elapsed_seconds:.1f} s elapsed, and the devices used {cpu_seconds:.1f} s of CPU time")
    require(cpu_seconds <= 10, f"expected convergence within 10 s of the core's time, got {cpu_seconds:.1f} s")
