"""If the sides of a roster fork have different versions, the higher one wins unreported, and readmits a removed relay.

Steps: 5 relays, and two copies of the network directory. While only relays 0 and 1 run, the first copy removes relay 4
with `--force --without-majority`. While only relays 2 and 3 run, the second copy adds three relays. All five run again.
Expected: `network status` in the first copy names the fork, and relay 4 stays removed after `reissue-roster` there.
With the bug: the first copy adopts the other roster without a report, and relay 4 is in service.
"""

import json
import shutil
import subprocess

from harness import Network, Node, allocate_address, find_binary, require, run_command, wait_until
from roster_forks import run_only


def run_network_command(directory, *arguments):
    return json.loads(run_command("tangle", "network", *arguments, "--network-dir", directory, "--json", timeout=60))


def query_status(directory):
    command = [find_binary("tangle"), "network", "status", "--network-dir", directory, "--json"]
    return subprocess.run(command, capture_output=True, text=True)


def list_versions():
    reports = json.loads(query_status(second_copy).stdout)["relays"]
    return [report["status"] and report["status"]["roster_version"] for report in reports]


with Network(5) as network:
    first_copy, second_copy = network.directory / "config", network.directory / "config-copy"
    removed_address = run_network_command(first_copy, "status", "--wait", "30s")["relays"][4]["address"]
    shutil.copytree(first_copy, second_copy)
    run_only(network, network.relays[:2])
    run_network_command(first_copy, "remove-relay", removed_address, "--force", "--without-majority")
    run_only(network, network.relays[2:4])
    for index in range(3):
        address = allocate_address()
        config_path = run_network_command(second_copy, "add-relay", address, "--without-majority")["config"]
        network.relays.append(Node(network.directory / f"added-{index}", ["relay", "--config", config_path]))
        network.relays[-1].start()
    # Relay 4 keeps the roster that it gets first, so it meets the second copy's before the others start.
    run_only(network, network.relays[2:])
    wait_until(lambda: list_versions()[2:] == [4] * 6, "the second copy's relays have its roster", 30)
    run_only(network, network.relays)
    wait_until(lambda: json.loads(query_status(second_copy).stdout)["reachable_count"] == 8, "all relays answer", 30)
    versions = list_versions()
    require(versions == [3] * 2 + [4] * 6, f"the relays that saw the removal did not keep their roster: {versions}")
    for directory in (first_copy, second_copy):
        result = query_status(directory)
        require(result.returncode == 1 and "two rosters" in result.stderr, f"{directory.name} does not report the fork")
    run_network_command(first_copy, "reissue-roster")
    for directory in (first_copy, second_copy):
        reports = run_network_command(directory, "status")["relays"]
        require(all(report["address"] != removed_address for report in reports), "the removed relay is listed again")
        draining_flags = [report["is_draining"] for report in reports]
        require(draining_flags == [False] * 4 + [True] * 3, "expected 4 relays in service and the added 3 draining")
