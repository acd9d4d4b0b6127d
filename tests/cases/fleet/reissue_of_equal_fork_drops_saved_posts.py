"""`network reissue-roster` drops saved posts after a fork of equal versions, although all their homes are running.

Steps: 4 relays. While only 0 and 1 run, the first network directory adds two relays with `--without-majority`. While only
2 and 3 run, its copy adds two others, and an author saves a post in each of 60 feeds and stops. All 8 relays run, and the
operator reissues the first directory's roster.
Expected: no feed is current without its saved post, and no other roster change replaces the fork.
With the bug: the feeds whose running homes were the copy's added relays are current without it.
"""

import shutil

from harness import Network, Node, allocate_address, require, wait_until
from roster_forks import require_success, run_network_command, run_only, wait_for_fork

FEED_COUNT = 60


def check_feed(feed):
    """Returns whether `feed` is current, which requires both posts."""
    state = reader.get_feed(feed)
    is_current = state.get("is_current", False)
    require(not is_current or state["post_count"] >= 2, "a feed is current without a saved post")
    return is_current


with Network(4) as network:
    first_copy, second_copy = network.directory / "config", network.directory / "config-copy"
    author = network.create_person("Author")
    feeds = [author.create_feed(f"feed {index}", True) for index in range(FEED_COUNT)]
    for feed in feeds:
        author.publish_post(feed, "before the fork", wait_saved=True)
    require_success(first_copy, "status", "--wait", "30s")
    shutil.copytree(first_copy, second_copy)
    author.kill()
    for directory, relays in ((first_copy, network.relays[:2]), (second_copy, network.relays[2:])):
        run_only(network, relays)
        for _ in range(2):
            config_path = require_success(directory, "add-relay", allocate_address(), "--without-majority")["config"]
            data_directory = network.directory / f"added-{len(network.relays)}"
            network.relays.append(Node(data_directory, ["relay", "--config", config_path]))
            network.relays[-1].start()
    author.start()
    for feed in feeds:
        author.publish_post(feed, "during the fork", wait_saved=True)
    author.kill()
    run_only(network, network.relays)
    wait_for_fork(first_copy)
    refusal = run_network_command(first_copy, "reissue-roster")
    if refusal.returncode != 0:
        addition = run_network_command(first_copy, "add-relay", allocate_address())
        require("two rosters" in addition.stderr, "add-relay replaces the fork")
        require_success(first_copy, "reissue-roster", "--force")
    reader = network.create_person("Reader")
    for feed in feeds:
        reader.follow_feed(feed)
    wait_until(lambda: sum(map(check_feed, feeds)) == FEED_COUNT, "every feed is current", 60)
    require("--force" in refusal.stderr, "relays that the other roster lacks stay without --force")
    require_success(first_copy, "status", "--wait", "30s")
