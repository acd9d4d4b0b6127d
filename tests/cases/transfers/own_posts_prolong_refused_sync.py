"""`tangle sync` never reports a refused post while the device saves later posts in another feed.

Steps: the relays have identity_storage_bytes = 50,000, and refuse a post of 60,000 bytes. `sync` runs, while the device
publishes in another feed twice a second.
Expected: exit code 1 after 15 s without progress on the refused post.
With the bug: it runs for as long as posts are published. --control publishes nothing.
"""

import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_until

with Network(3) as network:
    for relay in network.relays:
        relay.kill()
        with open(relay.arguments[-1], "a") as config_file:
            config_file.write("\n[limits]\nidentity_storage_bytes = 50000\n")
        relay.start()
    author = network.create_person("Author")
    live_feed, refused_feed = author.create_feed("Sensor"), author.create_feed("Garden")
    author.publish_post(refused_feed, "small", wait_saved=True)
    author.publish_post(refused_feed, os.urandom(30_000).hex())
    wait_until(lambda: author.get_status()["delivery_problem"], "setup: the post is refused")
    command = [find_binary("tangle"), "sync", "--data-dir", author.data_directory]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        deadline = time.monotonic() + 30
        while (exit_code := process.poll()) is None and time.monotonic() < deadline:
            if "--control" not in sys.argv:
                author.publish_post(live_feed, "reading", wait_saved=True)
            time.sleep(0.5)
        process.kill()
    require(exit_code is not None, "sync still runs after 30 s")
    require(exit_code == 1, f"sync exited {exit_code} although a post is refused")
