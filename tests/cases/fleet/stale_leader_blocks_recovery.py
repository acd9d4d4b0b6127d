"""A leader without a quorum stays the leader for over a minute, so `network recover` does nothing.

Steps: 5 relays. Seven times, the leader is paused for 2.2 s (--control: never). After 10 s without a fault, three other
voters are killed. 10 s later the operator runs `network recover`.
Expected: the log has no leader, and the command recovers it, as in 5e1c89f8.
Actual: the report names a leader and says `is_settled`, and `is_recovered` is false. The leader's check of its quorum
has the backed-off timeout of 64 s, although its connections to most voters are closed.
"""

import sys
import time

from harness import Network, require
from roster_forks import require_success


def list_voters():
    """Returns the leader, and then the other voters."""
    while not (log := require_success(directory, "status")["fleet_log"])["leader"]:
        time.sleep(0.1)
    return [relays[key] for key in dict.fromkeys([log["leader"], *log["voters"]])]


with Network(5) as network:
    directory = network.directory / "config"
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
    voters = list_voters()
    require(len(voters) == 5, "setup: the log has fewer than five voters")
    for relay in voters[1:4]:
        relay.kill()
    time.sleep(10)
    is_recovered = require_success(directory, "recover")["is_recovered"]
    require(is_recovered, "`network recover` did nothing 10 s after the loss of three of five voters")
