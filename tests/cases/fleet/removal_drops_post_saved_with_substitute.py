"""`remove-relay` without `--force` drops the only copy of a post that a home saved with a substitute in its zone.

Steps: six relays in three zones. Two zones are down while the two relays of the third save a post. The author stops. One
of those relays dies, the other gets an empty disk, and the other zones return. The operator removes the dead one.
Expected: the command waits and names the risk. Once the dead relay runs again, a new follower reads the post.
With the bug: the command succeeds, and the follower is current without the post.
--control keeps the second relay's disk.
"""

import json
import subprocess
import sys

from harness import Network, require, run_command, wait_until

with Network(6, zone_count=3) as network:
    options = ["--network-dir", network.directory / "config", "--json"]
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    author.publish_post(feed, "First", wait_saved=True)
    status = json.loads(run_command("tangle", "network", "status", *options, "--wait", "1m"))
    addresses = [relay["address"] for relay in status["relays"]]
    homes = [home["address"] for home in json.loads(run_command("tangle", "network", "homes", *options, feed))["homes"]]
    home_index = addresses.index(homes[0])
    home, substitute = network.relays[home_index], network.relays[(home_index + 3) % 6]
    other_relays = [relay for relay in network.relays if relay not in (home, substitute)]
    for relay in other_relays:
        relay.kill()
    post = author.publish_post(feed, "Saved", wait_saved=True)
    for node in (author, home, substitute):
        node.kill()
    if "--control" not in sys.argv:
        substitute.wipe()
    for relay in (substitute, *other_relays):
        relay.start()
    try:
        run_command("tangle", "network", "remove-relay", *options, homes[0], timeout=25)
    except subprocess.TimeoutExpired:
        print("remove-relay waits for the dead relay")
        home.start()
        run_command("tangle", "network", "remove-relay", *options, homes[0], timeout=20)
    follower = network.create_person("Follower")
    follower.follow_feed(feed)
    wait_until(lambda: follower.get_feed(feed)["is_current"], "the follower is current", 20)
    require(post in follower.read_post_ids(feed), "remove-relay needed no --force, and the saved post is lost")
