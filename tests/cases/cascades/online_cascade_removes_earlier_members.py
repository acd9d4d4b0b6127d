"""A thief makes an online `device revoke --cascade` remove members whom the stolen device never added.

Steps: Wu's phone adds Bob and Carol as writers. The stolen laptop grants both the role that they have already. The
phone, which is online, revokes the laptop with `--cascade`, and runs `feed restore --all`.
Expected: both are members, since the phone's own grants were live, as in `cascade_removes_earlier_members`.
With the bug: the command says that the laptop added them, and removes both. `feed restore` does not list them.
--control leaves out the laptop's grant.
"""

import os
import sys

from harness import Network, require, run_command, wait_for_convergence, wait_until

os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")

with Network(3) as network:
    phone, *members = (network.create_person(name) for name in ("Wu", "Bob", "Carol"))
    laptop, feed = network.link_device(phone), phone.create_feed("Garden")
    phone.add_members(feed, members)
    first_id = phone.publish_post(feed, "after the phone's grant", wait_saved=True)
    wait_for_convergence(feed, [phone, laptop])
    require(first_id in laptop.read_post_ids(feed), "the laptop lacks the phone's grant")
    if "--control" not in sys.argv:
        laptop.grant_role(feed, members)
    last_id = laptop.publish_post(feed, "after the laptop's grant", wait_saved=True)
    wait_until(lambda: last_id in phone.read_post_ids(feed), "the phone has the laptop's posts")
    for arguments in (("device", "revoke", laptop.key, "--cascade"), ("feed", "restore", feed, "--all")):
        print(" ".join(run_command("tangle", *arguments, "--data-dir", phone.data_directory).split()))
    names = {member["name"] for member in phone.call("GET", f"/feeds/{feed}/members")["members"]}
    removed_names = sorted({"Bob", "Carol"} - names)
    require(not removed_names, f"the cascade removed {removed_names}, whom the phone had added itself")
