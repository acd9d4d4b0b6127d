"""`tangle download` fails for a file name of 248 to 255 bytes, which `tangle post --attach` accepts.

Steps: post a file whose name has 82 Chinese characters and `.pdf` (250 bytes), and a second file. Download the post.
Expected: both files are written; the name is valid on this file system.
With the bug: "File name too long (os error 36)", and neither file is written.
--control uses 81 characters (247 bytes).
"""

import os
import sys

from command_line import publish_files, run_tangle
from harness import Network, require

IS_CONTROL = "--control" in sys.argv


with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    paths = [network.directory / ("文" * (81 if IS_CONTROL else 82) + ".pdf"), network.directory / "notes.txt"]
    for path in paths:
        path.write_bytes(os.urandom(100))
    post_id = publish_files(author, feed, paths)
    output_directory = network.directory / "output"
    output_directory.mkdir()
    result = run_tangle(author, "download", post_id, "--output", output_directory)
    require(result.returncode == 0, f"download exited {result.returncode}: {result.stderr.strip()[-40:]}")
    contents = {path.read_bytes() for path in output_directory.iterdir()}
    require(contents == {path.read_bytes() for path in paths}, "output_directory lacks a posted file")
