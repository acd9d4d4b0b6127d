"""After a restore of the whole network from before a roster change, its devices are never current, and `network status` passes.

Steps: three relays. The operator backs up the network directory and each relay, adds a fourth relay, and a device learns
that roster. All machines are lost, and the backups are restored. `network status --wait` passes.
Expected: once the device connects, the check fails and names `network reissue-roster`, which makes the device current.
With the bug: the device's posts are saved, but no feed is current, and the check reports no problem.
--control restores the newest network directory.
"""

import json
import shutil
import subprocess
import sys

from harness import Network, Node, allocate_address, find_binary, require, run_command, wait_until


def names_remedy(*arguments):
    command = [find_binary("tangle"), "network", *arguments, "--network-dir", config]
    result = subprocess.run(command, capture_output=True, text=True)
    return result.returncode == 1 and "newer roster 2" in result.stderr and "reissue-roster" in result.stderr


with Network(3) as network:
    config, config_backup = network.directory / "config", network.directory / "config-backup"
    check_arguments = ("network", "status", "--network-dir", config, "--wait", "30s")
    device = network.create_person("Wu")
    feed = device.create_feed("Garden")
    device.publish_post(feed, "first", wait_saved=True)
    run_command("tangle", *check_arguments)
    first_relays = list(network.relays)
    shutil.copytree(config, config_backup, ignore=shutil.ignore_patterns("*.run"))
    for relay in first_relays:
        backup = f"{relay.data_directory}-backup"
        run_command("tangle", "relay", "backup", "--data-dir", relay.data_directory, "--output-dir", backup)

    address = allocate_address()
    added = json.loads(run_command("tangle", "network", "add-relay", address, "--network-dir", config, "--json"))
    network.relays.append(Node(network.directory / "relay-3", ["relay", "--config", added["config"]]))
    network.relays[3].start()
    run_command("tangle", *check_arguments)
    device.publish_post(feed, "second", wait_saved=True)

    device.set_online(False)
    for relay in network.relays:
        relay.wipe()
    if "--control" in sys.argv:
        network.relays[3].start()
    else:
        shutil.rmtree(config)
        shutil.copytree(config_backup, config)
    for relay in first_relays:
        backup = f"{relay.data_directory}-backup"
        run_command("tangle", "relay", "backup", "--data-dir", backup, "--output-dir", relay.data_directory)
        relay.start()
    run_command("tangle", *check_arguments)
    device.set_online(True)
    device.publish_post(feed, "third", wait_saved=True)

    if "--control" not in sys.argv:
        wait_until(lambda: names_remedy("status"), "network status fails with the remedy", 30)
        require(names_remedy("add-relay", address), "add-relay signed a second roster with the lost one's version")
        run_command("tangle", "network", "reissue-roster", "--network-dir", config)
    wait_until(lambda: device.get_feed(feed)["is_current"], "the device is current", 30)
    run_command("tangle", *check_arguments)
