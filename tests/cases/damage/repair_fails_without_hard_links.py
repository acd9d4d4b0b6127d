# Requires: cc strace
"""`doctor --repair` cannot replace an unreadable file on a file system without hard links.

Steps: one sector of the store fails with EIO, and linkat fails with EPERM, as on FAT. Run `doctor --repair`.
Expected: the file is replaced.
With the bug: the command fails with EPERM, and the file stays.
--control lets linkat succeed.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from bad_sector import build_fault_environment, find_sector
from harness import find_binary, require, run_command

IS_CONTROL = "--control" in sys.argv


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        data_directory, text = Path(directory) / "device", os.urandom(2000).hex()
        options = ["--offline", "--data-dir", data_directory]
        run_command("tangle", "init", "--name", "Wu", *options)
        run_command("tangle", "feed", "create", "Garden", "--public", *options)
        for post_text in (text, "last post"):
            run_command("tangle", "post", "Garden", post_text, *options)
        path, offset = find_sector(data_directory, text)
        inode = path.stat().st_ino
        command = ["strace", "-f", "-o", os.devnull, "-e", "trace=linkat"]
        command += [] if IS_CONTROL else ["-e", "inject=linkat:error=EPERM"]
        result = subprocess.run(
            [*command, find_binary("tangle"), "doctor", "--repair", *options],
            env={**os.environ, **build_fault_environment(Path(directory), path, offset)},
            capture_output=True,
            text=True,
            timeout=60,
        )
        is_replaced = not path.exists() or path.stat().st_ino != inode
        require(is_replaced, f"{path.name} was not replaced; doctor exited {result.returncode}: {result.stderr}")
        require(text in run_command("tangle", "log", "Garden", *options), "the damaged post is lost")


if __name__ == "__main__":
    main()
