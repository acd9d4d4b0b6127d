"""A feed that a device created offline disappears from that device after its key is revoked and it is recovered in
place.

Steps: the laptop creates Trip offline and posts in it. The phone revokes the laptop, which was thought lost. The
laptop syncs, and then runs `init --recover --keep PHONE` in the same data directory, which "keeps the posts there".
It also runs `doctor --repair`, which follows the stored feeds that the feed list has lost
(docs/guide/troubleshooting.md).
Expected: `log Trip` shows the post.
With the bug: "this device knows no feed". `doctor` passes, `--repair` follows 0 feeds, and no command prints the
feed's ID.
--control syncs the laptop before the revocation.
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


def main() -> None:
    with Network(3) as network:
        (phone, created), laptop = create_identity(network, "Wu"), network.directory / "laptop"
        laptop_key = link_device(phone, laptop)["key"]
        run_json(laptop, "--offline", "feed", "create", "Trip")
        run_json(laptop, "--offline", "post", "Trip", "notes from the trip")
        if IS_CONTROL:
            run_json(laptop, "sync")
        run_json(phone, "device", "revoke", laptop_key)
        run_cli(laptop, "sync")
        run_json(laptop, "init", "--recover", "--keep", created["key"], stdin=created["recovery_phrase"])
        run_json(laptop, "sync")
        run_json(laptop, "doctor", "--repair")
        log = run_cli(laptop, "log", "Trip")
        require("notes from the trip" in log.stdout, f"log Trip: {log.stderr.splitlines()[:1]}")


if __name__ == "__main__":
    main()
