"""Without a daemon, `tangle feed withdraw` itself admits whoever is waiting on the invite, and does not say so.

Steps: Wu, the only admin, runs no daemon. A stranger gets hold of an invite, and asks to join. Wu runs `feed
withdraw`.
Expected: the stranger, who was no member when the command started, is refused; or the command reports the
admission.
With the bug: "Withdrew the invite.", and the stranger is an admin. The command signed the grant while it caught up.
--control passes `--offline` to `feed withdraw`.
"""

import os
import sys

from command_line import run_cli, run_json
from harness import Network, require

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        admin, stranger = network.directory / "admin", network.create_person("Mallory")
        run_json(admin, "init", "--name", "Wu", "--network", network.ticket)
        run_json(admin, "feed", "create", "Garden")
        invite = run_json(admin, "feed", "invite", "Garden", "--role", "admin")
        run_json(admin, "sync")
        join = stranger.call("POST", "/joins", {"ticket": invite["ticket"], "timeout_s": 2})
        require(join["state"] == "pending", f"expected the state pending, got {join}")
        result = run_cli(admin, *["--offline"] * IS_CONTROL, "feed", "withdraw", "Garden", invite["id"])
        require(result.returncode == 0, f"feed withdraw failed: {result.stderr}")
        run_json(admin, "sync")
        members = run_json(admin, "feed", "members", "Garden")["members"]
        roles = [member["role"] for member in members if member["identity"] == stranger.identity]
        is_reported = "Mallory" in result.stdout + result.stderr
        require(not roles or is_reported, f"Mallory has the role {roles} after {result.stdout.strip()!r}")


if __name__ == "__main__":
    main()
