"""One flipped bit on one of three relays makes a saved attachment unreadable.

Steps: save three posts with a file of 1 MiB each, and stop the author. Wait until the replica channels are idle. On
relay i, flip one bit of file i, so every file has two intact copies. A member downloads the three files.
Expected: the serving home fetches the damaged part from another home, and all downloads succeed.
With the bug: one download stops at the damaged part and fails after 30 s.
--control flips no bit.
"""

import os
import sys
import time

from command_line import publish_files, run_tangle
from harness import Network, require, wait_for_convergence

FILE_BYTES = 1 << 20
REPLICA_IDLE_SECONDS = 45
IS_CONTROL = "--control" in sys.argv


def flip_bit(directory, offset):
    """Changes one bit at offset in the largest file of directory."""
    path = max((path for path in directory.rglob("*") if path.is_file()), key=lambda path: path.stat().st_size)
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


with Network(3) as network:
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed = author.create_feed("Garden")
    author.add_members(feed, [reader])
    contents = {}
    for index in range(3):
        path = network.directory / f"file-{index}"
        path.write_bytes(os.urandom(FILE_BYTES))
        contents[publish_files(author, feed, [path], "--wait")] = path.read_bytes()
    wait_for_convergence(feed, [author, reader])
    author.kill()
    time.sleep(REPLICA_IDLE_SECONDS)
    if not IS_CONTROL:
        for index, relay in enumerate(network.relays):
            flip_bit(relay.data_directory, index * FILE_BYTES + FILE_BYTES // 2)
    for index, (post_id, content) in enumerate(contents.items()):
        output_path = network.directory / f"download-{index}"
        result = run_tangle(reader, "download", post_id, "--output", output_path)
        require(result.returncode == 0, f"download of file {index} exited {result.returncode}: {result.stderr[-200:]}")
        require(output_path.read_bytes() == content, f"download of file {index} differs from the posted bytes")
