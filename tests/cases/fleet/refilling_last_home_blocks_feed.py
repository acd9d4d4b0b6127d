# Requires: root nft tc
"""Gateways prefer a home that is still catching up to two acting substitutes that have the whole feed.

Steps: with one home of seven relays down, 4,000 posts of 2 kB are saved. The two other homes are killed 5 s apart, and
substitutes take over. The first home then returns over 1 Mbit/s. A new reader follows the feed, and the author posts.
Expected: the substitutes go on serving the feed until that home has caught up.
Actual: all channels go to that home. The reader is not current, and the post is not saved, until its catch-up ends.
With --control, the first home stays down, which is the greater fault.
"""

import json
import os
import sys
import tempfile
import time
from pathlib import Path

from devices import wait_until_saved
from harness import Network, require, run_command, wait_until
from lan import CLONE_NEWNET, LIBC, Namespace, Relay, check_result, poll_until
from relays import run_network_command


class RoutedNetwork(Network):
    """Each relay has its own network namespace. This process and the devices are in that of their router."""

    def __enter__(self):
        self.router = Namespace()
        check_result(LIBC.setns(self.router.descriptor, CLONE_NEWNET))
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.router.run_program("nft", "add table ip cut")
        self.router.run_program("nft", "add chain ip cut dials { type filter hook output priority 0; }")
        self.directory, self.relays = Path(tempfile.mkdtemp(prefix="tangle-case-")), []
        hosts, config = [f"10.50.{index}.2" for index in range(self.relay_count)], self.directory / "config"
        output = run_command(
            "tangle", "network", "init", "--output-dir", config, *(f"{h}:7400" for h in hosts), "--json"
        )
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


def is_feed_working():
    return reader.get_feed(feed)["is_current"] and author.get_status()["unsaved_count"] == 0


with RoutedNetwork(7) as network:
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed = author.create_feed("Garden", is_public=True)
    wait_until_saved(author, reader)
    returning_home, *other_homes = homes = network.list_homes(feed)
    for device in (author, reader):
        network.move_device(device, next(relay for relay in network.relays if relay not in homes))
    returning_home.kill()
    for _ in range(4):
        posts = [{"text": os.urandom(1000).hex()} for _ in range(1000)]
        author.call("POST", f"/feeds/{feed}/posts/batch", {"posts": posts})
    wait_until_saved(author, timeout=120)
    for home in other_homes:
        time.sleep(5)
        home.kill()
    time.sleep(3)
    wait_until_saved(author)

    if "--control" not in sys.argv:
        network.limit_rate(returning_home, "1mbit")
        returning_home.start()
    time.sleep(4)
    reader.follow_feed(feed)
    author.publish_post(feed, "Tomatoes are in")
    seconds = poll_until(is_feed_working, 10, 0.2)
    state, unsaved_count = reader.get_feed(feed), author.get_status()["unsaved_count"]
    require(
        seconds is not None,
        f"the reader has {state['post_count']} of 4000 posts after 10 s "
        f"(is_current {state['is_current']}, the author's unsaved_count {unsaved_count})",
    )
