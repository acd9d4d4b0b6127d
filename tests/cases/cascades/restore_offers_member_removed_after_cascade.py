"""`feed restore` offers and grants a member whom the owner removed by name after a cascade.

Steps: a stolen device runs `feed grant Mallory --role reader` twice on a writer. The owner's cascade spares Mallory.
The owner then runs `feed revoke Mallory` on the device that ran the cascade.
Expected: no role has lapsed, since a live device removed Mallory deliberately.
With the bug: the list offers Mallory as a writer, and `feed restore FEED Mallory` grants that role.
--control leaves out the second grant.
"""

import sys

from harness import Network, require
from roles import remove_member, run_cli, wait_for_role, wait_for_upload

IS_CONTROL = "--control" in sys.argv


with Network(3) as network:
    owner, member = network.create_person("Wu"), network.create_person("Mallory")
    feed = owner.create_feed("Garden")
    stolen_device = network.link_device(owner)
    owner.add_members(feed, [member])
    wait_for_role(stolen_device, feed, member, "writer")
    for _ in range(1 if IS_CONTROL else 2):
        stolen_device.grant_role(feed, [member], "reader")
    wait_for_upload(stolen_device)
    run_cli(owner, "device", "revoke", stolen_device.key, "--cascade")
    wait_for_role(owner, feed, member, "reader")
    remove_member(owner, feed, member)
    output = run_cli(owner, "feed", "restore", feed, "--list")
    require("Mallory" not in output, f"the removed member is offered: {output!r}")
