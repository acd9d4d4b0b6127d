"""One flipped bit in the store's `format` file blocks every command, also the repair that the error advises.

Steps: a device without a network writes a post. Flip one bit in the word `tangle` of `store/format`. Run
`tangle doctor --repair`, and then `tangle log`.
Expected: the post is shown, because one damaged byte is corrected and every record is intact.
With the bug: both commands exit 1 with "the directory is not a store or is an incomplete backup".
--control flips a bit in `store/catalog` instead.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import find_binary, require, run_command


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        options = ["--data-dir", str(Path(directory) / "device"), "--offline", "--json"]
        feed = json.loads(run_command("tangle", "init", "--name", "Wu", *options))["personal_feed"]
        run_command("tangle", "post", feed, "unsaved text", *options)
        path = Path(directory) / "device" / "store" / ("catalog" if "--control" in sys.argv else "format")
        contents = bytearray(path.read_bytes())
        contents[3] ^= 1
        path.write_bytes(contents)
        for arguments in (["doctor", "--repair"], ["log", feed]):
            result = subprocess.run([find_binary("tangle"), *arguments, *options], capture_output=True, text=True)
            print(f"{arguments[0]} exited {result.returncode}: {result.stderr.strip()}")
        require("unsaved text" in result.stdout, "`tangle log` does not show the post after `doctor --repair`")


if __name__ == "__main__":
    main()
