"""Operator commands, metrics and limits of the relays of a Network."""

from __future__ import annotations

import json
import urllib.error
import urllib.request
from typing import Any

from harness import Device, Network, Node, allocate_address, run_command, wait_until


def run_operator_command(network: Network, *arguments: Any) -> Any:
    return json.loads(
        run_command("tangle", "network", *arguments, "--network-dir", network.directory / "config", "--json")
    )


def restart_with_metrics(relay: Node, *arguments: str) -> str:
    """Returns the URL of the relay's monitoring endpoints."""
    address = allocate_address()
    relay.kill()
    relay.arguments += ["--metrics", address, *arguments]
    relay.start()
    return f"http://{address}"


def fetch_text(url: str) -> tuple[int, str]:
    try:
        response = urllib.request.urlopen(url, timeout=10)
    except urllib.error.HTTPError as error:
        response = error
    return response.status, response.read().decode()


def read_metrics(url: str) -> dict[str, int]:
    """Returns the values by their names without the prefix tangle_relay_."""
    samples = [line.split() for line in fetch_text(f"{url}/metrics")[1].splitlines() if not line.startswith("#")]
    return {name.removeprefix("tangle_relay_"): int(value) for name, value in samples}


def set_limits(network: Network, **limits: int) -> None:
    """The relays apply the limits at their next start."""
    for path in (network.directory / "config").glob("relay-*.toml"):
        lines = [f"{name} = {value}\n" for name, value in limits.items()]
        path.write_text(path.read_text() + "\n[limits]\n" + "".join(lines))


def publish_bytes(device: Device, feed: str, byte_count: int) -> None:
    for _ in range(byte_count // 50_000):
        device.publish_post(feed, "x" * 50_000)


def wait_until_saved(device: Device, description: str, timeout: float = 20) -> None:
    wait_until(lambda: device.get_status()["unsaved_count"] == 0, f"the posts of {description} are saved", timeout)


def wait_for_refusal(device: Device, *expected_parts: str) -> None:
    def get_reason() -> str:
        status = device.get_status()
        problem = status["delivery_problem"] or {}
        return status.get("relay_refusal") or (problem["detail"] if problem.get("code") == "refused" else "")

    wait_until(lambda: all(part in get_reason() for part in expected_parts), f"a refusal with {expected_parts}", 20)
