"""`tangle download` fails for a file name of 248 to 255 bytes, which `tangle post --attach` accepts.

Steps: post a file whose name has 82 Chinese characters and `.pdf` (250 bytes), and a second file. Download the post.
Expected: both files are written; the name is valid on this file system.
With the bug: "File name too long (os error 36)", and neither file is written.
--control uses 81 characters (247 bytes).
"""

import json
import os
import subprocess
import sys

from harness import Network, find_binary, require

IS_CONTROL = "--control" in sys.argv


def run_tangle(node, *arguments):
    command = [find_binary("tangle"), "--data-dir", str(node.data_directory), *map(str, arguments)]
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)


def publish_files(device, feed, paths, *options):
    attach_options = [argument for path in paths for argument in ("--attach", path)]
    result = run_tangle(device, "post", feed, "files", *attach_options, *options, "--json")
    require(result.returncode == 0, f"setup: post exited {result.returncode}: {result.stderr}")
    return json.loads(result.stdout)["id"]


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
