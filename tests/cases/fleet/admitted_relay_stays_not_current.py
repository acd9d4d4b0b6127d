# Requires: root nft
"""Devices that stay on a provisional relay must become current once it has entered the roster.

Steps: during an outage, six members connect to a provisional relay. The uplink returns for that relay alone, and
`network status` adds it to the roster.
Expected: all devices are current, and their posts saved.
With the bug: they stay not current until they reconnect.
--control reconnects each device.
"""

import sys

from harness import wait_for_convergence, wait_until
from lan import Lan

with Lan(3) as lan:
    devices, (feed,) = lan.provision_people(6, [list(range(6))])
    lan.cut_uplink()
    relay_host = lan.create_host()
    added = relay_host.run_json("network", "add-relay", "--network-dir", lan.config, f"{relay_host.host}:7400")
    lan.start_relay(relay_host.namespace, added["config"])
    for device in devices:
        device.arguments.append("--no-discovery")
        device.start()
        device.run_json("connect", added["network"])
        device.publish_post(feed, "during the outage")
    wait_for_convergence(feed, devices)
    lan.cut_uplink([relay_host])
    wait_until(
        lambda: len(relay_host.run_json("network", "status", "--network-dir", lan.config)["relays"]) == 4,
        "setup: the roster lists the provisional relay",
        30,
    )
    for device in devices:
        wait_until(lambda: device.get_status()["unsaved_count"] == 0, "unsaved_count is 0", 30)
        if "--control" in sys.argv:
            device.set_online(False)
            device.set_online(True)
        wait_until(lambda: device.get_status()["is_current"], "the device is current", 20)
