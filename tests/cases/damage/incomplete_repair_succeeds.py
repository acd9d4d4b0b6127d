"""`doctor --repair` exits 0 and omits its error if it has also discarded a grant.

Steps: offline, an admin publishes a post, grants a role, and publishes another. Damage destroys both copies of the
first post. The owner demotes the admin to reader. Run `doctor --repair --resend all`.
Expected: the command fails, since the last post stays held.
With the bug: it exits 0, and names only the grant.
--control leaves out the grant.
"""

import os
import sys

from bad_sector import find_sector, zero_sector
from harness import Network, require, wait_for_convergence
from repair import destroy_copies, run_repair

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    owner, admin, newcomer = (network.create_person(name) for name in ("Owner", "Admin", "Newcomer"))
    feed = owner.create_feed("Garden", is_public=True)
    owner.add_members(feed, [admin], "admin")
    admin.set_online(False)
    lost_text = os.urandom(1000).hex()
    admin.publish_post(feed, lost_text)
    if "--control" not in sys.argv:
        admin.grant_role(feed, [newcomer])
    admin.publish_post(feed, "intact post")
    owner.grant_role(feed, [admin], "reader")
    admin.process.terminate()
    admin.process.wait()
    destroy_copies(admin.data_directory)
    zero_sector(*find_sector(admin.data_directory, lost_text))

    admin.start()
    admin.set_online(True)
    wait_for_convergence(feed, [owner, admin])
    report = run_repair(admin.data_directory, "--resend", "all")
    (draft,) = report["drafts"]
    require(draft["text"] == "intact post" and "writer" in draft["error"], f"the draft is {draft}")
    actions = [(action["kind"], action["targets"]) for action in report["lost_actions"]]
    require(actions == [("grant", [newcomer.identity])] * ("--control" not in sys.argv), f"the actions are {actions}")
    require(admin.get_status()["unsaved_count"] > 0, "the stranded posts do not count as unsaved")
    run_repair(admin.data_directory, "--discard", "all")
    require(admin.get_status()["unsaved_count"] == 0, "the discarded posts count as unsaved")
