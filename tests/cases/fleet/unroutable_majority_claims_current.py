# Requires: root nft
"""Both sides of a partition call a feed current, if the larger one changes the roster and no connection times out.

Steps: site A has relays 0 and 1 and a reader, and site B has three relays and an author. Requires root.
1. Site B's relays stop, and the link between the sites goes down, as in a power cut. The relays start again, but the
link stays down, so each connection attempt fails at once with ENETUNREACH.
2. The operator adds two relays at site B, where the majority is. The author saves a second post in each feed.
3. The reader starts at site A.
Expected: the feeds with two homes at site A are current only there, where saves count. All others are current only at
site B, with their second post.
With the bug: a feed is current at both sites, and lacks its saved second post at site A.
--control keeps site B's relays running, so that their connections time out.
"""

import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from harness import Device, require, run_command, wait_until
from lan import CLONE_NEWNET, LIBC, Namespace, Relay, check_result

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

FEED_COUNT, HOST_A, HOST_B = 40, "10.91.0.1", "10.92.0.1"

site_a, site_b, nodes = Namespace(), Namespace(), []
check_result(LIBC.setns(site_b.descriptor, CLONE_NEWNET))
site_b.run_ip(f"link add wan type veth peer name wan netns {site_a.path}")
for site, host, other_host in ((site_a, HOST_A, HOST_B), (site_b, HOST_B, HOST_A)):
    site.run_ip(f"addr add {host}/32 dev lo", "link set wan up", f"route add {other_host}/32 dev wan src {host}")


def run_json(*arguments):
    return json.loads(run_command("tangle", *arguments, "--json"))


def start_relay(site, config_path):
    nodes.append(Relay(site, directory / f"relay-{len(nodes)}", config_path))
    nodes[-1].start()
    return nodes[-1]


def count_site_a_homes(feed):
    homes = run_json("network", "homes", "--network-dir", config, "--offline", feed)["homes"]
    return sum(home["address"].startswith(HOST_A) for home in homes)


def create_person(name):
    created = run_json("init", "--name", name, "--network", ticket, "--data-dir", directory / name)
    nodes.append(Device(directory / name, created))
    nodes[-1].start()
    return nodes[-1]


with tempfile.TemporaryDirectory() as directory_name:
    directory = Path(directory_name)
    config = directory / "config"
    try:
        addresses = [f"{HOST_A if index < 2 else HOST_B}:{7400 + index}" for index in range(5)]
        ticket = run_json("network", "init", "--output-dir", config, *addresses)["network"]
        relays = [start_relay(site_a if index < 2 else site_b, config / f"relay-{index}.toml") for index in range(5)]
        run_json("network", "status", "--network-dir", config, "--wait", "30s")
        author, reader = create_person("Author"), create_person("Reader")
        feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(FEED_COUNT)]
        for feed in feeds:
            author.publish_post(feed, "first", wait_saved=True)
            reader.follow_feed(feed)
        wait_until(lambda: all(reader.get_feed(feed)["post_count"] == 1 for feed in feeds), "the reader has all feeds")
        run_json("network", "status", "--network-dir", config, "--wait", "30s")
        reader.kill()

        local_feeds = [feed for feed in feeds if count_site_a_homes(feed) >= 2]
        other_feeds = [feed for feed in feeds if feed not in local_feeds]
        require(local_feeds and other_feeds, f"{len(local_feeds)} of {FEED_COUNT} feeds have two homes at site A")
        stopped_relays = [] if "--control" in sys.argv else relays[2:]
        # A power cut stops them at once, so the others exclude none of them.
        for relay in stopped_relays:
            relay.process.send_signal(signal.SIGSTOP)
        for relay in stopped_relays:
            relay.kill()
        time.sleep(2)
        for site in (site_a, site_b):
            site.run_ip("link set wan down")
        for relay in stopped_relays:
            relay.start()
        time.sleep(4)
        for port in (7405, 7406):
            start_relay(site_b, run_json("network", "add-relay", "--network-dir", config, f"{HOST_B}:{port}")["config"])
        time.sleep(3)
        for feed in feeds:
            author.publish_post(feed, "second")
        wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the second posts are saved", 30)

        with site_a.enter():
            reader.start()
            wait_until(lambda: reader.get_status()["is_connected"], "the reader connects", 20)
            time.sleep(5)
            states = {feed: reader.get_feed(feed) for feed in feeds}

        current_feeds = [feed for feed, state in states.items() if state["is_current"]]
        require(current_feeds == local_feeds, "the current feeds at site A are not those with two homes there")
        author.set_online(False)
        author.set_online(True)
        follower = create_person("Follower")
        for feed in feeds:
            follower.follow_feed(feed)
        for device in (author, follower):
            wait_until(lambda: all(device.get_feed(feed)["is_current"] for feed in other_feeds), "B is current", 20)
        stale_count = sum(follower.get_feed(feed)["post_count"] < 2 for feed in other_feeds)
        require(not stale_count, f"{stale_count} of {FEED_COUNT} feeds are current at site B without their second post")
        time.sleep(5)
        split_count = sum(device.get_feed(feed)["is_current"] for feed in local_feeds for device in (author, follower))
        require(not split_count, f"{split_count} of {FEED_COUNT} feeds are current at both sites")

        for site, host, other_host in ((site_a, HOST_A, HOST_B), (site_b, HOST_B, HOST_A)):
            site.run_ip("link set wan up", f"route replace {other_host}/32 dev wan src {host}")
        with site_a.enter():
            wait_until(lambda: all(reader.get_feed(feed)["post_count"] == 2 for feed in feeds), "all posts arrive", 20)
    finally:
        for node in nodes:
            node.kill()
