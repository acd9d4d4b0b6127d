"""A home that is excluded for starvation counts as a copy, so two failures 7 s apart block the feed.

Steps: 20 relays store a feed with one saved post. One home is short of CPU for 5 s, and the log excludes it. That lasts
for 30 s after its CPU has recovered. Meanwhile the two other homes are killed, 7 s apart. A new reader follows the feed.
Expected: the acting substitute copies the feed between the failures, and the reader becomes current.
Actual: the substitute defers its copy for 10 s, so the feed is not current until the first home is included again.
With --control, the first home is killed instead, which is the greater fault.
"""

import signal
import sys
import time

from devices import wait_until_saved
from harness import Network, require
from lan import poll_until
from relays import run_network_command

FAILURE_INTERVAL_S = 7


def starve_relay(relay, duration_s):
    """Each pause is shorter than the timeouts of connections, and than a stall."""
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        relay.process.send_signal(signal.SIGSTOP)
        time.sleep(0.6)
        relay.process.send_signal(signal.SIGCONT)
        time.sleep(0.03)


with Network(20) as network:
    author, reader = map(network.create_person, ["Author", "Reader"])
    feed = author.create_feed("Garden", is_public=True)
    post_id = author.publish_post(feed, "Tomatoes are in", wait_saved=True)
    wait_until_saved(author, reader)
    author.kill()
    entries = run_network_command(network, "status", "--wait", "60s")["relays"]
    relays = {entry["address"]: relay for entry, relay in zip(entries, network.relays)}
    first_home, second_home, third_home = (
        relays[home["address"]] for home in run_network_command(network, "homes", feed)["homes"]
    )

    if "--control" in sys.argv:
        first_home.kill()
        time.sleep(5)
    else:
        starve_relay(first_home, 5)
    time.sleep(2)
    second_home.kill()
    time.sleep(FAILURE_INTERVAL_S)
    third_home.kill()

    reader.follow_feed(feed)
    seconds = poll_until(lambda: reader.get_feed(feed)["is_current"], 15, 0.2)
    require(seconds is not None, "the feed is not current 15 s after the last failure")
    require(post_id in reader.read_post_ids(feed), "the reader lacks the saved post")
