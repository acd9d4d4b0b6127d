"""`tangle app revoke` without a daemon takes the muting and the read marks away from a device that was off.

Steps: while the phone is off, the laptop mutes and reads a feed, and runs `tangle sync`. It then revokes an app, and
runs `tangle sync` twice, all without a daemon. The phone starts. --control first runs the laptop's daemon for 4 s.
Expected: the phone has the muting and the marks, which the relays had confirmed.
Actual: the feed stays unmuted and unread, however often the laptop syncs. A revocation replaces the mailbox of the read
state, and a device fills the new one only after 2 s on one connection, which no short command reaches.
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
    run_json(laptop.data_directory, "app", "add", "bot", "--feed", feed)
    member.publish_post(feed, "a post", wait_saved=True)
    wait_for_convergence(feed, [laptop, phone, member])
    wait_until_saved(laptop, phone)
    phone.kill()
    laptop.kill()
    for arguments in (["feed", "mute", feed], ["log", feed], ["sync"], ["app", "revoke", "bot"], ["sync"], ["sync"]):
        run_json(laptop.data_directory, *arguments)
    if "--control" in sys.argv:
        laptop.start()
        time.sleep(4)
        laptop.kill()

    phone.start()
    wait_until_saved(phone)
    deadline = time.monotonic() + 12
    while not phone.get_feed(feed)["is_muted"] and time.monotonic() < deadline:
        time.sleep(0.1)
    state = {field: phone.get_feed(feed)[field] for field in ("is_muted", "unread_count")}
    require(state == {"is_muted": True, "unread_count": 0}, f"the phone lacks the laptop's read state: {state}")
