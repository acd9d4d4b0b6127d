"""Runs `tangle` on a data directory, with or without a daemon."""

import json
import subprocess
from pathlib import Path

from harness import Network, Node, find_binary, require, run_command


def create_command(data_directory: Path, *arguments: object) -> list[str]:
    return [find_binary("tangle"), "--data-dir", str(data_directory), *map(str, arguments)]


def run_cli(data_directory: Path, *arguments: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    command = create_command(data_directory, *arguments)
    return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=120)


def run_tangle(node: Node, *arguments: object) -> subprocess.CompletedProcess[str]:
    """Like run_cli, on the data directory of node and with /dev/null as stdin."""
    command = create_command(node.data_directory, *arguments)
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)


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


def publish_files(device, feed, paths, *options):
    attach_options = [argument for path in paths for argument in ("--attach", path)]
    result = run_tangle(device, "post", feed, "files", *attach_options, *options, "--json")
    require(result.returncode == 0, f"setup: post exited {result.returncode}: {result.stderr}")
    return json.loads(result.stdout)["id"]
