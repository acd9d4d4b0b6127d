# Requires: root
"""A recovery that reached no relay publishes its key when they return, and a stolen `manage` key revokes that.

Steps: a thief has the only `manage` device, and revokes each new key that it lists. The owner recovers with --network
while the relays are down, behind a link with a round trip of 400 ms. The relays start.
Expected: the new key stays live.
--control keeps the relays running.
"""

import contextlib
import json
import sys
import time

from harness import ApiError, Device, Network, require, run_command, wait_until
from link import RELAY_HOST, Link


def start_device(name: str, *arguments: str, stdin: str = "") -> tuple[Device, dict]:
    options = ["--network", network.ticket, "--data-dir", network.directory / name, "--json"]
    created = json.loads(run_command("tangle", "init", *arguments, *options, stdin=stdin))
    network.devices.append(Device(network.directory / name, created))
    network.devices[-1].start()
    return network.devices[-1], created


link = Link()
with Network(3, RELAY_HOST) as network:
    stolen, created = start_device("stolen", "--name", "Owner")
    wait_until(lambda: stolen.get_status()["unsaved_count"] == 0, "setup: the identity is saved", 30)
    stopped_relays = [] if "--control" in sys.argv else network.relays
    for relay in stopped_relays:
        relay.kill()
    link.settings[:] = (400, 5, 0)
    with link.enter_device_namespace():
        recovered, _ = start_device("recovered", "--recover", stdin=created["recovery_phrase"])
        recovered.set_online(False)
    for relay in stopped_relays:
        relay.start()
    wait_until(lambda: (status := stolen.get_status())["is_current"] or status["is_revoked"], "setup: a relay", 60)
    with link.enter_device_namespace():
        recovered.set_online(True)
    wait_until(lambda: len(stolen.call("GET", "/devices")["devices"]) > 1, "setup: the thief lists the new key", 60)
    with contextlib.suppress(ApiError):
        stolen.call("DELETE", f"/devices/{recovered.key}")
    time.sleep(6)
    with link.enter_device_namespace():
        require(not recovered.get_status()["is_revoked"], "the stolen key revoked the recovered key")
