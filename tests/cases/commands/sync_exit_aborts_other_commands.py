"""Commands that start while `tangle sync` runs without a daemon take it for a daemon, and fail when it exits.

Steps: without a daemon, start `tangle sync`; an open invite makes it last about 1 s. Meanwhile start `log --follow`
and `device invite`. After the sync has ended, use the ticket with `init --link`.
Expected: the commands take turns, or stand in for the daemon themselves.
With the bug: `log --follow` exits 1 with "the daemon has stopped". `device invite` exits 0 without waiting, so
`init --link` fails after 20 s with "the inviting device did not answer". A second `tangle sync` fails likewise, in
about 1 of 20 pairs.
--control starts each command after the previous one has ended.
"""

import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from command_line import create_command, create_identity, run_cli, run_json
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def start_cli(stack: contextlib.ExitStack, data_directory: Path, *arguments: str) -> subprocess.Popen[str]:
    command = create_command(data_directory, *arguments)
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
    stack.callback(process.kill)
    return process


def start_sync(stack: contextlib.ExitStack, data_directory: Path) -> subprocess.Popen[str]:
    process = start_cli(stack, data_directory, "sync")
    wait_until(lambda: (data_directory / "api.json").exists() or process.poll() is not None, "sync has started")
    if IS_CONTROL:
        process.wait(30)
    return process


def main() -> None:
    with Network(3) as network, contextlib.ExitStack() as stack:
        phone, _ = create_identity(network, "Wu")
        run_json(phone, "feed", "invite", "Wu")
        failures = []

        sync = start_sync(stack, phone)
        follower = start_cli(stack, phone, "log", "Wu", "--follow")
        sync.wait(30)
        time.sleep(2)
        if follower.poll() is not None:
            failures.append(f"log --follow exited {follower.returncode}: {follower.stderr.readline().strip()}")
        follower.terminate()
        follower.wait(30)

        sync = start_sync(stack, phone)
        ticket = json.loads(start_cli(stack, phone, "--json", "device", "invite").stdout.readline())["ticket"]
        sync.wait(30)
        link = run_cli(network.directory / "laptop", "init", "--link", ticket)
        if link.returncode:
            failures.append(f"init --link exited {link.returncode}: {link.stderr.splitlines()[-1][:60]}")
        require(not failures, "; ".join(failures))


if __name__ == "__main__":
    main()
