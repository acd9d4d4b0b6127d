"""A display name with `#` is split as if it had an ID suffix: it selects another member, or nobody.

Steps: Garden has the writers "Room 12" and "Room 12#", and "Flat #2". The owner runs `feed revoke Garden "Room 12#"`
and `feed revoke Garden "Flat #2"`.
Expected: those two are removed, or the command fails because a name is ambiguous.
With the bug: "Removed 1 member", and the removed member is "Room 12". "Flat #2" is not found.
--control uses `*` in place of `#`.
"""

import os
import sys

from command_line import run_cli
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    mark = "*" if IS_CONTROL else "#"
    with Network(3) as network:
        owner = network.create_person("Wu")
        names = ["Room 12", f"Room 12{mark}", f"Flat {mark}2"]
        members = [network.create_person(name) for name in names]
        feed = owner.create_feed("Garden")
        owner.grant_role(feed, members)
        results = [run_cli(owner.data_directory, "feed", "revoke", "Garden", name) for name in names[1:]]
        identities = {member["identity"] for member in owner.call("GET", f"/feeds/{feed}/members")["members"]}
        require(members[0].identity in identities, f"revoking {names[1]!r} removed {names[0]!r}")
        require(results[1].returncode == 0, f"revoking {names[2]!r} failed: {results[1].stderr.strip()}")


if __name__ == "__main__":
    main()
