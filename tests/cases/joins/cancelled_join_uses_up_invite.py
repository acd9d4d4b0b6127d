"""A request to join that `feed leave` cancelled takes the invite's only use.

Steps: with the admin offline, Zhao runs `feed join`, then `feed leave`. The admin syncs. Li uses the same invite.
Expected: Li joins.
With the bug: the admin has granted Zhao's request, and refuses Li's.
--control leaves out Zhao's request.
"""

import json
import os
import sys

from harness import ApiError, Network, require, run_command, wait_until

os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")

with Network(3) as network:
    admin, first, second = (network.create_person(name) for name in ("Wu", "Zhao", "Li"))
    feed = admin.create_feed("Garden")
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    wait_until(lambda: admin.get_status()["unsaved_count"] == 0, "the invite is saved")
    admin.kill()
    if "--control" not in sys.argv:
        join = json.loads(run_command("tangle", "feed", "join", ticket, "--data-dir", first.data_directory, "--json"))
        require(join["state"] == "pending", f"expected a pending join, got {join}")
        run_command("tangle", "feed", "leave", feed, "--data-dir", first.data_directory)
    run_command("tangle", "sync", "--data-dir", admin.data_directory)
    admin.start()
    try:
        second.call("POST", "/joins", {"ticket": ticket})
    except ApiError as error:
        sys.exit(f"the second join is refused: {error}")
    wait_until(lambda: second.call("GET", "/joins")["joins"][0]["state"] != "pending", "the join has an outcome", 30)
    join = second.call("GET", "/joins")["joins"][0]
    require(join["state"] == "joined", f"the second join is refused: {join}")
