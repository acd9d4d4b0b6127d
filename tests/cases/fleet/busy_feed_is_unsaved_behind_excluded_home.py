# Requires: root nft tc
"""A busy feed saves no post while its serving home is cut off from the two other homes.

Steps: six relays store a feed of 20 MB. Two members use a gateway that is neither a home nor a substitute. The two
substitutes receive 2 Mbit/s. The author publishes 40 kB four times a second. The first home, which serves the feed to
that gateway, is cut off from both others, and the fleet log excludes it. The author publishes a short post.
Expected: it is saved within 10 s, by the two included homes.
Actual: the gateway keeps a busy feed on the excluded home, so nothing is saved until a substitute has the whole feed.
With --control, the repeated posts have 100 bytes.
"""

import json
import os
import sys
import tempfile
import threading
import time
from pathlib import Path

from devices import get_post, wait_until_saved
from harness import Network, require, run_command, wait_until
from lan import CLONE_NEWNET, LIBC, Namespace, Relay, check_result, poll_until
from relays import run_network_command

IS_CONTROL = "--control" in sys.argv


class RoutedNetwork(Network):
    """Each relay has its own network namespace. This process and the devices are in that of their router."""

    def __enter__(self):
        self.router = Namespace()
        check_result(LIBC.setns(self.router.descriptor, CLONE_NEWNET))
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.router.run_program(
            "nft", "add table ip cut; add chain ip cut links { type filter hook forward priority 0; }"
        )
        self.router.run_program("nft", "add chain ip cut dials { type filter hook output priority 0; }")
        self.directory, self.relays = Path(tempfile.mkdtemp(prefix="tangle-case-")), []
        hosts, config = [f"10.50.{index}.2" for index in range(self.relay_count)], self.directory / "config"
        # With the weight 1, the first relay is neither a home nor a substitute.
        addresses = [f"{host}:7400@{1_000_000 if index else 1}" for index, host in enumerate(hosts)]
        output = run_command("tangle", "network", "init", "--output-dir", config, *addresses, "--json")
        self.ticket = json.loads(output)["network"]
        for index, host in enumerate(hosts):
            relay = Relay(Namespace(), self.directory / f"relay-{index}", config / f"relay-{index}.toml")
            self.router.run_ip(
                f"link add port{index} type veth peer name eth0 netns {relay.namespace.path}",
                f"addr add 10.50.{index}.1/24 dev port{index}",
                f"link set port{index} up",
            )
            relay.namespace.run_ip(
                f"addr add {host}/24 dev eth0", "link set eth0 up", f"route add default via 10.50.{index}.1"
            )
            relay.host, relay.address = host, f"{host}:7400"
            self.relays.append(relay)
            relay.start()
        for entry, relay in zip(run_network_command(self, "status", "--wait", "1m")["relays"], self.relays):
            relay.key = entry["key"]
        return self

    def list_homes(self, feed):
        addresses = [home["address"] for home in run_network_command(self, "homes", feed, "--offline")["homes"]]
        return [relay for address in addresses for relay in self.relays if relay.address == address]

    def cut_link(self, first, second):
        pair = f"{{ {first.host}, {second.host} }}"
        self.router.run_program("nft", f"add rule ip cut links ip saddr {pair} ip daddr {pair} drop")

    def move_device(self, device, gateway):
        """A device returns to its last gateway, so the filter is needed only once."""
        self.router.run_program(
            "nft", f"add rule ip cut dials ip daddr 10.50.0.0/16 ip daddr != {gateway.host} tcp flags syn drop"
        )
        self.router.run_program(
            "nft", f"add rule ip cut dials ip daddr 10.50.0.0/16 ip daddr != {gateway.host} udp dport 7400 drop"
        )
        device.set_online(False)
        device.set_online(True)
        wait_until(
            lambda: device.get_status()["relay_address"] == gateway.address, "setup: the device uses the gateway", 60
        )
        self.router.run_program("nft", "flush chain ip cut dials")

    def limit_rate(self, relay, rate):
        """Limits the traffic to relay."""
        port = f"port{self.relays.index(relay)}"
        self.router.run_program(*f"tc qdisc replace dev {port} root tbf rate {rate} burst 64k latency 50ms".split())

    def is_excluded(self, relay):
        return relay.key in (run_network_command(self, "status")["fleet_log"] or {}).get("excluded_relays", [])


def publish_repeatedly():
    while not stop_event.wait(0.25):
        author.publish_post(feed, os.urandom(50 if IS_CONTROL else 20_000).hex())


with RoutedNetwork(6) as network:
    author, follower = network.create_person("Author"), network.create_person("Follower")
    leader = run_network_command(network, "status")["fleet_log"]["leader"]
    while True:
        feed = author.create_feed("Garden")
        homes = network.list_homes(feed)
        if homes[0].key != leader:
            break
    author.add_members(feed, [follower])
    posts = [{"text": os.urandom(25_000).hex()} for _ in range(400)]
    author.call("POST", f"/feeds/{feed}/posts/batch", {"posts": posts})
    wait_until_saved(author, timeout=120)
    run_network_command(network, "status", "--wait", "2m")
    other_relays = [relay for relay in network.relays[1:] if relay not in homes]
    wait_until_saved(follower, timeout=120)
    for device in (author, follower):
        network.move_device(device, network.relays[0])
    wait_until_saved(author, follower)
    for relay in other_relays:
        network.limit_rate(relay, "2mbit")

    stop_event = threading.Event()
    publisher = threading.Thread(target=publish_repeatedly, daemon=True)
    publisher.start()
    time.sleep(2)
    for home in homes[1:]:
        network.cut_link(homes[0], home)
    wait_until(lambda: network.is_excluded(homes[0]), "setup: the log excludes the first home", 60)
    post_id = author.publish_post(feed, "Tomatoes are in")
    save_delay_s = poll_until(lambda: get_post(author, post_id)["is_saved"], 10)
    stop_event.set()
    publisher.join()
    require(save_delay_s is not None, "the post is unsaved after 10 s, although the gateway reaches two included homes")
