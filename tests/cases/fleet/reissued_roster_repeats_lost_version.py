"""`network reissue-roster` signs a version that a lost roster has too, and a device with that one cannot save posts.

Steps: three relays, and a backup of the network directory. The operator replaces relays 0 and 1 (rosters 2 to 7).
One device stops at roster 6, another at 7. The network is restored to roster 1. The first device connects, and the
operator runs `reissue-roster` as told. The second device connects and posts.
Expected: its post is saved.
With the bug: the new roster has version 7 too, so the device keeps the lost one, and its post stays unsaved.
--control runs `reissue-roster` twice.
"""

import json
import shutil
import sys
import time

from harness import Network, Node, allocate_address, run_command, wait_until


def run_network_command(*arguments):
    return json.loads(run_command("tangle", "network", *arguments, "--network-dir", config, "--json"))


def add_relay():
    address = allocate_address()
    config_path = run_network_command("add-relay", address)["config"]
    network.relays.append(Node(network.directory / f"relay-{len(network.relays)}", ["relay", "--config", config_path]))
    network.relays[-1].start()
    run_network_command("status", "--wait", "30s")


with Network(3) as network:
    config, config_backup = network.directory / "config", network.directory / "config-backup"
    first_device, second_device = network.create_person("Wu"), network.create_person("Li")
    first_feed, second_feed = first_device.create_feed("Garden"), second_device.create_feed("Kitchen")
    reports = run_network_command("status", "--wait", "30s")["relays"]
    shutil.copytree(config, config_backup, ignore=shutil.ignore_patterns("*.run"))
    for relay in network.relays:
        backup = f"{relay.data_directory}-backup"
        run_command("tangle", "relay", "backup", "--data-dir", relay.data_directory, "--output-dir", backup)
    add_relay()
    for report in reports[:2]:
        run_network_command("remove-relay", report["address"])
    first_device.publish_post(first_feed, "under roster 6", wait_saved=True)
    time.sleep(1)
    first_device.set_online(False)
    add_relay()
    second_device.publish_post(second_feed, "under roster 7", wait_saved=True)
    time.sleep(1)
    second_device.set_online(False)

    for relay in network.relays:
        relay.wipe()
    shutil.rmtree(config)
    shutil.copytree(config_backup, config)
    for relay in network.relays[:3]:
        backup = f"{relay.data_directory}-backup"
        run_command("tangle", "relay", "backup", "--data-dir", backup, "--output-dir", relay.data_directory)
        relay.start()
    first_device.set_online(True)
    wait_until(lambda: "newer roster" in (first_device.get_status()["relay_refusal"] or ""), "roster 6 is reported", 30)
    time.sleep(1)
    for _ in range(2 if "--control" in sys.argv else 1):
        print("signed roster", run_network_command("reissue-roster")["roster_version"])
    second_device.set_online(True)
    second_device.publish_post(second_feed, "after the restore")
    run_network_command("status", "--wait", "30s")
    wait_until(lambda: second_device.get_status()["unsaved_count"] == 0, "the post is saved", 30)
