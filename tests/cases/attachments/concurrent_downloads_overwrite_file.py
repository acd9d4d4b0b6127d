"""`tangle download` without `--force` replaces a file that appears at its path during the transfer.

Steps: two posts have different files named scan.pdf. A reader with a daemon downloads both into one directory at the
same time, as with `xargs -P` or two terminals.
Expected: one command fails with "scan.pdf exists".
With the bug: both print "Wrote" and exit 0, and one file has replaced the other. --control runs them in sequence.
"""

import json
import os
import subprocess
import sys

from harness import Network, find_binary, require, run_command, wait_for_convergence

with Network(3) as network:
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed = author.create_feed("Garden")
    author.add_members(feed, [reader])
    input_path, output_directory = network.directory / "scan.pdf", network.directory / "downloads"
    output_directory.mkdir()
    post_ids = []
    for _ in range(2):
        input_path.write_bytes(os.urandom(20_000_000))
        arguments = ["--attach", input_path, "--wait", "--json", "--data-dir", author.data_directory]
        post_ids.append(json.loads(run_command("tangle", "post", feed, *arguments))["id"])
    wait_for_convergence(feed, [author, reader])
    command = [find_binary("tangle"), "download", "--data-dir", reader.data_directory, "--output", output_directory]
    downloads = []
    for post_id in post_ids:
        downloads.append(subprocess.Popen([*command, post_id]))
        if "--control" in sys.argv:
            downloads[-1].wait(40)
    success_count = sum(download.wait(40) == 0 for download in downloads)
    file_count = len(os.listdir(output_directory))
    require(success_count == file_count > 0, f"{success_count} downloads exited 0, and left {file_count} file(s)")
