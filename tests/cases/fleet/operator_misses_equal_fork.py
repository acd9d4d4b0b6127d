"""A network directory does not notice that all running relays have another roster of its version.

Steps: 5 relays. While only relay 0 runs, the first directory adds a relay without a majority. Relay 0 then stops for good.
Relays 1 to 4 run, and a copy of the directory adds another relay, which starts. Use the first directory again.
Expected (docs/operations/recovery.md): add-relay names the fork and fails, and network status then merges it.
With the bug: both exit 0, and add-relay drops the other added relay without a handoff. --control starts relay 0 again.
"""

import json
import shutil
import sys

from harness import Network, allocate_address, require
from roster_forks import add_relay, require_success, run_network_command, run_only, wait_for_fork

with Network(5) as network:
    first_copy, second_copy = network.directory / "config", network.directory / "config-copy"
    require_success(first_copy, "status", "--wait", "30s")
    shutil.copytree(first_copy, second_copy)
    run_only(network, network.relays[:1])
    add_relay(network, first_copy, "--without-majority")
    run_only(network, network.relays[1:5])
    add_relay(network, second_copy).start()
    added_address = require_success(second_copy, "status")["relays"][-1]["address"]
    if "--control" in sys.argv:
        network.relays[0].start()
        wait_for_fork(first_copy)
    addition = run_network_command(first_copy, "add-relay", allocate_address())
    status = run_network_command(first_copy, "status")
    reports = json.loads(run_network_command(second_copy, "status").stdout)["relays"]
    is_listed = any(report["address"] == added_address for report in reports)
    require(
        "two rosters" in addition.stderr and status.returncode == 0 and is_listed and len(reports) == 7,
        f"status exited {status.returncode}, add-relay {addition.returncode}; the other relay is listed: {is_listed}",
    )
