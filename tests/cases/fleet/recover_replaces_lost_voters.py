# Variants: --one-disk
"""`network recover` replaces a fleet log whose voters are mostly lost, and gives up no saved post.

Steps: five relays store 20 feeds. Relays 0 and 1 stop for good, one after the other, so the other three become the
voters. Relay 2 stops too. Once it is excluded, it and relay 3 start with empty disks.
Expected: `network status` names the command. After it, every feed is current with its post, and a second run does nothing.
With --one-disk, only relay 2 gets an empty disk, at once. The log then survives, and the feeds need no command.
"""

import json
import sys
import time

from harness import Network, require, run_command, wait_until


def run_network_command(*arguments):
    return run_command("tangle", "network", *arguments, "--network-dir", network.directory / "config")


def get_fleet_log():
    return json.loads(run_network_command("status", "--json"))["fleet_log"]


with Network(5) as network:
    author = network.create_person("Author")
    feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(20)]
    for feed in feeds:
        author.publish_post(feed, "saved", wait_saved=True)
    author.kill()
    for relay in network.relays[:2]:
        run_network_command("status", "--wait", "30s")
        relay.kill()
    run_network_command("status", "--wait", "30s")
    wait_until(lambda: len(get_fleet_log()["voters"]) == 3, "the three running relays are the voters")
    if "--one-disk" in sys.argv:
        network.relays[2].wipe()
        network.relays[2].start()
    else:
        view = get_fleet_log()["view"]
        network.relays[2].kill()
        wait_until(lambda: (log := get_fleet_log())["view"] > view and log["is_settled"], "relay 2 is excluded")
        for relay in network.relays[2:4]:
            relay.wipe()
        for relay in network.relays[2:4]:
            relay.start()
        time.sleep(3)
        require("tangle network recover" in run_network_command("status"), "the status does not name the command")
        require(json.loads(run_network_command("recover", "--json"))["is_recovered"], "the log was not replaced")
    reader = network.create_person("Reader")
    for feed in feeds:
        reader.follow_feed(feed)
    wait_until(lambda: all(reader.get_feed(feed)["is_current"] for feed in feeds), "every feed is current")
    require(all(reader.get_feed(feed)["post_count"] == 1 for feed in feeds), "a current feed lacks its post")
    require(not json.loads(run_network_command("recover", "--json"))["is_recovered"], "a working log was replaced")
