# Requires: root nft
"""In an outage, `tangle download` without a daemon fails although the file's author runs on the same LAN.

Steps: the uplink is cut. The author's daemon posts a file. The reader, without a daemon, gets the post with
`tangle sync`, and runs `tangle download`.
Expected: the file comes from its author (docs/guide/attachments.md).
With the bug: exit code 1 after 12 s, with "this device keeps asking for it" and no hint, although no process is left to
ask. --control runs the reader's daemon.
"""

import os
import sys

from harness import require
from lan import Lan

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    (author, reader), (feed,) = lan.provision_people(2, [[0, 1]])
    lan.cut_uplink()
    author.start()
    if "--control" in sys.argv:
        reader.start()
    input_path, output_path = lan.directory / "map.bin", lan.directory / "download.bin"
    input_path.write_bytes(os.urandom(300_000))
    post = author.run_json("post", feed, "The map", "--attach", input_path)["id"]
    reader.run_cli("sync")
    require(reader.run_json("log", feed)["post_count"] == 1, "setup: sync did not bring the post")
    result = reader.run_cli("download", post, "--output", output_path)
    require(result.returncode == 0, f"download exited {result.returncode}: {result.stderr.strip()}")
    require(output_path.read_bytes() == input_path.read_bytes(), "the downloaded file differs")
