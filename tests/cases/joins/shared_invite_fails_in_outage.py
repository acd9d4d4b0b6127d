# Requires: root nft
"""An invite from before an outage admits nobody during it, even at the device that issued it.

Steps: a feed has two admins. The owner issues an invite with five uses, and the uplink fails. A newcomer on the
local network asks with the invite.
Expected: the newcomer has the role. With the bug, the join reports `invite_unavailable`.
"""

from harness import wait_for_convergence, wait_until
from lan import Lan

with Lan() as lan:
    owner, admin, newcomer = (
        lan.create_host().initialize_identity("--name", name, "--network", lan.ticket) for name in "ABC"
    )
    for device in (owner, admin, newcomer):
        device.start()
    feed = owner.create_feed("Building")
    owner.add_members(feed, [admin], "admin")
    ticket = owner.call("POST", f"/feeds/{feed}/invites", {"max_use_count": 5})["ticket"]
    owner.publish_post(feed, "The invite is on the notice board", wait_saved=True)
    wait_for_convergence(feed, [owner, admin])
    lan.cut_uplink()
    newcomer.call("POST", "/joins", {"ticket": ticket, "timeout_s": 0})
    wait_until(lambda: newcomer.call("GET", "/joins")["joins"][0]["state"] == "joined", "the newcomer has joined", 30)
