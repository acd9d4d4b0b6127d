"""A thief's deletion of a post with a file becomes final if the author's other device is off for the homes' whole period.

That device retains the text, and fetches the file only when it gets the deletion. A restore needs both.

Steps, with 3 relays and a retention period of 2 s instead of 7 days:
1. The laptop publishes a saved post with a file. The phone shows its text, and goes offline.
2. The stolen laptop deletes the post. After 5 s the phone connects, revokes the laptop, and runs `undo --yes`.

Expected: at least the text returns, since the phone still stores it.
With the bug: `undo --yes` exits 1, and the post stays deleted.
--control keeps the phone online.
"""

import os
import sys
import time

from command_line import publish_files, run_tangle
from devices import get_post, wait_until_saved
from harness import Network, require, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    for relay in network.relays:
        relay.kill()
        with open(relay.arguments[-1], "a") as config_file:
            config_file.write("\n[limits]\nretention_seconds = 2\n")
        relay.start()
    phone = network.create_person("Author")
    feed = phone.create_feed("Garden")
    laptop = network.link_device(phone)
    wait_until(lambda: laptop.get_feed(feed)["role"], "setup: the laptop has the feed")
    wait_until_saved(laptop)
    path = network.directory / "seeds.jpg"
    path.write_bytes(os.urandom(100_000))
    post_id = publish_files(laptop, feed, [path], "--wait")
    wait_until(lambda: get_post(phone, post_id).get("text"), "setup: the phone shows the text")
    phone.set_online("--control" in sys.argv)

    laptop.call("DELETE", f"/posts/{post_id}")
    wait_until_saved(laptop)
    time.sleep(5)
    phone.set_online(True)
    wait_until(lambda: get_post(phone, post_id)["state"] == "deleted", "setup: the phone has the deletion")
    phone.call("DELETE", f"/devices/{laptop.key}")
    undo = run_tangle(phone, "undo", "--yes")
    state = get_post(phone, post_id)["state"]
    require(state == "original", f"undo exited {undo.returncode}, and the saved post is {state}, expected original")
