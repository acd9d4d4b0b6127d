"""Without a daemon, a person who was accepted concurrently with their block reads the next post of the personal feed.

Steps: Bo asks to follow Ana. Her offline laptop accepts, and her phone blocks him. The laptop runs `tangle sync`. Five
seconds later the phone posts in the personal feed. Neither has a daemon. --control runs the laptop's daemon meanwhile.
Expected: the block ends a role that was accepted concurrently. Both devices have the block and the grant
before the post is signed, so Bo cannot read it.
Actual: `sync` and `post` succeed, Bo keeps the role, and he decrypts the post. A device enforces blocks at its start,
before it has caught up, and then 2 s after a change, by when the command has ended.
"""

import sys
import time

from command_line import run_json
from devices import create_device, wait_until_saved
from harness import Network, require, wait_until

with Network(3) as network:
    phone, created = create_device(network, "--name", "Ana")
    personal_feed, bo = created["personal_feed"], network.create_person("Bo")
    phone.add_members(phone.create_feed("Garden"), [bo])
    laptop = network.link_device(phone)
    run_json(bo.data_directory, "follow", phone.identity)
    wait_until(lambda: bool(laptop.call("GET", "/requests")["requests"]), "the laptop has the request")
    request = laptop.call("GET", "/requests")["requests"][0]["id"]
    wait_until_saved(phone, laptop)
    phone.kill()
    laptop.kill()

    run_json(laptop.data_directory, "--offline", "requests", "--accept", request)
    run_json(phone.data_directory, "block", bo.identity)
    if "--control" in sys.argv:
        laptop.start()
    run_json(laptop.data_directory, "sync")
    time.sleep(5)
    run_json(phone.data_directory, "post", personal_feed, "after the block", "--wait")
    time.sleep(2)
    texts, role = [post["text"] for post in bo.read_timeline(personal_feed)], bo.get_feed(personal_feed)["role"]
    require(not any(texts), f"the blocked person reads {texts}, and has the role {role}")
