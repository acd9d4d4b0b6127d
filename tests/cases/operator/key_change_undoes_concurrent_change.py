"""`network create-key backup` silently undoes a concurrent roster change that has succeeded, such as a `remove-key`.

Steps: 3 relays and a read-only key. One follower is paused, so each round of a command takes 4 s. One operator runs
`create-key backup`. While that runs (--control: afterwards), another runs `remove-key` from a copy of the directory.
Both commands exit 0.
Expected: the commands take turns, and the removed key reads no status.
Actual: the last step of `create-key` signs its outdated roster again with a higher version, without the fleet log. No
fork is reported, the roster names the read-only key again, and that key reads the status.
"""

import shutil
import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_until
from roster_forks import require_success, run_network_command

with Network(3) as network:
    directory, copy, monitor, backup = (network.directory / name for name in ["config", "copy", "monitor", "backup"])
    require_success(directory, "status", "--wait", "30s")
    status_key = require_success(directory, "create-key", "status", "--output-dir", monitor)["key"]
    status = require_success(directory, "status", "--wait", "30s")
    shutil.copytree(directory, copy)
    keys = [report["key"] for report in status["relays"]]
    follower = next(relay for relay, key in zip(network.relays, keys) if key != status["fleet_log"]["leader"])
    follower.pause()
    command = [find_binary("tangle"), "network", "create-key", "backup", "--network-dir", directory]
    creation = subprocess.Popen([*command, "--output-dir", backup], stdout=subprocess.DEVNULL)
    wait_until(lambda: "backup_key" in (directory / "roster.toml").read_text(), "setup: the key change", 20)
    if "--control" in sys.argv:
        creation.wait()
        follower.resume()
    # An up-to-date copy saves one round. The removal is then committed 2 s before `create-key` signs again.
    shutil.copy(directory / "roster.toml", copy)
    time.sleep(2)
    require_success(copy, "remove-key", status_key)
    require(creation.wait() == 0, "setup: `create-key backup` failed")
    follower.resume()
    require_success(directory, "status", "--wait", "20s")
    require(
        run_network_command(monitor, "status").returncode != 0,
        "`remove-key` succeeded, but the removed key still reads the status",
    )
