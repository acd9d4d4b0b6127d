"""`tangle download POST --output photos/` writes a regular file, and replaces an existing one without `--force`.

Steps: download the file of one post with `--output photos/`, which does not exist. Do the same for a second post.
Expected: no file is replaced without `--force`: both are in a directory, or a command fails.
With the bug: both commands exit 0. `photos` is a regular file with the second post's bytes, and the first download
is gone.
--control creates the directory first.
"""

import json
import os
import sys

from command_line import run_cli
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        device = network.create_person("Wu")
        output_directory = network.directory / "photos"
        if IS_CONTROL:
            output_directory.mkdir()
        written_names = []
        for name in ("first.txt", "second.txt"):
            attachment = network.directory / name
            attachment.write_text(name)
            post = json.loads(run_cli(device.data_directory, "post", "Wu", "--attach", attachment, "--json").stdout)
            result = run_cli(device.data_directory, "download", post["id"], "--output", f"{output_directory}/")
            if result.returncode == 0:
                written_names.append(name)
        paths = [output_directory] if output_directory.is_file() else output_directory.glob("*")
        contents = sorted(path.read_text() for path in paths)
        require(contents == written_names, f"the downloads of {written_names} exited 0, but only {contents} exist")
        require(not output_directory.is_file(), "--output photos/ wrote a regular file")


if __name__ == "__main__":
    main()
