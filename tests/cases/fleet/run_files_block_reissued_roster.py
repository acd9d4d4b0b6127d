"""`network reissue-roster` ignores the lost roster version in the relays' run files, so no feed becomes current.

Steps: three relays. After a backup, the operator adds a relay and removes it (rosters 2 to 4). The data directories
and `roster.toml` are restored, while each `CONFIG.run` stays. The operator runs `reissue-roster`.
Expected: a new device is current.
With the bug: every relay stays "catching up with the other relays", and nothing names version 4.
--control deletes the run files.
"""

import json
import sys

from harness import Network, Node, allocate_address, require, run_command, wait_until


def run_network_command(*arguments):
    return json.loads(run_command("tangle", "network", *arguments, "--network-dir", config, "--json"))


with Network(3) as network:
    config = network.directory / "config"
    run_network_command("status", "--wait", "30s")
    first_roster = (config / "roster.toml").read_text()
    for relay in network.relays:
        backup = f"{relay.data_directory}-backup"
        run_command("tangle", "relay", "backup", "--data-dir", relay.data_directory, "--output-dir", backup)
    address = allocate_address()
    config_path = run_network_command("add-relay", address)["config"]
    network.relays.append(Node(network.directory / "added", ["relay", "--config", config_path]))
    network.relays[3].start()
    run_network_command("remove-relay", address)
    for relay in network.relays:
        relay.wipe()
    (config / "roster.toml").write_text(first_roster)
    if "--control" in sys.argv:
        for path in config.glob("*.run"):
            path.unlink()
    for relay in network.relays[:3]:
        backup = f"{relay.data_directory}-backup"
        run_command("tangle", "relay", "backup", "--data-dir", backup, "--output-dir", relay.data_directory)
        relay.start()
    if "--control" not in sys.argv:
        require("roster 4 is missing" in str(run_network_command("status")), "no relay names the lost roster")
    run_network_command("reissue-roster")
    device = network.create_person("Wu")
    feed = device.create_feed("Garden")
    wait_until(lambda: device.get_feed(feed)["is_current"], "the feed is current after reissue-roster", 30)
