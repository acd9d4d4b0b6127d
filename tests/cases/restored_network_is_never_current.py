# Expected failure: the device is not current, although network status passes
"""After a restore of the whole network from before a roster change, its devices are never current, and `network status` passes.

Steps: three relays. The operator backs up the network directory and each relay, adds a fourth relay, and a device learns
that roster. All machines are lost, and the backups are restored. `network status --wait` passes.
Expected: the device becomes current, or the check names the newer roster.
With the bug: the device's posts are saved, but no feed is current, and the check reports no problem.
--control restores the newest network directory.
"""

import json
import shutil
import socket
import sys
import time

from harness import Network, Node, require, run_command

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

    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    added = json.loads(run_command("tangle", "network", "add-relay", address, "--network-dir", config, "--json"))
    network.relays.append(Node(network.directory / "relay-3", ["relay", "--config", added["config"]]))
    network.relays[3].start()
    run_command("tangle", *check_arguments)
    device.publish_post(feed, "second", wait_saved=True)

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
    device.publish_post(feed, "third", wait_saved=True)

    deadline = time.monotonic() + 25
    while not device.get_feed(feed)["is_current"] and time.monotonic() < deadline:
        time.sleep(0.2)
    report = run_command("tangle", *check_arguments)
    require(
        device.get_feed(feed)["is_current"] or "newer roster" in report,
        "the device is not current, although network status passes",
    )
