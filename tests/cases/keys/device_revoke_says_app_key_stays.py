"""`tangle device revoke` reports that the device's app keys stay, although the revocation has ended them.

Steps: a paired laptop adds an app. The phone runs `device revoke LAPTOP`, without `--cascade`.
Expected: the report agrees with `app list` and with the app's token.
With the bug: "It had added these, which stay: the app key ...", but the key is revoked, and the app gets 403.
--control passes `--cascade`.
"""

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
        laptop = network.link_device(phone)
        wait_until_saved(phone, laptop)
        laptop.call("POST", "/apps", {"name": "bot", "feeds": ["Wu"]})
        wait_until(lambda: bool(phone.call("GET", "/apps")["apps"]), "the phone lists the app")
        output = run_cli(phone.data_directory, "device", "revoke", laptop.key, *["--cascade"] * IS_CONTROL).stdout
        [app] = phone.call("GET", "/apps")["apps"]
        is_reported_live = app["key"][:10] in output.partition("which stay")[2]
        require(not (app["is_revoked"] and is_reported_live), f"the app key is revoked, but the report is {output!r}")


if __name__ == "__main__":
    main()
