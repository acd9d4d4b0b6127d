# Requires: root
"""On a full disk, no command opens a store of format 2, so nothing can be read, exported or unfollowed.

Steps: copy a device of the format 2 fixture to a small tmpfs in a private mount namespace, and fill that with another
file. Run `log`, `export` to another disk, and `feed unfollow`.
Expected: all succeed, as they do on a full disk with a store of format 3.
With the bug: each exits 1 with "store I/O failed: No space left on device".
--control opens the store once before the disk is full. Requires root.
"""

import ctypes
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import harness
from harness import find_binary, require, run_command

CLONE_NEWNS = 0x20000
FIXTURE_DIRECTORY = Path(harness.__file__).resolve().parents[3] / "crates/tangle/tests/fixtures/version-2/laptop"

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
require(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare(CLONE_NEWNS) failed")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
with tempfile.TemporaryDirectory() as directory:
    mount_point = Path(directory) / "disk"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,mode=0700", "none", mount_point], check=True)
    try:
        options = ["--offline", "--data-dir", shutil.copytree(FIXTURE_DIRECTORY, mount_point / "device")]
        if "--control" in sys.argv:
            run_command("tangle", "log", "Garden", *options)
        file_system = os.statvfs(mount_point)
        (mount_point / "filler").write_bytes(bytes(file_system.f_bavail * file_system.f_frsize))
        errors = []
        for arguments in (["log", "Garden"], ["export", f"{directory}/export"], ["feed", "unfollow", "Garden"]):
            command = [find_binary("tangle"), *arguments, *options]
            result = subprocess.run(command, capture_output=True, text=True, timeout=30)
            if result.returncode:
                errors.append(f"{arguments[0]}: {result.stderr.splitlines()[0]}")
        require(not errors, f"{len(errors)} of 3 commands fail on a full disk with a store of format 2: {errors}")
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=False)
