"""A refused second invite discards a pending request, which an admin then grants without the person learning of it.

Steps: with the admin offline, Zhao runs `feed join` with a valid invite, and then with an older, withdrawn one for
the same feed. The admin syncs, and so does Zhao.
Expected: the first request ends in its role, so Zhao follows Garden as a writer.
With the bug: Zhao is a writer and the invite is used up, but Zhao does not follow Garden, and `status` says "Could
not join Garden: the invite has been withdrawn".
--control leaves out the second `feed join`.
"""

import os
import sys

from command_line import create_identity, list_feed_names, run_cli, run_json
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        admin, _ = create_identity(network, "Wu")
        newcomer, created = create_identity(network, "Zhao")
        run_json(admin, "feed", "create", "Garden")
        withdrawn, valid = (run_json(admin, "feed", "invite", "Garden") for _ in range(2))
        run_json(admin, "feed", "withdraw", "Garden", withdrawn["id"])
        run_json(admin, "sync")
        run_json(newcomer, "feed", "join", valid["ticket"])
        if not IS_CONTROL:
            require(
                run_cli(newcomer, "feed", "join", withdrawn["ticket"]).returncode == 1,
                "a withdrawn invite was accepted",
            )
        for data_directory in (admin, newcomer, admin, newcomer):
            run_json(data_directory, "sync")
        members = run_json(admin, "feed", "members", "Garden")["members"]
        is_member = any(member["identity"] == created["identity"] for member in members)
        last_line = run_cli(newcomer, "status").stdout.splitlines()[-1]
        is_followed = "Garden" in list_feed_names(newcomer)
        require(
            is_member == is_followed, f"is_member {is_member}, is_followed {is_followed}; status says {last_line!r}"
        )


if __name__ == "__main__":
    main()
