"""A device that revokes a key while offline never gets the marks and the muting that only the old mailbox has.

Steps: while the laptop is offline, the person reads and mutes a feed on the phone, which is then lost. The laptop
revokes the phone, and connects. With --control it connects first.
Expected: the laptop has the marks and the muting, which precede the revocation.
Actual: the feed is unread and unmuted. No device reads the old mailbox again, since the revoked key can write there.
"""

import sys
import time

from command_line import run_json
from devices import wait_until_saved
from harness import Network, require, wait_for_convergence

with Network(3) as network:
    laptop, member = network.create_person("Ana"), network.create_person("Bo")
    feed = laptop.create_feed("Garden")
    laptop.add_members(feed, [member])
    phone = network.link_device(laptop)
    member.publish_post(feed, "a post", wait_saved=True)
    wait_for_convergence(feed, [laptop, phone, member])
    wait_until_saved(laptop, phone)
    laptop.set_online(False)
    for arguments in (["feed", "mute", feed], ["log", feed]):
        run_json(phone.data_directory, *arguments)
    time.sleep(3)
    phone.kill()
    if "--control" in sys.argv:
        laptop.set_online(True)
        wait_until_saved(laptop)
    laptop.call("DELETE", f"/devices/{phone.key}")
    laptop.set_online(True)
    wait_until_saved(laptop)
    time.sleep(4)
    state = {field: laptop.get_feed(feed)[field] for field in ("is_muted", "unread_count")}
    require(state == {"is_muted": True, "unread_count": 0}, f"the laptop lacks the phone's read state: {state}")
