# Requires: cc
"""`doctor --repair` replaces an unreadable segment of a store of version 1.

Steps: a preloaded library fails each read of one sector of the fixture's segment with EIO. Run `doctor --repair`.
Expected: the file is replaced, its original is kept, and the store is migrated.
With the bug: it exits 1 with the I/O error, and the store never opens.
--control overwrites the sector with zeros, and injects no error.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from bad_sector import SECTOR_BYTES, build_fault_environment, zero_sector
from harness import find_binary, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
FIXTURE_DIRECTORY = Path(__file__).resolve().parents[3] / "crates/tangle/tests/fixtures/version-1/device"

with tempfile.TemporaryDirectory() as directory:
    data_directory = shutil.copytree(FIXTURE_DIRECTORY, Path(directory) / "device")
    log_path = data_directory / "store/00000001.log"
    original_bytes = log_path.read_bytes()
    offset = (len(original_bytes) // SECTOR_BYTES - 2) * SECTOR_BYTES
    if "--control" in sys.argv:
        zero_sector(log_path, offset)
    else:
        os.environ.update(build_fault_environment(Path(directory), log_path, offset))
    command = [find_binary("tangle"), "doctor", "--repair", "--offline", "--data-dir", data_directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    # The fixture has a network, without whose relays the last step, which signs posts again, is refused.
    require("the relays may still have the lost posts" in result.stderr, f"unexpected result: {result.stderr}")
    feeds = run_command("tangle", "feed", "list", "--offline", "--data-dir", data_directory)
    require("Garden" in feeds, f"{feeds=}, expected Garden")
    if "--control" not in sys.argv:
        require(Path(f"{log_path}.unreadable-1").read_bytes() == original_bytes, "the original segment has changed")
