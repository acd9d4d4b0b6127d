"""A device from an earlier recovery without a network revokes the key of a later, complete recovery when it first
connects.

Steps: Wu runs `init --recover` without a network on a laptop, and leaves it. Later she runs `init --recover
--network` on her new phone, and posts. Later still she runs `tangle connect` on the laptop.
Expected: the phone keeps its access: "recovery is final", and older keys "take no access from the new key".
With the bug: `connect` succeeds without a word about it, and the phone's next post fails with "this device's key
has been revoked".
The laptop then also gets the identity log by an import, since `connect` may refuse.
--control connects the laptop before the phone's recovery.
"""

import json
import os
import subprocess
import sys
import time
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
        phrase = create_identity(network, "Wu")[1]["recovery_phrase"]
        laptop, phone = network.directory / "laptop", network.directory / "phone"
        run_json(laptop, "init", "--recover", stdin=phrase)
        if IS_CONTROL:
            run_json(laptop, "init", "--recover", "--network", network.ticket, stdin=phrase)
        time.sleep(2)
        run_json(phone, "init", "--recover", "--network", network.ticket, stdin=phrase)
        run_json(phone, "post", "Wu", "from the new phone", "--wait")
        run_cli(laptop, "connect", network.ticket)
        for source, destination in ((phone, laptop), (laptop, phone)):
            archive = network.directory / f"{source.name}.export"
            run_json(source, "export", archive)
            run_json(destination, "import", archive)
        post = run_cli(phone, "post", "Wu", "after the laptop connected", "--wait")
        require(post.returncode == 0, f"the phone cannot post: {post.stderr.splitlines()[:1]}")


if __name__ == "__main__":
    main()
