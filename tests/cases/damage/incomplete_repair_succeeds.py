# Expected failure: the repair exited 0
"""`doctor --repair` exits 0 and omits its error if it has also discarded a grant.

Steps: offline, an admin publishes a post, grants a role, and publishes another. Damage destroys the first post. The
owner demotes the admin to reader. Run `doctor --repair`.
Expected: the command fails, since the last post stays held.
With the bug: it exits 0, and names only the grant.
--control leaves out the grant.
"""

import os
import subprocess
import sys

from bad_sector import find_sector, zero_sector
from harness import Network, find_binary, require, wait_for_convergence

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
    zero_sector(*find_sector(admin.data_directory, lost_text))

    admin.start()
    admin.set_online(True)
    wait_for_convergence(feed, [owner, admin])
    command = [find_binary("tangle"), "doctor", "--repair", "--data-dir", admin.data_directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=25)
    unsaved_count = admin.get_status()["unsaved_count"]
    require(unsaved_count > 0, "setup: no post stays held")
    require(result.returncode == 1, f"the repair exited {result.returncode} with {unsaved_count=}: {result.stdout!r}")
