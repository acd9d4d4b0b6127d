# Requires: root
# Expected failure: the feed of three healthy homes is not current
# Racy: 3 of 17 runs under load passed.
"""One relay that returns over a slow link stops the currentness of every feed, if another relay is still unreachable.

Steps: five relays store 2,000 feeds. Two relays hang, neither of them a home of the reader or of its feed. One resumes after
5 s, with an uplink of 64 kbit/s. The reader then reconnects once a second.
Expected: the reader is current at once, since its three homes have been connected and included throughout.
Actual: all reads wait for the slow relay's inventory, for up to 54 s. The two relays count as the other side of a partition,
and so as the holders of every feed there.
With --control the relay that stays down is killed instead, which its peers do not take for a timeout.
"""

import json
import sys
import tempfile
import time
from pathlib import Path

from devices import wait_until_saved
from harness import Network, require, run_command
from lan import CLONE_NEWNET, LIBC, Namespace, Relay, check_result, poll_until
from relays import run_network_command


class RoutedNetwork(Network):
    """Each relay has its own network namespace. This process and the devices are in that of their router."""

    def __enter__(self):
        router = Namespace()
        check_result(LIBC.setns(router.descriptor, CLONE_NEWNET))
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        self.directory, self.relays = Path(tempfile.mkdtemp(prefix="tangle-case-")), []
        addresses, config = [f"10.50.{index}.2:7400" for index in range(self.relay_count)], self.directory / "config"
        output = run_command("tangle", "network", "init", "--output-dir", config, *addresses, "--json")
        self.ticket = json.loads(output)["network"]
        for index, address in enumerate(addresses):
            relay = Relay(Namespace(), self.directory / f"relay-{index}", config / f"relay-{index}.toml")
            router.run_ip(
                f"link add port{index} type veth peer name eth0 netns {relay.namespace.path}",
                f"addr add 10.50.{index}.1/24 dev port{index}",
                f"link set port{index} up",
            )
            relay.namespace.run_ip(
                f"addr add 10.50.{index}.2/24 dev eth0",
                "link set eth0 gso_max_segs 1 up",
                f"route add default via 10.50.{index}.1",
            )
            relay.address = address
            self.relays.append(relay)
            relay.start()
        run_network_command(self, "status", "--wait", "30s")
        return self

    def list_homes(self, tangle):
        return {home["address"] for home in run_network_command(self, "homes", tangle, "--offline")["homes"]}


with RoutedNetwork(5) as network:
    author, reader = map(network.create_person, ["Author", "Reader"])
    feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(2000)]
    homes = network.list_homes(reader.identity)
    feed = next(feed for feed in feeds if network.list_homes(feed) == homes)
    author.publish_post(feed, "Tomatoes are in", wait_saved=True)
    reader.follow_feed(feed)
    wait_until_saved(author, reader)
    author.kill()

    slow_relay, lost_relay = (relay for relay in network.relays if relay.address not in homes)
    if "--control" in sys.argv:
        lost_relay.kill()
    else:
        lost_relay.pause()
    slow_relay.pause()
    time.sleep(5)
    require(reader.get_status()["relay_address"] in homes, "the reader has not moved to a running relay")
    slow_relay.namespace.run_program(*"tc qdisc add dev eth0 root tbf rate 64kbit burst 4000 latency 200ms".split())
    slow_relay.resume()

    for _ in range(15):
        time.sleep(1)
        reader.set_online(False)
        reader.set_online(True)
        seconds = poll_until(lambda: reader.get_feed(feed)["is_current"], 5)
        require(seconds is not None, "the feed of three healthy homes is not current 5 s after a reconnect")
