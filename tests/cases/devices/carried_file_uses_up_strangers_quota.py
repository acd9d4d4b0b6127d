# Expected failure: the stranger's own posts are unsaved
"""Carrying a vouched neighbor's file uses up a stranger's quota, so the stranger's own posts are refused.

Steps, with 3 relays and a quota of 2 MB for a stranger:
1. In an outage, a vouched person publishes a file of 8 MB in a public feed. A stranger imports an export of it.
2. The stranger's device connects first, and the homes fetch the file from it. The stranger then publishes 1.2 MB.

Expected: the stranger's own posts are saved.
Actual: they are refused. A home charges the bodies and parts that it fetches to the uploader's own account.
--control lets the vouched person's device connect first.
"""

import os
import sys
import time

from command_line import publish_files, run_json
from devices import wait_until_saved
from harness import Network, wait_until

with Network(3) as network:
    for relay in network.relays:
        relay.kill()
        with open(relay.arguments[-1], "a") as config_file:
            config_file.write("\n[limits]\nstranger_storage_bytes = 2000000\n")
        relay.start()
    neighbor, stranger = network.create_person("Neighbor"), network.create_stranger("Stranger")
    public_feed, own_feed = neighbor.create_feed("Notices", is_public=True), stranger.create_feed("Diary")
    stranger.follow_feed(public_feed)
    wait_until_saved(neighbor, stranger)
    for device in (neighbor, stranger):
        device.set_online(False)
    path = network.directory / "video.mp4"
    path.write_bytes(os.urandom(8_000_000))
    publish_files(neighbor, public_feed, [path])
    archive = network.directory / "notices.export"
    run_json(neighbor.data_directory, "export", archive, "--feed", public_feed)
    run_json(stranger.data_directory, "import", archive)
    if "--control" in sys.argv:
        neighbor.set_online(True)
        wait_until_saved(neighbor)
    neighbor.kill()
    stranger.set_online(True)
    time.sleep(5)
    for _ in range(20):
        stranger.publish_post(own_feed, os.urandom(30_000).hex())
    wait_until(lambda: stranger.get_status()["unsaved_count"] == 0, "the stranger's own posts are unsaved")
