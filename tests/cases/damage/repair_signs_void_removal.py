# Expected failure: but the repair printed
"""`doctor --repair` signs a demoted admin's removal again as a writer, so it has no effect, and reports success.

Steps: offline, an admin publishes a post and removes another person's post. Damage destroys the first. The owner demotes
the admin to writer. Run `doctor --repair`.
Expected: the post is removed, as without the damage, or the repair fails or reports the loss.
With the bug: it prints "Signed 1 post again", and the owner still reads the post.
--control leaves out the demotion.
"""

import os
import subprocess
import sys
import time

from bad_sector import find_sector, zero_sector
from harness import Network, find_binary, require, wait_for_convergence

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
    zero_sector(*find_sector(admin.data_directory, lost_text))

    admin.start()
    admin.set_online(True)
    wait_for_convergence(feed, [owner, admin])
    command = [find_binary("tangle"), "doctor", "--repair", "--data-dir", admin.data_directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=25)
    time.sleep(3)
    state = owner.call("GET", f"/posts/{post_id}")["state"]
    is_reported = result.returncode != 0 or "lost" in result.stdout
    require(state == "removed" or is_reported, f"the post's state is {state}, but the repair printed {result.stdout!r}")
