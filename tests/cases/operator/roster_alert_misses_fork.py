"""The alert TangleRostersDiffer cannot fire for a fork of equal versions, and no critical alert does.

Steps: 3 relays. Two copies of the network directory each add a relay with --without-majority, one while only relay 0
runs, and one while only the others do (--control: the first adds two, so the versions differ). All relays then run.
Expected: TangleRostersDiffer, whose remedy is for forks, has a true condition.
Actual: no feed is current, but the alert compares only the versions, which are equal.
"""

import shutil
import sys
import time

from harness import Network, require
from roster_forks import add_relay, require_success, run_only, wait_for_fork

from admission import read_metrics, restart_with_metrics

with Network(3) as network:
    directory, copy, relays = network.directory / "config", network.directory / "copy", list(network.relays)
    urls = [restart_with_metrics(relay) for relay in relays]
    require_success(directory, "status", "--wait", "30s")
    shutil.copytree(directory, copy)
    run_only(network, relays[:1])
    for _ in range(2 if "--control" in sys.argv else 1):
        add_relay(network, directory, "--without-majority")
    run_only(network, relays[1:])
    add_relay(network, copy, "--without-majority")
    run_only(network, relays)
    wait_for_fork(copy)
    time.sleep(3)
    samples = [read_metrics(url) for url in urls]
    for name in ["roster_version", "ready", "fleet_log_gaps", "fleet_log_has_leader", "linked_relays"]:
        print(name, [sample[name] for sample in samples])
    has_fork_metric = any("fork" in name and value for sample in samples for name, value in sample.items())
    require(
        has_fork_metric or len({sample["roster_version"] for sample in samples}) > 1,
        "the condition of TangleRostersDiffer is false while the roster is forked",
    )
