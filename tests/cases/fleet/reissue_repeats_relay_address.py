"""A reissued roster lists one address twice, and `remove-relay ADDRESS` then removes the relay in service.

Steps: 5 relays. While only 0 and 1 run, the first network directory removes relay 4 and adds a relay at a new address.
While only 2 to 4 run, its copy adds that address and 3 others. The machine runs the first directory's configuration.
All run again. Run `reissue-roster --force`, and as it advises `remove-relay` for each draining relay's address.
Expected: the 5 relays of the first directory stay, or the command refuses the ambiguous address.
With the bug: it removes the running relay and says that it can be shut down. The draining one stays.
--control gives the copy a different address.
"""

import json
import shutil
import subprocess
import sys

from harness import Network, Node, allocate_address, find_binary, require, run_command


def run_network_command(directory, *arguments):
    return json.loads(run_command("tangle", "network", *arguments, "--network-dir", directory, "--json", timeout=60))


def run_only(running_relays):
    for relay in network.relays:
        relay.kill()
    for relay in running_relays:
        relay.start()


def add_relay(directory, address, is_started=True):
    config_path = run_network_command(directory, "add-relay", address, "--without-majority")["config"]
    if is_started:
        data_directory = network.directory / f"relay-{len(network.relays)}"
        network.relays.append(Node(data_directory, ["relay", "--config", config_path]))
        network.relays[-1].start()


def list_addresses(is_draining):
    reports = run_network_command(first_copy, "status")["relays"]
    return [report["address"] for report in reports if report["is_draining"] == is_draining]


with Network(5) as network:
    first_copy, second_copy = network.directory / "config", network.directory / "config-copy"
    removed_address = run_network_command(first_copy, "status", "--wait", "30s")["relays"][4]["address"]
    shutil.copytree(first_copy, second_copy)
    run_only(network.relays[:2])
    run_network_command(first_copy, "remove-relay", removed_address, "--force", "--without-majority")
    shared_address = allocate_address()
    add_relay(first_copy, shared_address)
    run_only(network.relays[2:5])
    is_control = "--control" in sys.argv
    add_relay(second_copy, allocate_address() if is_control else shared_address, is_started=is_control)
    for _ in range(3):
        add_relay(second_copy, allocate_address())
    run_only(network.relays)
    run_network_command(first_copy, "reissue-roster", "--force")
    expected = list_addresses(is_draining=False)
    for address in list_addresses(is_draining=True):
        command = [find_binary("tangle"), "network", "remove-relay", address, "--network-dir", first_copy]
        subprocess.run(command, capture_output=True, timeout=60)
    actual = list_addresses(is_draining=False)
    require(actual == expected, f"remove-relay removed {set(expected) - set(actual)}, which was in service")
