"""A follow loses to a concurrent unfollow if the following device has not received that unfollow.

Steps: phone and laptop follow Garden. The laptop runs `feed unfollow Garden`. The phone, offline, then runs
`feed follow ID`, which prints "Following Garden." Both sync.
Expected: both follow Garden, because "a follow beats a concurrent unfollow".
With the bug: neither follows it. The follow wrote no entry to the feed list.
--control lets the phone unfollow first, so that its follow writes an entry.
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


def link_device(inviter: Path, data_directory: Path, *options: str) -> dict:
    """Pairs data_directory with inviter, neither with a daemon, and returns the output of `init --link`."""
    command = create_command(inviter, "--json", "device", "invite", *options)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
        try:
            linked = run_json(data_directory, "init", "--link", json.loads(process.stdout.readline())["ticket"])
            process.wait(30)
        finally:
            process.kill()
    return linked


def list_feed_names(data_directory: Path) -> list[str]:
    return sorted(feed["name"] for feed in run_json(data_directory, "feed", "list")["feeds"])


def main() -> None:
    with Network(3) as network:
        phone, _ = create_identity(network, "Wu")
        feed, laptop = run_json(phone, "feed", "create", "Garden")["id"], network.directory / "laptop"
        link_device(phone, laptop)
        run_json(laptop, "feed", "unfollow", "Garden")
        if IS_CONTROL:
            run_json(phone, "--offline", "feed", "unfollow", feed)
        require(run_json(phone, "--offline", "feed", "follow", feed)["is_followed"], "the follow was not confirmed")
        for data_directory in (phone, laptop):
            run_json(data_directory, "sync")
        names = [list_feed_names(data_directory) for data_directory in (phone, laptop)]
        require(names == [["Garden", "Wu"]] * 2, f"expected Garden on phone and laptop, got {names}")


if __name__ == "__main__":
    main()
