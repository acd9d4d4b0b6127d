"""`network status` merges the rosters of forced additions on both sides of a partition.

Steps: 4 relays, and two copies of the network directory. While only relays 0 and 1 run, the first copy runs
`add-relay --without-majority`. While only relays 2 and 3 run, the second copy does. All four run again.
Expected: `network status` lists the same relays from both copies.
With the bug: each lists another fifth relay under version 2.
--control leaves all relays running.
"""

import json
import shutil
import subprocess
import sys

from harness import Network, allocate_address, find_binary, require, run_command


def list_addresses(directory):
    """The command prints the status, and exits 1 if a relay has detected the fork."""
    command = [find_binary("tangle"), "network", "status", "--network-dir", directory, "--json"]
    status = json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=60).stdout)
    return {report["address"] for report in status["relays"]}


def run_only(network, running_relays):
    for relay in network.relays:
        if relay not in running_relays and "--control" not in sys.argv:
            relay.kill()
    for relay in running_relays:
        if not relay.process:
            relay.start()


with Network(4) as network:
    directories = [network.directory / "config", network.directory / "config-copy"]
    run_command("tangle", "network", "status", "--network-dir", directories[0], "--wait", "30s")
    shutil.copytree(*directories)
    for index in range(2):
        address = allocate_address()
        run_only(network, network.relays[2 * index : 2 * index + 2])
        run_command(
            "tangle", "network", "add-relay", address, "--without-majority", "--network-dir", directories[index]
        )
    run_only(network, network.relays)
    addresses = list_addresses(directories[0])
    require(len(addresses) == 6 and addresses == list_addresses(directories[1]), "the roster stays forked")
    for directory in directories:
        run_command("tangle", "network", "status", "--network-dir", directory)
