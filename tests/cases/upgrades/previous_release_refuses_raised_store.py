# Requires: TANGLE_PREVIOUS_BINARY
"""The previous release refuses a directory that this one has opened, since it would discard the new records.

Steps: the previous release creates an identity. This one opens the directory. The second pass puts the `format` file
there that an opening on a full disk leaves.
Expected: the previous release then names both format versions, and this one still opens the directory.
"""

import os
import subprocess
import tempfile
from pathlib import Path

from harness import require, run_command

for has_free_space in (True, False):
    with tempfile.TemporaryDirectory() as directory:
        options = ["--offline", "--data-dir", f"{directory}/device"]
        previous_command = [os.environ["TANGLE_PREVIOUS_BINARY"], *options]
        subprocess.run([*previous_command, "init", "--name", "Wu"], check=True, capture_output=True)
        run_command("tangle", "status", *options)
        if not has_free_space:
            Path(directory, "device/store/format").write_text("tangle-store 05\n\n")
        result = subprocess.run([*previous_command, "status"], capture_output=True, text=True)
        require("version 5, but this program supports version 3" in result.stderr, f"no refusal: {result.stderr}")
        run_command("tangle", "status", *options)
