"""`doctor --repair` signs a demoted admin's removal again as a writer, so it has no effect, and reports success.

Steps: offline, an admin publishes a post and removes another person's post. Damage destroys both copies of the first.
The owner demotes the admin to writer. Run `doctor --repair`.
Expected: the repair fails, and lists the removal.
With the bug: it prints "Signed 1 post again", and the owner still reads the post.
--control leaves out the demotion.
"""

import os
import sys

from bad_sector import find_sector, zero_sector
from harness import Network, require, wait_for_convergence
from repair import destroy_copies, run_repair

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    owner, admin = network.create_person("Owner"), network.create_person("Admin")
    feed = owner.create_feed("Garden", is_public=True)
    owner.add_members(feed, [admin], "admin")
    post_id = owner.publish_post(feed, "text", wait_saved=True)
    wait_for_convergence(feed, [owner, admin])
    admin.set_online(False)
    lost_text = os.urandom(1000).hex()
    admin.publish_post(feed, lost_text)
    admin.call("POST", f"/posts/{post_id}/removals")
    if "--control" not in sys.argv:
        owner.grant_role(feed, [admin], "writer")
    admin.process.terminate()
    admin.process.wait()
    destroy_copies(admin.data_directory)
    zero_sector(*find_sector(admin.data_directory, lost_text))

    admin.start()
    admin.set_online(True)
    wait_for_convergence(feed, [owner, admin])
    report = run_repair(admin.data_directory, "--resend", "all")
    actions = [(action["kind"], action["targets"]) for action in report["lost_actions"]]
    require(actions == [("remove", [post_id])], f"the repair reported {report}")
