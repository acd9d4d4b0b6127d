"""Changes roles through a daemon, and waits for the changes to arrive."""

import time

from harness import Device, run_command, wait_until


def wait_for_role(device: Device, feed: str, member: Device, role: str | None) -> None:
    def get_role() -> str | None:
        members = device.call("GET", f"/feeds/{feed}/members")["members"]
        return next((row["role"] for row in members if row["identity"] == member.identity), None)

    wait_until(lambda: device.get_feed(feed)["role"] and get_role() == role, f"setup: role {role}", 30)


def wait_for_upload(device: Device) -> None:
    wait_until(lambda: device.get_status()["unsaved_count"] == 0, "setup: unsaved_count is 0", 30)
    time.sleep(1)


def remove_member(device: Device, feed: str, member: Device) -> None:
    device.call("POST", f"/feeds/{feed}/revocations", {"identities": [member.identity]})


def run_cli(device: Device, *arguments: str) -> str:
    return run_command("tangle", *arguments, "--data-dir", device.data_directory)
