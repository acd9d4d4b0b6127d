# Expected failure: connected to a removed relay
"""A new device with an old ticket trusts a relay that has been removed from the roster.

Steps: one of four relays stops, and the operator removes it with --force. The others stop, and the removed relay starts
with its old disk. A new person connects with the first ticket.
Expected: the device does not use the removed relay.
--control does not start the removed relay.
"""

import sys
import time
import tomllib

from harness import Network, require, run_command

with Network(4) as network:
    directory_options = ["--network-dir", network.directory / "config"]
    run_command("tangle", "network", "status", *directory_options, "--wait", "1m")
    removed_relay = network.relays[0]
    removed_relay.kill()
    roster = tomllib.loads((network.directory / "config" / "relay-0.toml").read_text())["signed_roster"]["roster"]
    run_command("tangle", "network", "remove-relay", roster["relays"][0]["address"], "--force", *directory_options)
    for relay in network.relays:
        relay.kill()
    if "--control" not in sys.argv:
        removed_relay.start()
    device = network.create_person("Newcomer")
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        require(not device.get_status()["is_connected"], "the device is connected to a removed relay")
        time.sleep(0.1)
