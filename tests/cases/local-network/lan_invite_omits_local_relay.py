# Requires: root nft
"""An invite must work through the only reachable relay, to which its issuer is connected, under client isolation."""

import sys
import time

from harness import require, wait_until
from lan import Lan, poll_until

remote_relay_count = int(sys.argv[1]) if len(sys.argv) > 1 else 3

with Lan(remote_relay_count) as lan:
    relay_host, newcomer = lan.create_host(), lan.create_host()
    relay_host.run_json("network", "add-relay", "--network-dir", lan.config, f"{relay_host.host}:7400")
    lan.start_relay(relay_host.namespace, lan.config / f"relay-{remote_relay_count}.toml")
    owner = lan.create_person("Owner")
    feed = owner.create_feed("Compound")
    for device in (owner, newcomer):
        lan.router.run_program("bridge", "link", "set", "dev", device.port_name, "isolated", "on")
    time.sleep(4)
    lan.cut_uplink()
    time.sleep(4)
    wait_until(lambda: owner.get_status()["is_connected"], "the issuer is connected to the LAN relay", 40)
    newcomer.initialize_identity(
        "--name", "Newcomer", "--join", owner.run_json("feed", "invite", feed)["ticket"]
    ).start()
    elapsed_s = poll_until(lambda: newcomer.get_feed(feed)["role"] == "writer", 25)
    require(elapsed_s is not None, f"no role within 25 s; is_connected is {newcomer.get_status()['is_connected']}")
