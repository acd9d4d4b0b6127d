"""`network create-key backup` beside an `add-relay` forks the roster under a leader, so no feed is current.

Steps: 5 relays, of which one follower is paused, so each round of a command takes 4 s. One operator runs
`create-key backup`. While that runs (--control: afterwards), another runs `add-relay` from a copy of the directory.
Expected: the commands take turns. A roster forks "only without a majority, or by simultaneous commands while
the log has no leader".
Actual: `add-relay` succeeds, and the last step of `create-key` then forks the roster. No feed of the network is current
until somebody runs `network status`.
"""

import shutil
import subprocess
import sys
import time

from harness import Network, allocate_address, find_binary, wait_until
from roster_forks import require_success

with Network(5) as network:
    directory, copy, backup = (network.directory / name for name in ["config", "copy", "backup"])
    reader = network.create_person("Reader")
    feed = reader.create_feed("Garden")
    reader.publish_post(feed, "first", wait_saved=True)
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
    # An up-to-date copy saves one round. The addition is then committed 2 s before `create-key` signs again.
    shutil.copy(directory / "roster.toml", copy)
    time.sleep(2)
    require_success(copy, "add-relay", allocate_address())
    follower.resume()
    print(f"create-key exited {creation.wait()}")
    reader.set_online(False)
    reader.set_online(True)
    wait_until(lambda: reader.get_feed(feed)["is_current"], "the feed is current after both commands")
