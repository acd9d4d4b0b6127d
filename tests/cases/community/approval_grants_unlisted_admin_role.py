"""Approving a newcomer's request for `reader` also approves their request for `admin`, which the admin has not seen.

Steps: a feed has two invites that need an approval, for `reader` and for `admin`. Bo has both codes. He asks with the
first, and the owner lists that request. He then asks with the second, and the owner approves him. --control leaves out
the second request.
Expected: nobody gets a role unapproved. The command approves the listed request, or fails as ambiguous.
Actual: it prints "Approved 1 request", and Bo is an admin. No option selects an invite or a role.
"""

import sys
import time

from command_line import run_json, run_tangle
from harness import Network, require

with Network(3) as network:
    owner, newcomer = network.create_person("Ana"), network.create_person("Bo")
    feed = owner.create_feed("Garden")
    tickets = {
        role: run_json(owner.data_directory, "feed", "invite", feed, "--needs-approval", "--role", role)["ticket"]
        for role in ("reader", "admin")
    }
    run_json(newcomer.data_directory, "feed", "join", tickets["reader"])
    roles = [request["role"] for request in run_json(owner.data_directory, "feed", "requests", feed)["requests"]]
    require(roles == ["reader"], f"setup: the listed roles are {roles}")
    if "--control" not in sys.argv:
        run_json(newcomer.data_directory, "feed", "join", tickets["admin"])
    print(run_tangle(owner, "feed", "approve", feed, newcomer.identity).stdout, end="")
    time.sleep(3)
    role = newcomer.get_feed(feed)["role"]
    require(role != "admin", f"the approval of a request for the role reader gave the role {role}")
