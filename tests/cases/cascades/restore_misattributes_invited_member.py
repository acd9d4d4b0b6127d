"""`feed restore` lists a person whom a thief's invite admitted as granted by the owner's own device.

Steps: a stolen device issues an invite and goes offline, so the owner's daemon admits Mallory. The thief removes
Mallory. The owner runs the cascade.
Expected: the list omits Mallory, or attributes her grant to a revoked device.
With the bug: her row equals that of an honest member whom the thief removed.
--control has the stolen device answer its invite.
"""

import sys

from harness import Network, require, wait_until
from roles import remove_member, run_cli, wait_for_role, wait_for_upload

IS_CONTROL = "--control" in sys.argv


with Network(3) as network:
    owner, member = network.create_person("Wu"), network.create_person("Mallory")
    feed = owner.create_feed("Garden")
    stolen_device = network.link_device(owner)
    wait_for_role(stolen_device, feed, owner, "owner")
    ticket = stolen_device.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    wait_for_upload(stolen_device)
    absent_device = owner if IS_CONTROL else stolen_device
    absent_device.set_online(False)
    member.call("POST", "/joins", {"ticket": ticket})
    wait_until(lambda: member.get_feed(feed)["role"] == "writer", "setup: the join", 30)
    absent_device.set_online(True)
    wait_for_role(absent_device, feed, member, "writer")
    remove_member(stolen_device, feed, member)
    wait_for_role(owner, feed, member, None)
    run_cli(owner, "device", "revoke", stolen_device.key, "--cascade")
    output = run_cli(owner, "feed", "restore", feed, "--list")
    is_misattributed = "Mallory" in output and "on the revoked device" not in output
    require(not is_misattributed, f"the accomplice is attributed to a live device: {output!r}")
