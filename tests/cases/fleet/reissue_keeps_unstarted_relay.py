# Variants: --merge
"""After reissue-roster, feeds stay not current if neither side of the fork has started its added relay.

Steps: those of forced_roster_changes_fork, with 60 feeds. Then run reissue-roster with --force, as the errors advise.
Expected: every feed is current, since every relay that ever had a post runs.
With the bug: about a third of the feeds stay not current. --control starts the second side's added relay.
--merge runs `network status`, which merges the fork, in place of reissue-roster.
"""

import shutil
import sys

from harness import Network, wait_until
from roster_forks import add_relay, require_success, run_only, wait_for_fork

with Network(4) as network:
    directories = [network.directory / "config", network.directory / "config-copy"]
    author = network.create_person("Author")
    feeds = [author.create_feed(f"feed {index}", True) for index in range(60)]
    for feed in feeds:
        author.publish_post(feed, "before the fork", wait_saved=True)
    require_success(directories[0], "status", "--wait", "30s")
    author.kill()
    shutil.copytree(*directories)
    for index, directory in enumerate(directories):
        run_only(network, network.relays[2 * index : 2 * index + 2])
        add_relay(network, directory, "--without-majority")
    run_only(network, network.relays[:4] + network.relays[5:] * ("--control" in sys.argv))
    wait_for_fork(directories[0])
    require_success(directories[0], *(["status"] if "--merge" in sys.argv else ["reissue-roster", "--force"]))
    author.start()
    wait_until(lambda: author.get_status()["is_current"], "every feed is current", 10)
