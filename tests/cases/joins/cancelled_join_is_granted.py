"""A request to join that `feed leave` cancelled still makes the person a member, and uses up the invite.

Steps: with the admin offline, Zhao runs `feed join`, then `feed leave`, both with the relays reachable. The admin
syncs.
Expected: Zhao is no member after the next sync
(docs/specification/invites.md "Leaving before the grant arrives"), and `status` reports the outcome truthfully.
With the bug: Zhao is a writer and the invite is used up, while Zhao's status says "Could not join Garden: the feed
was left before an admin answered".
--control lets the admin sync before `feed leave`.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from harness import Network, find_binary, require, run_command

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def create_command(data_directory: Path, *arguments: object) -> list[str]:
    return [find_binary("tangle"), "--data-dir", str(data_directory), *map(str, arguments)]


def run_cli(data_directory: Path, *arguments: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    command = create_command(data_directory, *arguments)
    return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=120)


def run_json(data_directory: Path, *arguments: object, stdin: str = "") -> dict:
    return json.loads(
        run_command("tangle", *arguments, "--data-dir", data_directory, "--json", stdin=stdin, timeout=120)
    )


def create_identity(network: Network, name: str) -> tuple[Path, dict]:
    """Returns the data directory and the output of `init` for a synced device without a daemon."""
    data_directory = network.directory / name
    created = run_json(data_directory, "init", "--name", name, "--network", network.ticket)
    run_json(data_directory, "sync")
    return data_directory, created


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
