"""`tangle daemon` exits 1 if a command holds the data directory for over 3 s, as each `sync` does in an outage.

Steps: the relays are stopped. Run `tangle sync` without a daemon, and start `tangle daemon` while it runs.
Expected: the daemon takes its turn after the sync, as `web`, `log --follow` and `device invite` do.
With the bug: it exits 1 after 3 s, so no daemon runs once the sync has ended. --control starts `tangle web` instead.
"""

import subprocess
import sys

from harness import Network, find_binary, require, wait_until

with Network(3) as network:
    device = network.create_person("Author")
    device.process.terminate()
    device.process.wait()
    for relay in network.relays:
        relay.kill()

    def start_command(name):
        command = [find_binary("tangle"), name, "--data-dir", str(device.data_directory), "--listen", "127.0.0.1:0"]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    sync = start_command("sync")
    wait_until((device.data_directory / "api.json").exists, "setup: sync has the data directory")
    device.process = start_command("web" if "--control" in sys.argv else "daemon")
    sync.communicate(timeout=40)
    if device.process.poll() is not None:
        sys.exit(f"the daemon exited {device.process.returncode}: {device.process.stderr.read().strip()}")
    require(device.process.stdout.readline(), "the daemon printed no ready line")
