"""The remedy that `network status` recommends for a fork drops saved posts, although all their homes are running.

Steps: 5 relays. While only 0 and 1 run, the first network directory removes relay 4. Its copy replaces relays 0 and 1,
always with a majority. An author saves a post in each of 60 feeds, and stops. All 7 relays run. `network status` in the
first directory recommends `reissue-roster`, and the operator runs it.
Expected: no feed is current without its saved post. Relays 0 and 1 return only with --force.
With the bug: the feeds whose homes were relay 4 and the added two are current without it, and `status --wait` passes.
"""

import json
import shutil
import subprocess

from harness import Network, Node, allocate_address, find_binary, require, run_command, wait_until
from roster_forks import run_only

FEED_COUNT = 60


def run_network_command(directory, *arguments):
    return json.loads(run_command("tangle", "network", *arguments, "--network-dir", directory, "--json", timeout=60))


def check_feed(feed):
    """Returns whether `feed` is current, which requires both posts."""
    state = reader.get_feed(feed)
    is_current = state.get("is_current", False)
    require(not is_current or state["post_count"] >= 2, "a feed is current without a saved post")
    return is_current


with Network(5) as network:
    first_copy, second_copy = network.directory / "config", network.directory / "config-copy"
    author = network.create_person("Author")
    feeds = [author.create_feed(f"feed {index}", True) for index in range(FEED_COUNT)]
    for feed in feeds:
        author.publish_post(feed, "before the fork", wait_saved=True)
    addresses = [report["address"] for report in run_network_command(first_copy, "status", "--wait", "30s")["relays"]]
    shutil.copytree(first_copy, second_copy)
    author.kill()
    run_only(network, network.relays[:2])
    run_network_command(first_copy, "remove-relay", addresses[4], "--force", "--without-majority")
    run_only(network, network.relays[2:])
    for address in addresses[:2]:
        run_network_command(second_copy, "remove-relay", address, "--force")
    for index in range(2):
        address = allocate_address()
        config_path = run_network_command(second_copy, "add-relay", address)["config"]
        network.relays.append(Node(network.directory / f"added-{index}", ["relay", "--config", config_path]))
        network.relays[-1].start()
    run_network_command(second_copy, "status", "--wait", "30s")
    author.start()
    for feed in feeds:
        author.publish_post(feed, "during the fork", wait_saved=True)
    author.kill()
    run_only(network, network.relays)
    run_network_command(second_copy, "status", "--wait", "30s")
    command = [find_binary("tangle"), "network", "reissue-roster", "--network-dir", first_copy]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        run_network_command(first_copy, "reissue-roster", "--force")
    reader = network.create_person("Reader")
    for feed in feeds:
        reader.follow_feed(feed)
    wait_until(lambda: sum(map(check_feed, feeds)) == FEED_COUNT, "every feed is current", 60)
    require(all(address in result.stderr for address in addresses[:2]), "relays 0 and 1 return without --force")
    reports = run_network_command(first_copy, "status")["relays"]
    require(all(report["address"] != addresses[4] for report in reports), "relay 4 is in the roster again")
