# Requires: root nft tc
"""A home that has crashed often stays excluded when a second home stops, so saves wait for a substitute's copy.

Steps: five relays store a feed of 10 MB, and the two that are not homes receive 1 Mbit/s. One home crashes six times,
and then runs. The fleet log delays its inclusion by 20 s. A second home stops, and the author publishes a short post.
Expected: it is saved within 10 s, by the two running homes.
Actual: it is unsaved until the delay ends, or a substitute has copied the whole feed.
With --control, the first home crashes once.
"""

import json
import os
import sys
import tempfile
import time
from pathlib import Path

from devices import get_post, wait_until_saved
from harness import Network, require, run_command, wait_until
from lan import CLONE_NEWNET, LIBC, Namespace, Relay, check_result, poll_until
from relays import run_network_command

IS_CONTROL = "--control" in sys.argv
# In about one attempt of ten, the log includes the home before its delay ends. Each attempt has a new network.
ATTEMPT_COUNT = 1 if IS_CONTROL else 4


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


def crash_home():
    """Returns a time before the exclusion that the crash causes."""
    crash_time = network.kill_relay(damped_home)
    damped_home.start()
    return crash_time


for _ in range(ATTEMPT_COUNT):
    with RoutedNetwork(5) as network:
        author = network.create_person("Author")
        feed = author.create_feed("Garden")
        posts = [{"text": os.urandom(25_000).hex()} for _ in range(200)]
        author.call("POST", f"/feeds/{feed}/posts/batch", {"posts": posts})
        wait_until_saved(author, timeout=120)
        run_network_command(network, "status", "--wait", "2m")
        damped_home, stopped_home, stable_home = homes = network.list_homes(feed)
        network.move_device(author, stable_home)
        for relay in network.relays:
            if relay not in homes:
                network.limit_rate(relay, "1mbit")

        for _ in range(1 if IS_CONTROL else 6):
            crash_time = crash_home()
        # At least 10 s of the delay must remain. A seventh crash doubles it to 40 s.
        if not IS_CONTROL and time.monotonic() - crash_time > 8:
            crash_home()
        stopped_home.kill()
        post_id = author.publish_post(feed, "Tomatoes are in")
        save_delay_s = poll_until(lambda: get_post(author, post_id)["is_saved"], 10)
        require(
            save_delay_s is not None, "the post is unsaved after 10 s, although two running homes have the whole feed"
        )
