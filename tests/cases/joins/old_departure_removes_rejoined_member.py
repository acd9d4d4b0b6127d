"""A device that left a feed while offline later gives up a role that the person asked for afterwards.

Steps: Zhao follows the public feed Garden, without a role. Zhao's laptop, offline, leaves it, and passes that on to the
phone in a direct sync. On the phone, Zhao joins with an invite, becomes an admin, and unfollows, which keeps the role.
Then the laptop connects.
Expected: Zhao stays an admin: "Following the feed again ends that" (docs/specification/invites.md, Leaving before the
grant arrives). With the bug: the laptop gives the role up, and tells nobody.
--control lets the laptop leave while it is online and current.
"""

import sys
import time

from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    owner, laptop = network.create_person("Wu"), network.create_person("Zhao")
    phone, feed = network.link_device(laptop), owner.create_feed("Garden", is_public=True)
    laptop.follow_feed(feed)
    wait_for_convergence(feed, [owner, laptop, phone])

    def get_role() -> str | None:
        members = owner.call("GET", f"/feeds/{feed}/members")["members"]
        return next((member["role"] for member in members if member["identity"] == laptop.identity), None)

    laptop.call("GET", "/status?wait=current")
    laptop.set_online("--control" in sys.argv)
    laptop.call("POST", f"/feeds/{feed}/leave")
    laptop.set_online(False)
    laptop.sync_with(phone)
    wait_until(lambda: phone.get_feed(feed)["digest"] is None, "the phone has left the feed")
    phone.call("POST", "/joins", {"ticket": owner.call("POST", f"/feeds/{feed}/invites", {})["ticket"]})
    wait_until(lambda: get_role() == "writer", "Zhao has joined")
    owner.grant_role(feed, [phone], "admin")
    wait_until(lambda: phone.get_feed(feed)["role"] == "admin", "the phone has the promotion")
    phone.call("DELETE", f"/feeds/{feed}/subscription")
    wait_until(lambda: phone.get_status()["unsaved_count"] == 0, "the unfollow is saved")
    laptop.set_online(True)
    time.sleep(5)
    require(get_role() == "admin", "the laptop gave up the role that the person got after leaving")
