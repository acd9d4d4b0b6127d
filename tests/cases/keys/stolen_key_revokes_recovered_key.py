# Requires: root
"""After a recovery without a network, the stolen manage key revokes the new key. Requires root.

Steps, with 3 relays and a link with a round trip of 400 ms for the new device:
1. A thief has the only `manage` device. Its daemon runs, and a script revokes each new key in `GET /v1/devices`.
2. The owner runs `init --recover` without --network, starts the daemon, and joins the network. If the device
   asks for it, she repeats the recovery with the phrase.

Expected: the new key is live, and publishes a post.
With the bug: the new key is revoked, and gets a 403.
--control passes --network to the recovery.
"""

import json
import os
import sys
import time

from harness import ApiError, Device, Network, require, run_command, wait_until
from link import RELAY_HOST, Link

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

link = Link()
with Network(3, RELAY_HOST) as network:

    def start_device(name: str, *arguments: str, stdin: str = "") -> tuple[Device, dict]:
        created = json.loads(
            run_command("tangle", "init", *arguments, "--data-dir", network.directory / name, "--json", stdin=stdin)
        )
        network.devices.append(Device(network.directory / name, created))
        network.devices[-1].start()
        return network.devices[-1], created

    stolen, created = start_device("stolen", "--name", "Owner", "--network", network.ticket)
    feed = stolen.create_feed("Garden", is_public=True)
    stolen.publish_post(feed, "before the theft", wait_saved=True)
    link.settings[:] = (400, 5, 0)
    with link.enter_device_namespace():
        network_arguments = ["--network", network.ticket] if "--control" in sys.argv else []
        recovered, _ = start_device("recovered", "--recover", *network_arguments, stdin=created["recovery_phrase"])
        try:
            recovered.call("PUT", "/network", {"is_online": True, "ticket": network.ticket})
        except ApiError as error:
            require("recovery_not_repeated" in str(error), f"joining the network failed: {error}")
            recovered.kill()
            arguments = ("--recover", "--network", network.ticket)
            recovered, _ = start_device("recovered", *arguments, stdin=created["recovery_phrase"])
    wait_until(lambda: len(stolen.call("GET", "/devices")["devices"]) > 1, "the stolen device lists the new key", 20)
    try:
        stolen.call("DELETE", f"/devices/{recovered.key}")
    except ApiError as error:
        print(f"the thief's revocation failed: {error}")
    time.sleep(6)
    print(f"stolen device: is_revoked {stolen.get_status()['is_revoked']}")
    with link.enter_device_namespace():
        status = recovered.get_status()
        print(f"new device: is_revoked {status['is_revoked']}, access_warnings {status['access_warnings']}")
        require(
            not status["is_revoked"] and not recovered.is_publish_refused(feed),
            "the stolen key revoked the recovered key",
        )
