# Requires: root
"""A connected author never uploads a saved post of an unfollowed feed again after the feed's homes lose their disks.

Steps: seven relays in a private network namespace. The author saves a post in a public feed whose homes are neither
its gateway nor homes of its identity log, and unfollows the feed. The three homes get empty disks while the author
stays connected. 20 s later the author's daemon stops, and a new follower reads the feed.
Expected: the author uploads the post again "when its gateway loses one of their homes" (docs/specification/devices.md).
With the bug: the follower is current and the feed is empty. The author reported `unsaved_count: 0` throughout.
`--control` reconnects the author after the loss.
"""

import json
import subprocess
import sys
import time

from harness import Network, run_command, wait_until
from link import CLONE_NEWNET, LIBC, check_result

check_result(LIBC.unshare(CLONE_NEWNET))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Network(7) as network:
    config = network.directory / "config"

    def list_homes(tangle):
        return {
            home["address"]
            for home in json.loads(
                run_command("tangle", "network", "homes", "--network-dir", config, tangle, "--json")
            )["homes"]
        }

    status = json.loads(run_command("tangle", "network", "status", "--network-dir", config, "--wait", "1m", "--json"))
    relays = {entry["address"]: relay for entry, relay in zip(status["relays"], network.relays)}
    author, follower = network.create_person("author"), network.create_person("follower")
    wait_until(lambda: author.get_status()["is_current"], "the author is current")
    used_addresses = list_homes(author.identity) | {author.get_status()["relay_address"]}
    feed = author.create_feed("garden", is_public=True)
    while list_homes(feed) & used_addresses:
        feed = author.create_feed("garden", is_public=True)
    post = author.publish_post(feed, "saved", wait_saved=True)
    author.call("DELETE", f"/feeds/{feed}/subscription")
    time.sleep(5)
    homes = [relays[address] for address in list_homes(feed)]
    for home in homes:
        home.wipe()
    for home in homes:
        home.start()
    if "--control" in sys.argv:
        author.set_online(False)
        author.set_online(True)
    time.sleep(20)
    unsaved_count = author.get_status()["unsaved_count"]
    author.kill()
    follower.follow_feed(feed)
    wait_until(lambda: follower.get_feed(feed)["is_current"], "the follower is current")
    post_count = follower.get_feed(feed)["post_count"]
    print(f"the author had unsaved_count {unsaved_count}; the current follower has {post_count} of 1 posts")
    sys.exit(post_count != 1)
