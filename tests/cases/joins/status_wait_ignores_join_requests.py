"""`network status --wait` passes while a replaced disk lacks the pending join requests, so a rolling replacement loses
them.

Steps: three relays. An admin creates an invite and stops. A newcomer runs `feed join`, which is pending, and stops.
For each relay in turn: start it with an empty data directory, and run `network status --wait` before the next one.
The admin starts again.
Expected: each check passes only once the relay has the request, and the admin grants the role.
With the bug: the check exits 0 with mailbox_bytes 0 on the new disk, up to 1 s before the copy. In most passes all
three copies are lost, and the admin never sees the request. Up to five passes are tried.
--control waits until mailbox_bytes is above 0 on every relay before it replaces the next disk.
"""

import json
import os
import sys
import time

from harness import Network, require, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

MAX_PASS_COUNT = 5


def list_mailbox_bytes(network):
    arguments = ["network", "status", "--wait", "30s", "--network-dir", network.directory / "config", "--json"]
    return [report["status"]["mailbox_bytes"] for report in json.loads(run_command("tangle", *arguments))["relays"]]


with Network(3) as network:
    admin = network.create_person("Admin")
    feed = admin.create_feed("Garden")
    ticket = admin.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    wait_until(lambda: admin.get_status()["unsaved_count"] == 0, "the invite is saved")
    admin.kill()
    newcomer = network.create_person("Newcomer")
    joined = json.loads(run_command("tangle", "feed", "join", ticket, "--data-dir", newcomer.data_directory, "--json"))
    require(joined["state"] == "pending", f"the join has state {joined['state']}, expected pending")
    wait_until(lambda: all(list_mailbox_bytes(network)), "all relays have the request")
    newcomer.kill()

    for _ in range(MAX_PASS_COUNT):
        for relay in network.relays:
            relay.wipe()
            relay.start()
            list_mailbox_bytes(network)
            if "--control" in sys.argv:
                wait_until(lambda: all(list_mailbox_bytes(network)), "all relays have the request")
        time.sleep(3)
        if not any(list_mailbox_bytes(network)):
            break

    admin.start()
    wait_until(
        lambda: len(admin.call("GET", f"/feeds/{feed}/members")["members"]) == 2,
        f"the admin grants the pending request; mailbox_bytes by relay is {list_mailbox_bytes(network)}",
        15,
    )
