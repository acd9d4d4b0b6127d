"""`device revoke OWN_KEY --cascade` revokes every `manage` device without --force.

Steps: the phone pairs a laptop with --manage, and then runs `device revoke PHONE_KEY --cascade`.
Expected: an error, or a live `manage` key afterwards: the last `manage` device goes only with --force.
With the bug: exit code 0, and both keys are revoked. Only the 24 words can add a device.
--control leaves out --cascade.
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
        link_device(phone, laptop, "--manage")
        result = run_cli(phone, "device", "revoke", created["key"], *([] if IS_CONTROL else ["--cascade"]))
        devices = run_json(laptop, "device", "list")["devices"]
        require(
            any(device["level"] == "manage" and not device["is_revoked"] for device in devices),
            f"no `manage` key is live after exit code {result.returncode}",
        )


if __name__ == "__main__":
    main()
