# Requires: root nft
"""`network reissue-roster` cannot end a fork while the reachable relays are split evenly between its two versions.

Steps: 5 relays in a private network namespace. Relays 0 and 1 are cut off from the others, and the operator reaches all.
While only 0 and 1 run, the first network directory removes relay 4 (roster 3). While only 2 to 4 run, its copy removes
relays 0 and 1 (roster 5). All run again. `network status` in the first directory recommends `reissue-roster`.
Expected: that command succeeds with --force, which readmits 0 and 1, since all 4 relays of its roster answer.
With the bug: only 2 of 4 reserve the median version, so it reports a concurrent change, also with --without-majority.
--control ends the partition first.
"""

import ctypes
import json
import os
import shutil
import subprocess
import sys

from harness import Network, find_binary, require, run_command

CLONE_NEWNET = 0x40000000
GROUP_IDS = (60001, 60002)


def run_network_command(directory, *arguments):
    return json.loads(run_command("tangle", "network", *arguments, "--network-dir", directory, "--json", timeout=60))


def try_network_command(*arguments):
    command = [find_binary("tangle"), "network", *arguments, "--network-dir", first_copy]
    result = subprocess.run(command, capture_output=True, text=True)
    print(arguments, result.returncode, result.stderr.strip())
    return result.returncode == 0


def run_only(running_relays):
    for index, relay in enumerate(network.relays):
        relay.kill()
        if relay in running_relays:
            os.setregid(GROUP_IDS[index >= 2], GROUP_IDS[index >= 2])
            relay.start()
            os.setregid(0, 0)


require(ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0, "unshare(CLONE_NEWNET) failed")
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Network(5) as network:
    first_copy, second_copy = network.directory / "config", network.directory / "config-copy"
    addresses = [report["address"] for report in run_network_command(first_copy, "status", "--wait", "30s")["relays"]]
    shutil.copytree(first_copy, second_copy)
    ports = [address.split(":")[1] for address in addresses]
    rules = "add table inet partition\nadd chain inet partition output { type filter hook output priority 0; }\n"
    for group_id, blocked_ports in zip(GROUP_IDS, (ports[2:], ports[:2])):
        rules += f"add rule inet partition output meta skgid {group_id} th dport {{ {','.join(blocked_ports)} }} drop\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    run_only(network.relays[:2])
    run_network_command(first_copy, "remove-relay", addresses[4], "--force", "--without-majority")
    run_only(network.relays[2:])
    for address in addresses[:2]:
        run_network_command(second_copy, "remove-relay", address, "--force")
    if "--control" in sys.argv:
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
    run_only(network.relays)
    require(not try_network_command("status"), "network status does not report the fork")
    require(try_network_command("reissue-roster", "--force"), "reissue-roster cannot end the fork")
