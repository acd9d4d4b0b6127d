"""A replaced operator key captures the relays that have missed the replacement.

Steps: 5 relays. Two are down while the operator key is replaced. They then run alone, and a copy of the directory with
the replaced key adds two relays with --without-majority. All five relays then run.
Expected: within 10 s, the present key's `network status` reaches all five relays, a device is current, and the
replaced key changes nothing.
With --control, the replaced key changes nothing.
"""

import json
import shutil
import sys
import time

from harness import Network, allocate_address, require
from roster_forks import require_success, run_network_command, run_only

with Network(5) as network:
    first_directory, stolen_directory, present_directory = (
        network.directory / name for name in ("config", "stolen", "present")
    )
    author = network.create_person("Author")
    author.publish_post(author.create_feed("Garden"), "saved", wait_saved=True)
    author.kill()
    require_success(first_directory, "status", "--wait", "30s")
    shutil.copytree(first_directory, stolen_directory)
    run_only(network, network.relays[2:])
    require_success(first_directory, "create-key", "operator", "--output-dir", present_directory)

    run_only(network, network.relays[:2])
    if "--control" not in sys.argv:
        for _ in range(2):
            run_network_command(stolen_directory, "add-relay", allocate_address(), "--without-majority")
    run_only(network, network.relays)
    author.start()
    time.sleep(10)
    status = run_network_command(present_directory, "status")
    require(status.returncode == 0, f"the status fails: {status.stderr}")
    reachable_count, is_current = json.loads(status.stdout)["reachable_count"], author.get_status()["is_current"]
    require(
        reachable_count == 5 and is_current, f"reachable_count is {reachable_count}, and is_current is {is_current}"
    )
    change = run_network_command(stolen_directory, "add-relay", allocate_address(), "--without-majority")
    status = json.loads(run_network_command(present_directory, "status").stdout)
    require(status["reachable_count"] == len(status["relays"]) == 5, f"the replaced key still works: {change.stdout}")
