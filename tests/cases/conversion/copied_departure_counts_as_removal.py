"""A member who leaves without knowing of a conversion is listed as removed by an admin, and can be reinstated.

Steps: a writer is offline while the owner converts the feed. The writer leaves, and reconnects. The owner lists the removed
people, and reinstates the writer.
Expected: the list is empty, and the reinstatement gets 409 `member_not_removed`.
Actual: the writer is listed, and gets the role back that it gave up.
--control leaves the conversion out.
"""

import contextlib
import sys

from conversions import convert_feed, create_format_1_feed
from devices import list_member_names
from harness import ApiError, Network, require, wait_for_convergence, wait_until
from purges import reinstate_member

with Network(3) as network:
    owner, writer = network.create_person("Wu"), network.create_person("Li")
    feed = create_format_1_feed(owner, [writer])
    wait_for_convergence(feed, [owner, writer])
    writer.set_online(False)
    if "--control" not in sys.argv:
        convert_feed(owner, feed, [])
    writer.call("POST", f"/feeds/{feed}/leave")
    writer.set_online(True)
    wait_until(lambda: "Li" not in list_member_names(owner, feed), "setup: the owner has the departure", 20)

    names = [member["name"] for member in owner.call("GET", f"/feeds/{feed}/removed-members")["members"]]
    with contextlib.suppress(ApiError):
        reinstate_member(owner, feed, writer)
    is_reinstated = "Li" in list_member_names(owner, feed)
    require(not (names or is_reinstated), f"the leaver is listed as removed: {names=}, {is_reinstated=}")
