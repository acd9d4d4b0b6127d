"""`feed restore` offers a person whom an honest, remaining admin removed deliberately.

Steps: Amara is an admin by the owner's phone. The laptop grants her admin again. She removes the writer Mallory. The
stolen laptop grants Mallory the role reader. The owner's cascade removes Mallory, and spares Amara.
Expected: no role has lapsed, as the cascade's report says.
With the bug: the list offers Mallory as a writer.
--control leaves out the repeated admin grant.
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
    admin = network.create_person("Amara")
    owner.add_members(feed, [admin], "admin")
    wait_for_role(stolen_device, feed, admin, "admin")
    if not IS_CONTROL:
        stolen_device.grant_role(feed, [admin], "admin")
    wait_for_upload(stolen_device)
    remove_member(admin, feed, member)
    wait_for_role(stolen_device, feed, member, None)
    stolen_device.grant_role(feed, [member], "reader")
    wait_for_role(owner, feed, member, "reader")
    run_cli(owner, "device", "revoke", stolen_device.key, "--cascade")
    wait_for_role(owner, feed, admin, "admin")
    output = run_cli(owner, "feed", "restore", feed, "--list")
    require("Mallory" not in output, f"the removed member is offered: {output!r}")
