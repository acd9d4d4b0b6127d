# Requires: rsync
"""A data directory that `rsync -a` restored in place is not recognized, and feeds are current without saved posts.

Steps: 3 relays. `rsync -a` copies the directory of the running, idle relay 0. Relay 2 stops, and a post is saved on
relays 0 and 1. Those stop. `rsync -a --delete` restores relay 0's directory from the copy; its configuration and run
file stay as they are. Relays 0 and 2 start, and a new device follows the feed.
Expected: not current until relay 1 returns: the relay "recognizes a directory that was copied back by other tools".
With the bug: `is_current` is true without the saved post, because rsync skips the unchanged file `marker`.
--control empties the directory before the same rsync command. Requires rsync.
"""

import shutil
import subprocess
import sys
import time

from harness import Network, require, run_command, wait_until


def copy_directory(source, destination):
    subprocess.run(["rsync", "-a", "--delete", f"{source}/", f"{destination}/"], check=True)


def stop_node(node):
    node.process.terminate()
    node.process.wait()


with Network(3) as network:
    first_relay, second_relay, third_relay = network.relays
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    author.publish_post(feed, "before the copy", wait_saved=True)
    run_command("tangle", "network", "status", "--network-dir", network.directory / "config", "--wait", "30s")
    time.sleep(1)
    copy_directory(first_relay.data_directory, network.directory / "copy")
    stop_node(third_relay)
    post_id = author.publish_post(feed, "after the copy", wait_saved=True)
    for node in (author, first_relay, second_relay):
        stop_node(node)

    if "--control" in sys.argv:
        shutil.rmtree(first_relay.data_directory)
    copy_directory(network.directory / "copy", first_relay.data_directory)
    first_relay.start()
    third_relay.start()
    reader = network.create_person("Reader")
    reader.follow_feed(feed)
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        is_current = reader.get_feed(feed).get("is_current")
        require(not is_current or post_id in reader.read_post_ids(feed), "is_current is true without a saved post")
        time.sleep(0.1)
    second_relay.start()
    wait_until(lambda: reader.get_feed(feed)["post_count"] == 2, "the reader has the post once relay 1 returns")
