"""Runs commands on a device, and searches the relays' disks."""

import contextlib
import json
from typing import Any

from harness import Device, Network, run_command


def run_tangle(device: Device, *arguments: str) -> Any:
    return json.loads(run_command("tangle", *arguments, "--json", "--data-dir", device.data_directory))


def has_text_on_relays(network: Network, text: str) -> bool:
    for path in (path for relay in network.relays for path in relay.data_directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if text.encode() in path.read_bytes():
                return True
    return False
