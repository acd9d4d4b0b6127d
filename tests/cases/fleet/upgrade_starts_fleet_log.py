# Requires: TANGLE_PREVIOUS_BINARY
# Variants: --three-relays
"""A network of the release before the fleet log upgrades one relay at a time, under load, and its devices keep working.

Steps: five relays, an author and a reader run the previous release. The author saves posts in 12 feeds throughout, and the
reader keeps reconnecting. Each relay is upgraded in turn. Then two relays stop, one after the other.
Expected: each post is saved and each reconnect is current within 10 s, with all posts that were saved before it. The log
starts by itself, and keeps the feeds with two absent homes current.
--three-relays upgrades three relays, and stops one.
"""

import json
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Network, require, run_command, wait_until
from restores import use_previous_release

RELAY_COUNT = 3 if "--three-relays" in sys.argv else 5


def wait_for_network():
    arguments = ["--network-dir", network.directory / "config", "--wait", "30s", "--json"]
    return json.loads(run_command("tangle", "network", "status", *arguments))


def publish_posts():
    while not is_finished.is_set():
        for feed in feeds:
            start_time = time.monotonic()
            author.publish_post(feed, "text", wait_saved=True)
            require(time.monotonic() - start_time < 10, "a post took over 10 s to be saved")
            saved_counts[feed] += 1
            time.sleep(0.02)


def reconnect_reader():
    reader.set_online(False)
    expected_counts = dict(saved_counts)
    reader.set_online(True)
    for feed in feeds:
        wait_until(lambda feed=feed: reader.get_feed(feed)["is_current"], "the feed is current")
        require(reader.get_feed(feed)["post_count"] >= expected_counts[feed], "a current feed lacks a saved post")


def stop_relay(relay):
    relay.process.send_signal(signal.SIGTERM)
    relay.process.wait()
    relay.kill()


with use_previous_release():
    network = Network(RELAY_COUNT).__enter__()
is_finished = threading.Event()
try:
    with use_previous_release():
        author, reader = network.create_person("Author"), network.create_person("Reader")
    feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(12)]
    saved_counts = dict.fromkeys(feeds, 0)
    for feed in feeds:
        author.publish_post(feed, "first", wait_saved=True)
        reader.follow_feed(feed)
    wait_for_network()
    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(publish_posts)
        try:
            for relay in network.relays:
                stop_relay(relay)
                reconnect_reader()
                relay.start()
                reconnect_reader()
                status = wait_for_network()
            require(status["fleet_log"] and status["fleet_log"]["leader"], "the fleet log has not started")
            for relay in network.relays[: RELAY_COUNT // 2]:
                relay.kill()
                time.sleep(4)
                reconnect_reader()
        finally:
            is_finished.set()
        publisher.result()
finally:
    network.__exit__()
