"""A restore leaves the outbox while only unreachable former homes have its text, so the text does not return.

Steps: 3 relays retain a deleted post in each of 40 feeds. The operator adds 4 relays. The old relays stop before the
new ones start, and the author uploads the logs to the new homes. The author restores the post of a feed with at least two
new homes, and stops once that feed has no unsaved posts. The old relays start again, and `network status --wait` passes.
Expected: a new reader gets the text, since the restore fails without it, and succeeds once an old relay runs.
With the bug: the post is `missing` until the author's device runs again, and for ever after the retention period.
--control keeps the old relays running.
"""

import json
import os
import sys
import time

from harness import Network, require, run_command, wait_until
from restores import try_restore
from roster_forks import add_relay, require_success, run_only

with Network(3) as network:
    config_directory, old_relays = network.directory / "config", list(network.relays)
    author = network.create_person("Author")
    feeds = [author.create_feed(f"Feed {index}", is_public=True) for index in range(40)]
    post_ids = {feed: author.publish_post(feed, os.urandom(100).hex(), wait_saved=True) for feed in feeds}
    for post_id in post_ids.values():
        author.call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "setup: the deletions are saved")
    status = require_success(config_directory, "status", "--wait", "30s")
    old_addresses = [relay["address"] for relay in status["relays"]]
    new_relays = [add_relay(network, config_directory, "--without-majority") for _ in range(4)]

    def count_old_homes(feed):
        homes = json.dumps(require_success(config_directory, "homes", feed, "--offline"))
        return sum(address in homes for address in old_addresses)

    feed = min(feeds, key=count_old_homes)
    post_path = f"/posts/{post_ids[feed]}"
    # A device learns the roster when it connects.
    author.kill()
    author.start()
    time.sleep(2)
    run_only(network, network.relays if "--control" in sys.argv else new_relays)
    time.sleep(8)
    if not try_restore(author, post_ids[feed]):
        run_only(network, network.relays)
        require_success(config_directory, "status", "--wait", "30s")
        require(try_restore(author, post_ids[feed]), "the restore fails although all relays run")
    deadline = time.monotonic() + 15
    while author.get_status()["unsaved_count"] and time.monotonic() < deadline:
        time.sleep(0.05)
    print(f"old homes: {count_old_homes(feed)}; unsaved_count: {author.get_status()['unsaved_count']}")
    if author.get_status()["unsaved_count"]:
        run_only(network, network.relays)
        wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the restore is saved", 20)
    author.kill()
    run_only(network, network.relays)
    require_success(config_directory, "status", "--wait", "30s")
    reader = network.create_person("Reader")
    reader.follow_feed(feed)
    run_command("tangle", "sync", "--data-dir", reader.data_directory)
    time.sleep(3)
    state = reader.call("GET", post_path)["state"]
    author.start()
    wait_until(lambda: reader.call("GET", post_path)["state"] == "original", "the text returns with the author")
    require(state == "original", f"the restore had left the outbox, but the post was {state} until its author returned")
