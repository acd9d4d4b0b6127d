# Requires: strace
"""`export` and `download` cannot create a file on a file system without hard links and without RENAME_NOREPLACE.

Steps: export and download, while those system calls fail as they do on exFAT through FUSE.
Expected: both commands write their file.
With the bug: both exit 1 after the whole transfer, and leave no file.
"""

import json
import subprocess

from harness import Network, find_binary, require, run_command

STRACE = "strace -f -o /dev/null -e inject=renameat2:error=EINVAL -e inject=linkat:error=EPERM -P".split()

with Network(3) as network:
    device = network.create_person("Author")
    input_path = network.directory / "map.bin"
    input_path.write_bytes(bytes(1000))
    options = ["--data-dir", device.data_directory, "--json"]
    post = json.loads(run_command("tangle", "post", device.create_feed("Garden"), "--attach", input_path, *options))
    for command in (["export"], ["download", post["id"], "--output"]):
        path = network.directory / command[0]
        exit_code = subprocess.run([*STRACE, path, find_binary("tangle"), *command, path, *options]).returncode
        require(exit_code == 0 and path.exists(), f"{command[0]} exited {exit_code}")
