# Expected failure: or pass --force
# Racy: the failure depends on timing
"""Repeating an interrupted `tangle download` of several files fails, although its help says that it continues.

Steps: post a small file and one of 40 MiB. A member downloads the post, interrupts the command with SIGINT once the
first file is written, and repeats the same command.
Expected: the second run writes the remaining file.
With the bug: exit code 1 and "notes.txt exists". The second file is not written.
--control posts only the large file.
"""

import json
import os
import signal
import subprocess
import sys

from harness import ApiError, Network, find_binary, require, wait_until

IS_CONTROL = "--control" in sys.argv


def run_tangle(node, *arguments):
    command = [find_binary("tangle"), "--data-dir", str(node.data_directory), *map(str, arguments)]
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)


def publish_files(device, feed, paths, *options):
    attach_options = [argument for path in paths for argument in ("--attach", path)]
    result = run_tangle(device, "post", feed, "files", *attach_options, *options, "--json")
    require(result.returncode == 0, f"setup: post exited {result.returncode}: {result.stderr}")
    return json.loads(result.stdout)["id"]


def get_post(device, post_id):
    """Returns an empty dictionary while device lacks post_id."""
    try:
        return device.call("GET", f"/posts/{post_id}")
    except ApiError as error:
        if error.status != 404:
            raise
        return {}


with Network(3) as network:
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed = author.create_feed("Garden")
    author.add_members(feed, [reader])
    small_path, large_path = network.directory / "notes.txt", network.directory / "video.mp4"
    small_path.write_bytes(os.urandom(100))
    large_path.write_bytes(os.urandom(40 << 20))
    post_id = publish_files(author, feed, [large_path] if IS_CONTROL else [small_path, large_path], "--wait")
    wait_until(lambda: get_post(reader, post_id).get("attachments"), "setup: the reader has the post")
    output_directory = network.directory / "output"
    output_directory.mkdir()
    arguments = ["download", post_id, "--output", str(output_directory)]
    command = [find_binary("tangle"), "--data-dir", str(reader.data_directory), *arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: reader.call("GET", "/storage")["disk_bytes"] > 1 << 20, "setup: the large file starts")
        finally:
            process.send_signal(signal.SIGINT)
    output_path = output_directory / large_path.name
    require(not output_path.exists(), "setup: the download ended before SIGINT")
    result = run_tangle(reader, *arguments)
    message = result.stderr.replace(str(output_directory), "DIR")
    require(result.returncode == 0, f"the repeated download exited {result.returncode}: {message}")
    require(output_path.read_bytes() == large_path.read_bytes(), "the downloaded file differs from the posted bytes")
