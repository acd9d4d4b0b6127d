# Requires: root nft tc
"""The exclusion of a home that was briefly short of CPU makes saves wait for a substitute's copy of the whole feed.

Steps: 20 relays store a feed of 10 MB. The relays that are no homes of it receive 4 Mbit/s. One home is killed. A second
one is short of CPU for 5 s, and then recovers. The author publishes a post.
Expected: the two running homes, which are idle and have the whole feed, save the post at once.
Actual: the second home stays excluded for 30 s, and the save waits until a substitute has copied the feed.
With --control, the second home is not short of CPU.
"""

import json
import os
import signal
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


def starve_relay(relay, duration_s):
    """Each pause is shorter than the timeouts of connections, and than a stall."""
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        relay.process.send_signal(signal.SIGSTOP)
        time.sleep(0.6)
        relay.process.send_signal(signal.SIGCONT)
        time.sleep(0.03)


with RoutedNetwork(20) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    for _ in range(5):
        posts = [{"text": os.urandom(1000).hex()} for _ in range(1000)]
        author.call("POST", f"/feeds/{feed}/posts/batch", {"posts": posts})
    wait_until_saved(author, timeout=120)
    run_network_command(network, "status", "--wait", "1m")
    killed_home, starved_home, healthy_home = homes = network.list_homes(feed)
    network.move_device(author, healthy_home)
    for relay in set(network.relays) - set(homes):
        network.limit_rate(relay, "4mbit")

    killed_home.kill()
    time.sleep(3)
    if "--control" not in sys.argv:
        starve_relay(starved_home, 5)
    time.sleep(1)
    author.publish_post(feed, "Tomatoes are in")
    seconds = poll_until(lambda: author.get_status()["unsaved_count"] == 0, 10)
    require(seconds is not None, "the post is not saved after 10 s, although two idle homes have the whole feed")
