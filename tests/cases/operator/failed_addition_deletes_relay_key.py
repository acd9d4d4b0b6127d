"""`network add-relay` fails without a majority and deletes the new relay's key, but the roster then lists it.

Steps: 3 relays, of which one follower is paused, so each round of the command takes 4 s. The operator runs `add-relay`.
The other follower answers the first round, and is then paused until the command has ended (--control: it is not).
The followers resume in turn.
Expected: the roster is unchanged, or the command keeps the configuration and says that the change may
still be committed, as it does for `NotCommitted`.
Actual: it says that "a roster change needs a majority", and deletes the only copy of the secret key. The fleet log
commits the proposal afterwards, so the roster has a relay that nobody can start, and a repeat of the command fails.
"""

import subprocess
import sys
import time

from harness import Network, allocate_address, find_binary, require
from roster_forks import require_success

with Network(3) as network:
    directory, address = network.directory / "config", allocate_address()
    status = require_success(directory, "status", "--wait", "30s")
    keys = [report["key"] for report in status["relays"]]
    followers = [relay for relay, key in zip(network.relays, keys) if key != status["fleet_log"]["leader"]]
    followers[0].pause()
    command = [find_binary("tangle"), "network", "add-relay", address, "--network-dir", directory]
    addition = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    time.sleep(3.6)
    if "--control" not in sys.argv:
        followers[1].pause()
    error = addition.communicate(timeout=60)[1]
    print(f"add-relay exited {addition.returncode}: {error.strip()}")
    # With one follower, each quorum includes the former leader, which has the proposal.
    followers[1].resume()
    time.sleep(4)
    followers[0].resume()
    status = require_success(directory, "status", "--wait", "20s")
    is_listed = address in [report["address"] for report in status["relays"]]
    require(
        not is_listed or (directory / "relay-3.toml").exists(),
        "the roster lists the relay of the failed command, whose configuration is deleted",
    )
