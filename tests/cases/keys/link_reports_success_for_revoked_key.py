"""`tangle init --link` reports success for a key that the relays already count as revoked.

Steps: the phone revokes a `manage` laptop that is offline. The laptop, unaware, pairs a tablet directly. The tablet
reaches the relays during `init --link`.
Expected: an error, or a warning that the new key is revoked.
With the bug: exit code 0 and "This is now a device of Wu". The tablet's own status, read offline afterwards, has
`is_revoked`.
--control leaves out the revocation.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from harness import Device, Network, find_binary, require, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def run_cli(data_directory: Path, *arguments: object, stdin: str = "") -> subprocess.CompletedProcess[str]:
    command = [find_binary("tangle"), "--data-dir", str(data_directory), *map(str, arguments)]
    return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=120)


def wait_until_saved(*devices: Device) -> None:
    def is_saved(device: Device) -> bool:
        status = device.get_status()
        return status["is_current"] and status["unsaved_count"] == 0

    wait_until(lambda: all(map(is_saved, devices)), "the devices are current and have no unsaved post", 60)


def main() -> None:
    with Network(3) as network:
        phone = network.create_person("Wu")
        laptop = network.link_device(phone, "manage")
        wait_until_saved(phone, laptop)
        laptop.set_online(False)
        if not IS_CONTROL:
            require(phone.call("DELETE", f"/devices/{laptop.key}")["is_confirmed"], "the revocation is not confirmed")
        tablet = network.directory / "tablet"
        result = run_cli(tablet, "init", "--link", laptop.call("POST", "/devices/invites", {})["ticket"])
        if result.returncode == 0 and "revoked" not in result.stdout + result.stderr:
            status = json.loads(run_cli(tablet, "--offline", "--json", "status").stdout)
            require(not status["is_revoked"], f"the key is revoked, but init printed {result.stdout.strip()!r}")


if __name__ == "__main__":
    main()
