"""A relay whose configuration path served an earlier network keeps the feeds of a new network from becoming current.

Steps:
1. Create a network of 3 relays, and install the first configuration as `etc/relay.toml`. Add a relay, which gives
roster version 2. Stop all relays, and delete their data directories.
2. Create a new network of 3 relays with `network init`, install its first configuration at the same path, and start
all three with empty data directories. `etc/relay.toml.run` is left from step 1.
3. An author saves a post in each of 12 feeds. Run `network status --wait`, and stop the third relay.
Expected: the check passes, and all feeds are current with one relay down.
With the bug: the relay requires the earlier network's roster version, so it never counts as a current home.
--control deletes `etc/relay.toml.run` too.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import Network, allocate_address, find_binary, require, wait_until
from relays import run_network_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

FEED_COUNT = 12


def install_first_config(network, path):
    """Starts all relays with empty data directories, the first with a copy of its configuration at `path`."""
    for relay in network.relays:
        relay.wipe()
    for run_file in (network.directory / "config").glob("*.run"):
        run_file.unlink()
    shutil.copy(network.directory / "config" / "relay-0.toml", path)
    network.relays[0].arguments = ["relay", "--config", str(path)]
    for relay in network.relays:
        relay.start()
    time.sleep(4)


def count_current_feeds(device, feeds):
    deadline = time.monotonic() + 15
    while (count := sum(device.get_feed(feed)["is_current"] for feed in feeds)) < len(feeds):
        if time.monotonic() > deadline:
            break
        time.sleep(0.2)
    return count


with tempfile.TemporaryDirectory() as directory:
    config_path = Path(directory) / "relay.toml"
    with Network(3) as network:
        install_first_config(network, config_path)
        address = allocate_address()
        run_network_command(network, "add-relay", address)
        time.sleep(2)
    if "--control" in sys.argv:
        Path(f"{config_path}.run").unlink()
    with Network(3) as network:
        install_first_config(network, config_path)
        author = network.create_person("Author")
        feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(FEED_COUNT)]
        for feed in feeds:
            author.publish_post(feed, "first")
        wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the posts are saved", 20)
        command = [find_binary("tangle"), "network", "status", "--network-dir", network.directory / "config"]
        status = subprocess.run([*command, "--wait", "15s"], capture_output=True, text=True)
        network.relays[2].kill()
        author.set_online(False)
        time.sleep(1)
        author.set_online(True)
        current_count = count_current_feeds(author, feeds)
        require(
            status.returncode == 0 and current_count == FEED_COUNT,
            f"`network status --wait` exits {status.returncode} with all relays up, "
            f"and {current_count} of {FEED_COUNT} feeds are current with one relay down",
        )
