"""Creates devices, and reads and changes their state through the HTTP API."""

import json

from harness import ApiError, Device, Network, run_command, wait_until


def wait_until_saved(*devices: Device, timeout: float = 60) -> None:
    def is_saved(device: Device) -> bool:
        status = device.get_status()
        return status["is_current"] and status["unsaved_count"] == 0

    wait_until(lambda: all(map(is_saved, devices)), "the devices are current and have no unsaved post", timeout)


def create_device(network: Network, *arguments: str, stdin: str = "") -> tuple[Device, dict]:
    directory = network.directory / f"device-{len(network.devices)}"
    arguments = (*arguments, "--network", network.ticket, "--data-dir", directory, "--json")
    created = json.loads(run_command("tangle", "init", *arguments, stdin=stdin))
    network.devices.append(Device(directory, created))
    network.devices[-1].start()
    return network.devices[-1], created


def get_post(device, post_id):
    """Returns an empty dictionary while device lacks post_id."""
    try:
        return device.call("GET", f"/posts/{post_id}")
    except ApiError as error:
        if error.status != 404:
            raise
        return {}


def is_post_stored(device: Device, post_id: str) -> bool:
    try:
        device.call("GET", f"/posts/{post_id}")
    except ApiError as error:
        if error.status != 404:
            raise
        return False
    return True


def list_member_names(device: Device, feed: str) -> set[str]:
    return {member["name"] for member in device.call("GET", f"/feeds/{feed}/members")["members"]}


def revoke_with_cascade(device: Device, key: str) -> None:
    device.call("DELETE", f"/devices/{key}?cascade=true")
