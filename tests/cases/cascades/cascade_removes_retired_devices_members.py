"""A cascade removes long-standing members if the device that added them has been retired, and the thief granted them again.

Steps: the owner's old laptop adds a writer and an admin, and is retired without a cascade. Later a stolen device grants both
the roles that they have. The admin adds another writer. The owner revokes the stolen device with a cascade.
Expected: all three stay, since a member does not count as added if "they had that role already".
With the bug: all three are removed, and `feed restore` offers none.
--control does not retire the laptop.
"""

import sys

from harness import Network, require, run_command, wait_for_convergence

with Network(3) as network:
    owner, writer, admin, newcomer = (network.create_person(name) for name in ("Wu", "Carol", "Alice", "Dave"))
    feed = owner.create_feed("Garden")
    laptop, stolen_device = network.link_device(owner), network.link_device(owner)
    wait_for_convergence(feed, [owner, laptop], 30)
    laptop.add_members(feed, [writer])
    laptop.add_members(feed, [admin], "admin")
    wait_for_convergence(feed, [owner, laptop], 30)
    if "--control" not in sys.argv:
        owner.call("DELETE", f"/devices/{laptop.key}")
    devices = [owner, stolen_device, admin]
    wait_for_convergence(feed, devices, 30)
    stolen_device.grant_role(feed, [writer])
    stolen_device.grant_role(feed, [admin], "admin")
    wait_for_convergence(feed, devices, 30)
    admin.add_members(feed, [newcomer])
    wait_for_convergence(feed, devices, 30)
    print(run_command("tangle", "device", "revoke", stolen_device.key, "--cascade", "--data-dir", owner.data_directory))
    names = [entry["name"] for entry in owner.call("GET", f"/feeds/{feed}/members")["members"]]
    lapsed_members = owner.call("GET", f"/feeds/{feed}/lapsed-members")["members"]
    require(len(names) == 4, f"of 4 members only {names} remain; feed restore offers {len(lapsed_members)}")
