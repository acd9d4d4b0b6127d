# Requires: root nft
"""A device that was stopped when its cancelled request expired gives up the role from a join after that expiry.

Steps: a laptop follows a public feed. The phone asks to join while the admin is stopped, leaves, and stops. That invite expires.
Later the laptop, without a relay connection, joins on the LAN with a new invite. The admin uploads the grant. The phone starts.
Expected: the person stays a writer. docs/specification/invites.md lets another invite count only until the expiry.
With the bug: the phone signs the person's removal.
--control leaves out the laptop's follow.
"""

import sys
import time

from harness import require, wait_until
from lan import Lan

with Lan() as lan:
    admin, phone = lan.create_person("Wu"), lan.create_remote_person("Zhao")
    laptop = lan.create_host().initialize_identity("--link", phone.run_json("device", "invite")["ticket"])
    laptop.start()
    feed = admin.create_feed("Garden", is_public=True)
    if "--control" not in sys.argv:
        laptop.follow_feed(feed)
    time.sleep(2)
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {"expires_in_s": 8})["ticket"]
    wait_until(lambda: admin.get_status()["unsaved_count"] == 0, "setup: the invite is saved")
    admin.kill()
    join = phone.call("POST", "/joins", {"ticket": ticket, "timeout_s": 1})
    require(join["state"] == "pending", f"setup: expected a pending join, got {join}")
    phone.call("POST", f"/feeds/{feed}/leave")
    time.sleep(2)
    phone.kill()
    time.sleep(15)
    admin.start()
    wait_until(lambda: all(device.get_status()["is_current"] for device in (admin, laptop)), "setup: current", 30)
    time.sleep(2)
    lan.cut_uplink([admin])
    time.sleep(8)
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    laptop.call("POST", "/joins", {"ticket": ticket, "timeout_s": 1})
    wait_until(lambda: laptop.call("GET", "/joins")["joins"][0]["state"] == "joined", "setup: the direct join", 30)
    time.sleep(2)
    phone.start()
    time.sleep(5)
    lan.restore_uplink()
    time.sleep(5)
    names = [member["name"] for member in admin.call("GET", f"/feeds/{feed}/members")["members"]]
    state = laptop.get_feed(feed)
    require(
        "Zhao" in names,
        f"the members are {names}; the laptop has role {state['role']} and is_removed {state.get('is_removed')}",
    )
