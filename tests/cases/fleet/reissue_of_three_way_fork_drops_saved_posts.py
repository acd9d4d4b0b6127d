# Variants: --merge
"""After a fork into three rosters of one version, reissue-roster keeps the added relays of only one other side.

Steps: 6 relays and three copies of the network directory. Each pair of relays runs alone, and its copy adds two relays
without a majority. On the second and third side, an author saves a post in each of 80 feeds. All 12 relays run, and the
operator reissues the first roster.
Expected (docs/operations/recovery.md): the added relays stay as draining, and no feed is current without its
saved post. With the bug: two running relays leave without a handoff. --control adds no relays on the third side.
--merge runs `network status`, which merges the fork, in place of reissue-roster.
"""

import shutil
import sys

from harness import Network, require, wait_until
from roster_forks import add_relay, require_success, run_only, wait_for_fork


def check_feed(feed):
    state = reader.get_feed(feed)
    require(not state.get("is_current") or state["post_count"] == 1, "a feed is current without a saved post")
    return state.get("is_current", False)


with Network(6) as network:
    directories = [network.directory / name for name in ("config", "second", "third")]
    require_success(directories[0], "status", "--wait", "30s")
    for directory in directories[1:]:
        shutil.copytree(directories[0], directory)
    feeds = []
    for index, directory in enumerate(directories[: 2 if "--control" in sys.argv else 3]):
        run_only(network, network.relays[2 * index : 2 * index + 2])
        for _ in range(2):
            add_relay(network, directory, "--without-majority").start()
        if index:
            author = network.create_person("Author")
            for _ in range(80):
                feeds.append(author.create_feed(f"feed {len(feeds)}", True))
                author.publish_post(feeds[-1], "during the fork", wait_saved=True)
            author.kill()
    run_only(network, network.relays)
    wait_for_fork(directories[0])
    require_success(directories[0], *(["status"] if "--merge" in sys.argv else ["reissue-roster", "--force"]))
    relay_count = len(require_success(directories[0], "status")["relays"])
    print(f"the reissued roster lists {relay_count} of {len(network.relays)} relays")
    reader = network.create_person("Reader")
    for feed in feeds:
        reader.follow_feed(feed)
    wait_until(lambda: sum(map(check_feed, feeds)) == len(feeds), "every feed is current", 30)
    require(relay_count == len(network.relays), "added relays left without a handoff")
