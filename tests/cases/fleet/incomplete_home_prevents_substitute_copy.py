# Requires: root nft tc
"""A returning home that is still incomplete prevents a substitute's copy, so two later failures block the feed.

Steps: with one home of five relays down, 4,000 posts of 1 kB are saved. That home returns over 256 kbit/s. The two
other homes then fail 15 s apart, and a new reader follows the feed.
Expected: a substitute copies the feed between the failures, and the reader gets all posts.
Actual: the log includes the incomplete home, and no substitute copies. The reader gets only a part of the posts.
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

IS_CONTROL = "--control" in sys.argv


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

    def get_fleet_log(self):
        return run_network_command(self, "status")["fleet_log"]

    def is_included(self, relay):
        """excluded_relays lists only the relays that have answered."""
        status = run_network_command(self, "status")
        fleet_log, has_answered = status["fleet_log"], status["relays"][self.relays.index(relay)]["status"]
        return has_answered and fleet_log["is_settled"] and relay.key not in fleet_log["excluded_relays"]

    def kill_relay(self, relay):
        """Returns the time of the kill, once the log has a new view."""
        wait_until(lambda: self.is_included(relay), "setup: the log includes the relay", 180)
        view = self.get_fleet_log()["view"]
        kill_time = time.monotonic()
        relay.kill()
        wait_until(lambda: self.get_fleet_log()["view"] > view, "setup: the log excludes the relay", 60)
        return kill_time


def count_texts():
    return sum(bool(post["text"]) for post in reader.read_timeline(feed)) if reader.get_feed(feed)["post_count"] else 0


with RoutedNetwork(5) as network:
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed = author.create_feed("Garden", is_public=True)
    wait_until_saved(author, reader)
    slow_home, *complete_homes = homes = network.list_homes(feed)
    network.move_device(reader, next(relay for relay in network.relays if relay not in homes))
    network.kill_relay(slow_home)
    for _ in range(4):
        author.call(
            "POST", f"/feeds/{feed}/posts/batch", {"posts": [{"text": os.urandom(500).hex()} for _ in range(1000)]}
        )
    wait_until_saved(author, timeout=120)
    author.kill()

    if not IS_CONTROL:
        network.limit_rate(slow_home, "256kbit")
        view = network.get_fleet_log()["view"]
        slow_home.start()
        # A fix may keep the incomplete home excluded.
        poll_until(lambda: network.get_fleet_log()["view"] > view, 30, 0.5)
    complete_homes[0].kill()
    time.sleep(15)
    complete_homes[1].kill()
    reader.follow_feed(feed)
    poll_until(lambda: count_texts() == 4000, 15, 1)
    text_count = count_texts()
    require(text_count == 4000, f"the reader has {text_count} of 4000 saved texts 15 s after the last failure")
