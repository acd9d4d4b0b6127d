"""Without a daemon, a person who was accepted concurrently with their block reads a later edit in the personal feed.

Steps: as in post_precedes_block_enforcement. Ana's offline laptop accepts Bo as a follower, and her phone blocks him.
The laptop syncs. Five seconds later the phone edits an earlier post. With --control it publishes a new post instead.
Expected: Bo cannot read the new text, since the phone has both the block and the grant when it signs.
Actual: he decrypts the edit, and keeps the role.
"""

import sys
import time

from command_line import run_json
from devices import create_device, wait_until_saved
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network:
    phone, created = create_device(network, "--name", "Ana")
    personal_feed, bo = created["personal_feed"], network.create_person("Bo")
    phone.add_members(phone.create_feed("Garden"), [bo])
    post_id = phone.publish_post(personal_feed, "my old address", wait_saved=True)
    laptop = network.link_device(phone)
    run_json(bo.data_directory, "follow", phone.identity)
    wait_until(lambda: bool(laptop.call("GET", "/requests")["requests"]), "setup: the laptop has the request")
    request = laptop.call("GET", "/requests")["requests"][0]["id"]
    wait_until_saved(phone, laptop)
    phone.kill()
    laptop.kill()

    run_json(laptop.data_directory, "--offline", "requests", "--accept", request)
    run_json(phone.data_directory, "block", bo.identity)
    run_json(laptop.data_directory, "sync")
    time.sleep(5)
    run_json(phone.data_directory, *(("post", personal_feed) if IS_CONTROL else ("edit", post_id)), "my new address")
    time.sleep(3)
    texts = [post["text"] for post in bo.read_timeline(personal_feed)]
    require("my new address" not in texts, f"the blocked person reads {texts}")
