# Requires: root nft
"""In an outage, `tangle sync PEER_TICKET` without a daemon never gets a missing key from a peer that has it.

Steps: a writer posts offline in a new epoch, while an admin grants a newcomer a role. Only the owner's daemon has the
post and its key. The relays stop. The newcomer, without a daemon, syncs with the owner's ticket four times.
Expected: the text becomes readable; `sync` "takes up to 15 seconds more to request or share missing keys".
With the bug: it stays `awaiting_key`, and each sync exits 0. --control runs the newcomer's daemon.
"""

import os
import sys
import time

from harness import require, wait_until
from lan import Lan

os.environ.pop("TANGLE_NO_DISCOVERY", None)
with Lan(3) as lan:
    devices, (feed,) = lan.provision_people(5, [[0, 1, 2, 3]])
    owner, admin, writer, removed, newcomer = devices
    for device in (owner, admin, writer, newcomer):
        device.arguments = ["daemon", "--no-discovery"]
        device.start()
        device.arguments = ["daemon"]
    owner.add_members(feed, [admin], "admin")
    owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
    time.sleep(1)
    writer.set_online(False)
    admin.add_members(feed, [newcomer])
    wait_until(lambda: not newcomer.get_status()["unsaved_count"], "setup: the follow is saved")
    admin.kill()
    newcomer.kill()
    writer.publish_post(feed, "Hello")
    owner.set_online(False)
    owner.sync_with(writer)
    for node in (writer, owner, *lan.relays):
        node.kill()
    owner.start()
    if "--control" in sys.argv:
        newcomer.start()
    for _ in range(4):
        result = newcomer.run_cli("sync", owner.get_status()["peer_ticket"])
        time.sleep(2)
        states = [post["state"] for post in newcomer.run_json("log", feed)["posts"]]
        print(f"sync exited {result.returncode}; states: {states}")
        if states == ["original"]:
            break
    require(states == ["original"], "the gap did not close")
