"""`network homes` prints the homes of a roster that no relay uses, without a note, if the newer roster is a fork.

Steps: 5 relays. While only 0 and 1 run, the first network directory removes relay 4. While only 2 to 4 run, its copy
removes relays 0 and 1. All run again and adopt the copy's roster. Run `network homes` in the first directory.
Expected: it prints the actual homes, or reports the fork as `network status` does.
With the bug: it exits 0 with an empty stderr, and lists removed relays as homes.
--control leaves out the first removal.
"""

import json
import shutil
import subprocess
import sys

from harness import Network, find_binary, require, run_command


def run_network_command(directory, *arguments):
    return json.loads(run_command("tangle", "network", *arguments, "--network-dir", directory, "--json", timeout=60))


def run_only(running_relays):
    for relay in network.relays:
        relay.kill()
    for relay in running_relays:
        relay.start()


with Network(5) as network:
    first_copy, second_copy = network.directory / "config", network.directory / "config-copy"
    addresses = [report["address"] for report in run_network_command(first_copy, "status", "--wait", "30s")["relays"]]
    shutil.copytree(first_copy, second_copy)
    if "--control" not in sys.argv:
        run_only(network.relays[:2])
        run_network_command(first_copy, "remove-relay", addresses[4], "--force", "--without-majority")
    run_only(network.relays[2:])
    for address in addresses[:2]:
        run_network_command(second_copy, "remove-relay", address, "--force")
    run_only(network.relays)
    feed = network.create_person("Wu").create_feed("Garden")
    expected = run_network_command(second_copy, "homes", feed)
    command = [find_binary("tangle"), "network", "homes", feed, "--network-dir", first_copy]
    result = subprocess.run(command, capture_output=True, text=True)
    is_correct = result.stdout.split() == [home["address"] for home in expected["homes"]]
    require(
        is_correct or "two rosters" in result.stderr, f"network homes prints outdated homes: {result.stdout.split()}"
    )
