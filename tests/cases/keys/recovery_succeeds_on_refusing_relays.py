# Requires: TANGLE_PREVIOUS_BINARY
"""A recovery reports success although the relays, which lack post format 2, never take its key.

Steps: the relays run 90e0eba8. A person recovers with --format 2, and then with --format 1 in a new data directory.
Expected: the first command fails and names the remedy, since the stolen key still works. The remedy revokes it.
With the bug: the first command exits 0, and lists the stolen key as revoked.
"""

import contextlib

from command_line import run_cli, run_json
from devices import create_device, wait_until_saved
from harness import Network, require, wait_until
from releases import use_previous_release

with contextlib.ExitStack() as stack:
    with use_previous_release():
        network = stack.enter_context(Network(3))
    stolen, created = create_device(network, "--name", "Ana")
    wait_until_saved(stolen)
    phrase, arguments = created["recovery_phrase"], ["init", "--recover", "--network", network.ticket, "--format"]
    result = run_cli(network.directory / "refused", *arguments, "2", stdin=phrase)
    require(not stolen.get_status()["is_revoked"], "setup: the relays have taken a key of format 2")
    require(result.returncode == 1, f"the recovery exited {result.returncode}: {result.stdout}")
    require("--format 1" in result.stderr, f"the error names no remedy: {result.stderr}")
    run_json(network.directory / "accepted", *arguments, "1", stdin=phrase)
    wait_until(lambda: stolen.get_status()["is_revoked"], "the stolen key is revoked")
