# Requires: TANGLE_OLD_BINARY
"""Every command of the new release hangs for 120 s while a daemon of 0.1.1 still runs, and names no version.

Steps: a daemon of 0.1.1 (TANGLE_OLD_BINARY) runs. The user installs the new binary, and runs `tangle status`.
Expected: within a few seconds it answers, or fails with the advice to restart the older daemon.
With the bug: "Waiting for another tangle process", and after 120 s an error that the process is not answering.
--control runs the daemon with the new binary.
"""

import os
import subprocess
import sys

import harness
from harness import Network

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

COMMAND_TIMEOUT_S = 15

new_binary = harness.find_binary("tangle")
if "--control" not in sys.argv:
    harness.find_binary = lambda name: os.environ["TANGLE_OLD_BINARY"]

with Network(3) as network:
    device = network.create_person("Author")
    try:
        subprocess.run(
            [new_binary, "status", "--data-dir", device.data_directory], capture_output=True, timeout=COMMAND_TIMEOUT_S
        )
    except subprocess.TimeoutExpired as error:
        sys.exit(f"tangle status did not end within {COMMAND_TIMEOUT_S} s; stderr: {error.stderr.decode().strip()}")
