"""`tangle feed approve` reports a request as approved although the used-up invite refuses it.

Steps: an invite needs approvals, and has one use. Two people ask to join. The admin approves both in one command.
Expected: the command fails, or reports one approval.
Actual: it reports two. One person is admitted, and the other's request disappears without a message to the admin.
With --control, the invite has two uses.
"""

import contextlib
import re
import sys

from command_line import run_tangle
from harness import ApiError, Network, require, wait_until


def list_requests() -> list[dict]:
    return owner.call("GET", f"/feeds/{feed}/join-requests")["requests"]


with Network(3) as network:
    owner, *newcomers = (network.create_person(name) for name in ("Owner", "First", "Second"))
    feed = owner.create_feed("Garden")
    settings = {"needs_approval": True, "max_use_count": 2 if "--control" in sys.argv else 1}
    ticket = owner.call("POST", f"/feeds/{feed}/invites", settings)["ticket"]
    for newcomer in newcomers:
        with contextlib.suppress(ApiError):
            newcomer.call("POST", "/joins", {"ticket": ticket, "timeout_s": 1})
    wait_until(lambda: len(list_requests()) == 2, "setup: the owner lists both requests", 60)
    result = run_tangle(owner, "feed", "approve", feed, *(newcomer.identity for newcomer in newcomers))
    if result.returncode == 0:
        wait_until(lambda: not list_requests(), "setup: both requests have ended", 60)
        admitted_count = len(owner.call("GET", f"/feeds/{feed}/members")["members"]) - 1
        reported_count = int(re.search(r"\d+", result.stdout)[0])
        require(
            reported_count == admitted_count,
            f"`feed approve` exited 0 and reported {reported_count} approvals for {admitted_count} new member",
        )
