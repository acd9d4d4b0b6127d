"""An approval still grants an unlisted `admin` role if the listed `reader` invite has ended since the listing.

Steps: a feed has invites for `reader` (one use) and `admin`, and both need an approval. Bo and Cy ask with the first,
and the owner lists both as readers. Bo then asks with the second. The owner approves Cy, which takes the use, and then
Bo. With --control the `reader` invite has two uses.
Expected: nobody gets a role that the approver has not seen or named.
Actual: the command prints "Approved 1 request", and Bo is an admin.
"""

import sys
import time

from command_line import run_json, run_tangle
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network:
    owner, bo, cy = (network.create_person(name) for name in ("Ana", "Bo", "Cy"))
    feed = owner.create_feed("Garden")
    invite_arguments = ("feed", "invite", feed, "--needs-approval", "--uses", 2 if IS_CONTROL else 1, "--role")
    tickets = {role: run_json(owner.data_directory, *invite_arguments, role)["ticket"] for role in ("reader", "admin")}
    for newcomer in (bo, cy):
        run_json(newcomer.data_directory, "feed", "join", tickets["reader"])
    roles = [request["role"] for request in run_json(owner.data_directory, "feed", "requests", feed)["requests"]]
    require(roles == ["reader", "reader"], f"setup: the listed roles are {roles}")
    run_json(bo.data_directory, "feed", "join", tickets["admin"])
    run_json(owner.data_directory, "feed", "approve", feed, cy.identity)
    wait_until(lambda: cy.get_feed(feed)["role"] == "reader", "setup: Cy is a reader")
    print(run_tangle(owner, "feed", "approve", feed, bo.identity).stdout, end="")
    time.sleep(3)
    require(bo.get_feed(feed)["role"] != "admin", "the approval of a listed request for reader gave the role admin")
