"""A request to join that `feed leave` cancelled still makes the person a member, and uses up the invite.

Steps: with the admin offline, Zhao runs `feed join`, then `feed leave`, both with the relays reachable. The admin
syncs.
Expected: Zhao is no member after the next sync
(docs/specification/invites.md "Leaving before the grant arrives"), and `status` reports the outcome truthfully.
With the bug: Zhao is a writer and the invite is used up, while Zhao's status says "Could not join Garden: the feed
was left before an admin answered".
--control lets the admin sync before `feed leave`.
"""

import os
import sys

from command_line import create_identity, run_cli, run_json
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        admin, _ = create_identity(network, "Wu")
        newcomer, created = create_identity(network, "Zhao")
        feed = run_json(admin, "feed", "create", "Garden")["id"]
        join = run_json(newcomer, "feed", "join", run_json(admin, "feed", "invite", "Garden")["ticket"])
        require(join["state"] == "pending", f"expected a pending join, got {join}")
        if IS_CONTROL:
            run_json(admin, "sync")
        run_json(newcomer, "feed", "leave", feed)
        for data_directory in (newcomer, admin, newcomer, admin):
            run_json(data_directory, "sync")
        members = run_json(admin, "feed", "members", feed)["members"]
        roles = [member["role"] for member in members if member["identity"] == created["identity"]]
        last_line = run_cli(newcomer, "status").stdout.splitlines()[-1]
        require(not roles, f"Zhao has the role {roles} after leaving; Zhao's status says {last_line!r}")


if __name__ == "__main__":
    main()
