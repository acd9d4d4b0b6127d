"""Relays store feeds in proportion to their weights, and a new weight moves feeds without a false `is_current`.

Steps: 6 relays, and a saved post in each of 60 feeds. One relay gets a large weight and then a small one, and two commands on
separate copies of the network directory change two other weights at once. A reader reconnects after each change.
Expected: the relay has nearly all feeds and then nearly none, both concurrent changes apply, and a current feed has all posts.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import Network, require, wait_until
from roster_forks import require_success, run_network_command

FEED_COUNT = 60


def check_feed(feed, post_count):
    state = reader.get_feed(feed)
    require(not state.get("is_current") or state["post_count"] == post_count, "a feed is current without a saved post")
    return state.get("is_current", False)


def list_tangle_counts():
    return [report["status"]["tangle_count"] for report in require_success(directory, "status")["relays"]]


with Network(6) as network:
    directory, directory_copy = network.directory / "config", network.directory / "config-copy"
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feeds = [author.create_feed(f"feed {index}", True) for index in range(FEED_COUNT)]
    for feed in feeds:
        reader.follow_feed(feed)
    addresses = [report["address"] for report in require_success(directory, "status", "--wait", "30s")["relays"]]
    for post_count, weight, expected_counts in ((1, "40000", range(56, 80)), (2, "10", range(6))):
        reader.set_online(False)
        for feed in feeds:
            author.publish_post(feed, "text", wait_saved=True)
        require_success(directory, "set-weight", addresses[0], weight)
        reader.set_online(True)
        wait_until(
            lambda count=post_count: sum(check_feed(feed, count) for feed in feeds) == FEED_COUNT, "all are current", 30
        )
        require_success(directory, "status", "--wait", "30s")
        wait_until(lambda counts=expected_counts: list_tangle_counts()[0] in counts, f"the share of {weight}", 60)

    shutil.copytree(directory, directory_copy)
    with ThreadPoolExecutor() as executor:
        changes = ((directory, "set-weight", addresses[1], "200"), (directory_copy, "set-weight", addresses[2], "4000"))
        list(executor.map(lambda arguments: require_success(*arguments), changes))
    status = require_success(directory, "status", "--wait", "30s")
    weights = [report["weight"] for report in status["relays"]]
    require((status["roster_version"], weights) == (5, [10, 200, 4000, 1000, 1000, 1000]), f"the weights are {weights}")
    require("from 1 to" in run_network_command(directory, "set-weight", addresses[0], "0").stderr, "0 is a weight")
