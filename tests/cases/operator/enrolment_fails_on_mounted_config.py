"""A volunteer's relay never starts if its writable configuration file is mounted by itself, as in a container.

Steps: 3 relays. A volunteer runs `relay init`, and the operator adds the key. The relay starts with its configuration
file as a writable bind mount in a private mount namespace (--control: without the mount).
Expected: it "appends [the roster] to its configuration file, which must be writable", and starts. The run
file and the first-start line support such a mount.
Actual: it exits 1 with "Device or resource busy" at every start, although the roster lists it.
"""

# Requires: root

import json
import subprocess
import sys

from harness import Network, allocate_address, find_binary, require, run_command
from roster_forks import require_success

with Network(3) as network:
    directory, path, address = network.directory / "config", network.directory / "relay.toml", allocate_address()
    require_success(directory, "status", "--wait", "30s")
    created = run_command("tangle", "relay", "init", "--config", path, "--network", network.ticket, address, "--json")
    require_success(directory, "add-relay", address, "--key", json.loads(created)["key"])
    mount = "true" if "--control" in sys.argv else 'mount --bind "$1" "$1"'
    script = f'{mount} && exec timeout 4 "$0" relay --config "$1" --data-dir "$2"'
    command = ["unshare", "--mount", "sh", "-c", script, find_binary("tangle"), path, network.directory / "volunteer"]
    result = subprocess.run(command, capture_output=True, text=True)
    require("listens on" in result.stdout, f"the volunteer's relay does not start: {result.stderr.strip()}")
