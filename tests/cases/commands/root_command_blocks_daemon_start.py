# Requires: root strace
# Variants: --earlier-release --no-modes
"""After root has run a command in a user's data directory, that user's daemon does not start.

Steps: a user's daemon is killed, and root runs `doctor`. The user starts the daemon again.
Expected: it starts, and all files belong to the user.
With the bug: "cannot write api.json: Permission denied", because root owns the file that reserves its space.
--earlier-release leaves root's file there, as that did. --no-modes makes each fchmod fail, as some file systems do.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import find_binary, require

USER_ID = 65534


def start_and_kill_daemon(command: list) -> None:
    if "--no-modes" in sys.argv:
        command = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fchmod", "-e", "inject=fchmod:error=EPERM", *command]
    arguments = [*command, "daemon", "--no-discovery", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, user=USER_ID, process_group=0) as process:
        is_ready = process.stdout.readline()
        os.killpg(process.pid, signal.SIGKILL)
        process.stdout.read()
    require(is_ready, "the daemon does not start")


with tempfile.TemporaryDirectory() as directory:
    os.chown(directory, USER_ID, USER_ID)
    data_directory = Path(directory, "device")
    command = [shutil.copy(find_binary("tangle"), directory), "--offline", "--data-dir", data_directory]
    subprocess.run([*command, "init", "--name", "Wu"], user=USER_ID, check=True, capture_output=True)
    start_and_kill_daemon(command)
    subprocess.run([*command, "doctor"], capture_output=True)
    if "--earlier-release" in sys.argv:
        os.chown(data_directory / "api.reserve", 0, 0)
    start_and_kill_daemon(command)
    foreign_files = [path.name for path in data_directory.rglob("*") if path.stat().st_uid != USER_ID]
    require(not foreign_files, f"root owns {foreign_files}")
