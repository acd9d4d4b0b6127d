# Variants: --overwrite --reported
"""Roster changes from two copies of the network directory both succeed with one version, and the roster stays forked.

Steps: 4 relays, and two copies of the network directory, as with two operators or a restored backup. Relays 2 and 3
are stopped, and the first copy runs `add-relay`. Then only relays 2 and 3 run, and the second copy runs
`add-relay`. All six relays run again, and both copies run `network status --wait`.
Expected: a command refuses for lack of a majority, or all relays come to one roster that has both changes.
With the bug: both exit 0 with roster version 2. Each copy lists another fifth relay for good, and the check never
passes.
--overwrite makes the first change `remove-relay --force` of relay 3, and runs `add-relay` three times from the
second copy. The removed relay is then a member of the roster again, and the check passes.
--reported is the same, once a device has reported the first copy's roster to relay 2 or 3.
--control leaves all relays running.
"""

import json
import shutil
import subprocess
import sys
import time

from harness import Network, Node, allocate_address, find_binary, require, wait_until

IS_CONTROL = "--control" in sys.argv
IS_REPORTED = "--reported" in sys.argv
IS_OVERWRITE = IS_REPORTED or "--overwrite" in sys.argv


def run_network_command(directory, *arguments):
    command = [find_binary("tangle"), "network", *arguments, "--network-dir", directory, "--json"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    if result.returncode and arguments[0] != "status":
        require("a roster change needs a majority" in result.stderr, f"{arguments[0]} failed: {result.stderr}")
    return result.returncode, json.loads(result.stdout or "null")


def add_relay(network, directory):
    """Returns the address of the added and started relay, or None if the command lacked a majority."""
    address = allocate_address()
    exit_code, result = run_network_command(directory, "add-relay", address)
    if exit_code:
        return None
    data_directory = network.directory / f"relay-{len(network.relays)}"
    network.relays.append(Node(data_directory, ["relay", "--config", result["config"]]))
    network.relays[-1].start()
    return address


def run_only(network, running_relays):
    for relay in network.relays:
        if relay not in running_relays and not IS_CONTROL:
            relay.kill()
    for relay in running_relays:
        if not relay.process:
            relay.start()


with Network(4) as network:
    first_directory, second_directory = network.directory / "config", network.directory / "config-copy"
    author = network.create_person("Author")
    for index in range(20):
        author.publish_post(author.create_feed(f"Feed {index}"), "text", wait_saved=True)
    status = run_network_command(first_directory, "status", "--wait", "30s")[1]
    expected_addresses = {report["address"] for report in status["relays"]}
    shutil.copytree(first_directory, second_directory)

    run_only(network, network.relays[:2])
    if IS_OVERWRITE:
        removed_address = status["relays"][3]["address"]
        if run_network_command(first_directory, "remove-relay", removed_address, "--force")[0] == 0:
            expected_addresses.remove(removed_address)
    else:
        expected_addresses.add(add_relay(network, first_directory))
    if IS_REPORTED:
        # The device gets the new roster at the relay's next tick.
        time.sleep(2)
    run_only(network, network.relays[2:4])
    if IS_REPORTED:
        wait_until(lambda: "newer roster" in (author.get_status()["relay_refusal"] or ""), "the roster is reported", 30)
    expected_addresses.update(add_relay(network, second_directory) for _ in range(3 if IS_OVERWRITE else 1))
    expected_addresses.discard(None)
    run_only(network, network.relays)

    for directory in (first_directory, second_directory):
        exit_code, status = run_network_command(directory, "status", "--wait", "15s")
        addresses = {report["address"] for report in status["relays"]}
        require(
            exit_code == 0 and addresses == expected_addresses,
            f"status --wait exited {exit_code}; roster {status['roster_version']} lacks "
            f"{len(expected_addresses - addresses)} added relays and lists "
            f"{len(addresses - expected_addresses)} removed ones",
        )
