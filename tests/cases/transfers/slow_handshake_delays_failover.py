# Requires: root
"""One delayed handshake makes a device keep a dead gateway for 10 to 12 s, at any later time in that session.

Steps: three relays. All are paused for 4.8 s while a device connects, so its handshake takes that long. The network
then runs normally for 15 s. The device's gateway hangs, and another member saves a post.
Expected: the device leaves the gateway in about 3 s, and has the post within 10 s.
With the bug: it reports `is_current: true` without the post for over 10 s. `--control` lets the device connect
after the pause.
"""

import json
import subprocess
import sys
import time

from harness import Network, run_command, wait_until
from link import CLONE_NEWNET, LIBC, check_result


def measure_failover(network):
    status = json.loads(
        run_command(
            "tangle", "network", "status", "--network-dir", network.directory / "config", "--wait", "1m", "--json"
        )
    )
    relays = {entry["address"]: relay for entry, relay in zip(status["relays"], network.relays)}
    author, reader = network.create_person("author"), network.create_person("reader")
    feed = author.create_feed("garden")
    author.add_members(feed, [reader])
    author.set_online(False)
    reader.set_online(False)
    for relay in network.relays:
        relay.pause()
    reader.set_online("--control" not in sys.argv)
    time.sleep(4.8)
    network.relays[0].resume()
    time.sleep(0.1)
    for relay in network.relays[1:]:
        relay.resume()
    reader.set_online(True)
    time.sleep(15)
    author.publish_post(feed, "before the hang")
    author.set_online(True)
    wait_until(lambda: reader.get_feed(feed)["post_count"] == 1, "the reader has the first post")
    relays[reader.get_status()["relay_address"]].pause()
    start_time = time.monotonic()
    author.publish_post(feed, "after the hang", wait_saved=True)
    saved_s = time.monotonic() - start_time
    wait_until(lambda: reader.get_feed(feed)["post_count"] == 2, "the reader has the second post", 60)
    elapsed_s = time.monotonic() - start_time
    print(
        f"the post was saved after {saved_s:.1f} s; the reader left its hung gateway and had it after {elapsed_s:.1f} s"
    )
    return elapsed_s


check_result(LIBC.unshare(CLONE_NEWNET))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
# A later parallel attempt sometimes wins, and its handshake is short.
for _ in range(1 if "--control" in sys.argv else 4):
    with Network(3) as network:
        if measure_failover(network) > 6:
            sys.exit(1)
