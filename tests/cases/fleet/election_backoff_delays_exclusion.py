"""After a few stalls of its leaders, the fleet log keeps a frozen relay included for many seconds.

Steps: 5 relays, without any delay of the network or the disks. Seven times, the leader is paused for 2.2 s (--control:
never). Each election succeeds at once. After 10 s without a fault, the leader freezes, and 1 s later the voter that is
first in rank. The other three voters are a quorum.
Expected: the leader is excluded about 2 s after the second fault, as in 5e1c89f8. The limit here is 5 s.
Actual: each successful election has doubled the voters' timeouts, so the second in rank waits for up to 16 s.
"""

import sys
import time
import urllib.request

from harness import Network, allocate_address, require
from lan import map_parallel
from roster_forks import require_success


def read_view(relay):
    with urllib.request.urlopen(f"http://{relay.metrics_address}/metrics", timeout=5) as response:
        lines = response.read().decode().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("tangle_relay_fleet_log_view "))


def list_voters():
    """Returns the leader, and then the other voters by rank."""
    while not (log := require_success(directory, "status")["fleet_log"])["leader"]:
        time.sleep(0.1)
    return [relays[key] for key in dict.fromkeys([log["leader"], *log["voters"]])]


with Network(5) as network:
    directory = network.directory / "config"
    for relay in network.relays:
        relay.kill()
        relay.metrics_address = allocate_address()
        relay.arguments += ["--metrics", relay.metrics_address]
    map_parallel(lambda relay: relay.start(), network.relays)
    reports = require_success(directory, "status", "--wait", "30s")["relays"]
    relays = {report["key"]: relay for report, relay in zip(reports, network.relays)}
    for _ in range(0 if "--control" in sys.argv else 7):
        leader = list_voters()[0]
        leader.pause()
        time.sleep(2.2)
        leader.resume()
        time.sleep(0.8)
    time.sleep(10)
    require_success(directory, "status", "--wait", "20s")
    leader, successor, *survivors = list_voters()
    require(len(survivors) == 3, "setup: the log has fewer than five voters")
    view, start_time = read_view(survivors[0]), time.monotonic()
    leader.pause()
    time.sleep(1)
    successor.pause()
    while read_view(survivors[0]) == view and time.monotonic() < start_time + 21:
        time.sleep(0.1)
    delay = time.monotonic() - start_time - 1
    print(f"the next view came {delay:.1f} s after the second fault")
    require(delay < 5, f"the frozen leader was still included {delay:.1f} s after the last fault")
