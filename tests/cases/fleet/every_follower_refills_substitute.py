"""When all homes of a feed are absent, only a few followers upload the feed's history to the substitutes.

Steps: six relays, and twelve followers of a feed with 10,000 posts. The feed's three homes are paused.
Expected: one follower for each of the three substitutes uploads the history, as docs/specification/protocol.md states.
With --control, one home keeps running.
"""

import json
import sys
import time

from harness import Network, require, run_command, wait_for_convergence

POST_COUNT, TEXT_BYTES, SUBSTITUTE_COUNT = 10_000, 200, 3

with Network(6) as network:
    config = network.directory / "config"
    author, *readers = followers = [network.create_person(f"Person {index}") for index in range(12)]
    feed = author.create_feed("Feed", is_public=True)
    for reader in readers:
        reader.follow_feed(feed)
    author.publish_backlog(feed, POST_COUNT)
    wait_for_convergence(feed, followers, timeout=60)
    status = json.loads(run_command("tangle", "network", "status", "--network-dir", config, "--wait", "30s", "--json"))
    homes = json.loads(run_command("tangle", "network", "homes", "--network-dir", config, feed, "--json"))["homes"]
    addresses = [relay["address"] for relay in status["relays"]]
    home_relays = [network.relays[addresses.index(home["address"])] for home in homes]

    initial_bytes = [follower.get_status()["bytes_sent"] for follower in followers]
    for relay in home_relays[1:] if "--control" in sys.argv else home_relays:
        relay.pause()
    time.sleep(10)
    sent_bytes = [follower.get_status()["bytes_sent"] - initial for follower, initial in zip(followers, initial_bytes)]
    uploader_count = sum(byte_count > POST_COUNT * TEXT_BYTES / 2 for byte_count in sent_bytes)
    require(uploader_count <= SUBSTITUTE_COUNT, f"{uploader_count} of {len(followers)} followers uploaded the history")
