"""Without a daemon, `feed grant`, `feed invite` and others wait about 10 s for relays that do not answer.

Steps: stop all relays with SIGSTOP, like a network that drops packets. Time `feed invite` and `feed grant`.
Expected: "Each wait takes at most 3 seconds", so at most 9 s for catching up, the work and the upload. `post`
takes 1.6 s in the same state.
With the bug: 10.8 s each, of which 1.6 s are the catch-up and the rest is one wait.
--control kills the relays, so that connections are refused.
"""

import json
import os
import sys
import time
from pathlib import Path

from harness import Network, require, run_command

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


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
        phone, _ = create_identity(network, "Wu")
        contact = run_json(create_identity(network, "Zhao")[0], "contact")["contact"]
        for relay in network.relays:
            relay.kill() if IS_CONTROL else relay.pause()
        durations = {}
        for arguments in (("invite", "Wu"), ("grant", "Wu", contact)):
            start = time.monotonic()
            run_json(phone, "feed", *arguments)
            durations[arguments[0]] = round(time.monotonic() - start, 1)
        require(max(durations.values()) <= 9, f"expected at most 9 s for each command, got {durations}")


if __name__ == "__main__":
    main()
