"""A stolen device destroys every copy of saved posts if nobody revokes it within the retention period.

Steps, with 3 relays and a retention period of 4 s instead of 7 days on relays and devices:
1. The owner and a member each publish a saved post. The owner's stolen `standard` laptop deletes one and removes
the other.
2. The owner's phone and the member's device stay connected for 8 s. The owner then revokes the laptop, and runs
`undo --yes`.

Expected (promise 1, with no machine lost): both texts return.
With the bug: both posts have the state `missing` on every device.
--control revokes the laptop within the retention period, and then waits equally long.
"""

import os
import sys
import time

from harness import Network, require, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
RETENTION_S = 4

with Network(3) as network:
    for relay in network.relays:
        relay.kill()
        with open(relay.arguments[-1], "a") as config_file:
            config_file.write(f"\n[limits]\nretention_seconds = {RETENTION_S}\n")
        relay.start()
    phone, member = network.create_person("Owner"), network.create_person("Member")
    feed = phone.create_feed("Garden")
    phone.add_members(feed, [member])
    laptop = network.link_device(phone)
    for device in (phone, member):
        device.call("PATCH", "/storage", {"retention_s": RETENTION_S})
    post_ids = [device.publish_post(feed, "saved text", wait_saved=True) for device in (phone, member)]
    wait_until(lambda: laptop.get_feed(feed)["post_count"] == 2, "the laptop shows both posts")
    laptop.call("DELETE", f"/posts/{post_ids[0]}")
    laptop.call("POST", f"/posts/{post_ids[1]}/removals")
    wait_until(lambda: not any(post["text"] for post in phone.read_timeline(feed)), "the phone has both changes")
    print(f"access_warnings after the deletions: {phone.get_status()['access_warnings']}")
    if "--control" not in sys.argv:
        time.sleep(2 * RETENTION_S)
    phone.call("DELETE", f"/devices/{laptop.key}")
    if "--control" in sys.argv:
        time.sleep(2 * RETENTION_S)
    print(run_command("tangle", "undo", "--yes", "--data-dir", phone.data_directory).strip())
    time.sleep(3)
    states = [device.call("GET", f"/posts/{post_id}")["state"] for device in (phone, member) for post_id in post_ids]
    require(set(states) == {"original"}, f"the states are {states}, expected original")
