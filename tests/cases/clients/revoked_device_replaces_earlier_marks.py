# Expected failure: the laptop lacks the read state from before the revocation
"""After an offline revocation, one later mark on the revoked device loses the marks and the muting from before.

Steps: while the laptop is offline, the person reads and mutes a feed on the phone. The laptop revokes the phone offline.
The phone, which does not know of that, reads one more post. The laptop connects. --control leaves out that reading.
Expected (docs/specification/read-state.md): the feed is muted, and only the later post is unread.
Actual: the feed is unmuted, and both posts are unread. The phone's later message has replaced its earlier one.
"""

import sys
import time

from command_line import run_json
from devices import is_post_stored, wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    laptop, member = network.create_person("Ana"), network.create_person("Bo")
    feed = laptop.create_feed("Garden")
    laptop.add_members(feed, [member])
    phone = network.link_device(laptop)
    member.publish_post(feed, "an earlier post", wait_saved=True)
    wait_for_convergence(feed, [laptop, phone, member], 30)
    wait_until_saved(laptop, phone)
    laptop.set_online(False)
    for arguments in (["feed", "mute", feed], ["log", feed]):
        run_json(phone.data_directory, *arguments)
    time.sleep(3)
    laptop.call("DELETE", f"/devices/{phone.key}")
    post_id = member.publish_post(feed, "a later post", wait_saved=True)
    wait_until(lambda: is_post_stored(phone, post_id), "setup: the phone has the later post", 30)
    if "--control" not in sys.argv:
        run_json(phone.data_directory, "log", feed)
    time.sleep(3)
    laptop.set_online(True)
    wait_until_saved(laptop)
    time.sleep(4)
    state = {field: laptop.get_feed(feed)[field] for field in ("is_muted", "unread_count")}
    require(
        state == {"is_muted": True, "unread_count": 1},
        f"the laptop lacks the read state from before the revocation: {state}",
    )
