"""A restore stops waiting for its text when the connection drops, although another relay is reachable.

Steps: an author deletes a saved post. The author's relay stops answering. The author restores the post, and that relay
is killed while the request waits.
Expected: the device connects to another relay, and the answer has the text.
With the bug: the answer has the state `missing`.
--control leaves the relay running.
"""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Network, require, run_command, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")

with Network(3) as network, ThreadPoolExecutor() as executor:
    author = network.create_person("Wu")
    feed = author.create_feed("Garden")
    post_id = author.publish_post(feed, "Tomatoes are in", wait_saved=True)
    author.call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "setup: the deletion is saved")
    arguments = ["network", "status", "--network-dir", network.directory / "config", "--wait", "30s", "--json"]
    addresses = [report["address"] for report in json.loads(run_command("tangle", *arguments))["relays"]]
    gateway = network.relays[addresses.index(author.get_status()["relay_address"])]
    if not IS_CONTROL:
        gateway.pause()
    restoration = executor.submit(author.call, "POST", f"/posts/{post_id}/restorations")
    time.sleep(0.5)
    require(IS_CONTROL or not restoration.done(), "setup: the restore has not waited for the paused relay")
    if not IS_CONTROL:
        gateway.kill()
    post = restoration.result()
    require(post["text"] == "Tomatoes are in", f"the restore returned the state {post['state']}")
