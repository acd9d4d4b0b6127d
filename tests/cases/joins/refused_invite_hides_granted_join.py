"""A refused second invite discards a pending request, which an admin then grants without the person learning of it.

Steps: with the admin offline, Zhao runs `feed join` with a valid invite, and then with an older, withdrawn one for
the same feed. The admin syncs, and so does Zhao.
Expected: the first request ends in its role, so Zhao follows Garden as a writer.
With the bug: Zhao is a writer and the invite is used up, but Zhao does not follow Garden, and `status` says "Could
not join Garden: the invite has been withdrawn".
--control leaves out the second `feed join`.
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


def list_feed_names(data_directory: Path) -> list[str]:
    return sorted(feed["name"] for feed in run_json(data_directory, "feed", "list")["feeds"])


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
