"""`network homes` answers from an outdated copy of the roster, and names a relay that was removed.

Steps: 4 relays, and a second copy of the network directory. The first copy removes one of a feed's homes. The second
runs `network homes` for the feed, while all remaining relays are reachable.
Expected: the three present homes, since an outdated copy "updates itself from the relays".
With the bug: exit 0 with the removed relay among the homes.
--control runs `network status` on the second copy first.
"""

import json
import shutil
import sys

from harness import Network, require, run_command


def run_network_command(directory, *arguments):
    return json.loads(run_command("tangle", "network", *arguments, "--network-dir", directory, "--json"))


with Network(4) as network:
    first_directory, second_directory = network.directory / "config", network.directory / "config-copy"
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    author.publish_post(feed, "text", wait_saved=True)
    shutil.copytree(first_directory, second_directory)
    removed_address = run_network_command(first_directory, "homes", feed)["homes"][0]["address"]
    run_network_command(first_directory, "remove-relay", removed_address)
    if "--control" in sys.argv:
        run_network_command(second_directory, "status")
    addresses = [home["address"] for home in run_network_command(second_directory, "homes", feed)["homes"]]
    require(removed_address not in addresses, f"network homes names the removed relay {removed_address}")
