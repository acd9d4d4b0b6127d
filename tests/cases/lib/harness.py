"""Drives real relay and device processes on loopback, through the command line and the HTTP API."""

from __future__ import annotations

import contextlib
import http.client
import json
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path
from typing import Any

POST_FIELDS = ("id", "feed", "identity", "key", "timestamp", "text", "concurrent_with_revocation")


class ApiError(Exception):
    def __init__(self, status: int, message: str) -> None:
        super().__init__(f"HTTP {status}: {message}")
        self.status = status


# The kernel assigns no port of this range by itself, so a stopped relay keeps its port.
UNUSED_PORTS = random.sample(range(20_000, 30_000), 1000)


def allocate_port(host: str = "127.0.0.1") -> int:
    """Returns a free port that no earlier call has returned."""
    while True:
        with contextlib.suppress(OSError), socket.create_server((host, UNUSED_PORTS.pop())) as listener:
            return listener.getsockname()[1]


def allocate_address(host: str = "127.0.0.1") -> str:
    return f"{host}:{allocate_port(host)}"


def find_binary(name: str) -> str:
    path = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve() / "release" / name
    if not path.exists():
        sys.exit(f"{name} is not built: run cargo build --release --workspace")
    return str(path)


def is_earlier_release(path: str) -> bool:
    return path in map(os.environ.get, ["TANGLE_PREVIOUS_BINARY", "TANGLE_OLD_BINARY"])


def run_command(name: str, *arguments: Any, stdin: str = "", timeout: float = 600) -> str:
    command = [find_binary(name), *map(str, arguments)]
    result = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=timeout)
    if result.returncode:
        sys.exit(f"{name} {arguments[0]} exited {result.returncode}: {' '.join(result.stderr.split())[-150:]}")
    return result.stdout


def run_benchmark(name: str, seed: int) -> dict[str, Any]:
    return json.loads(run_command("tangle-lab", "bench", name, "--seed", seed, "--json", timeout=1800))


def wait_until(predicate: Callable[[], bool], description: str, timeout: float = 10) -> float:
    """Returns the seconds until predicate held; exits with description after timeout."""
    start = time.monotonic()
    while not predicate():
        if time.monotonic() - start > timeout:
            sys.exit(f"not within {timeout} s: {description}")
        time.sleep(0.005)
    return time.monotonic() - start


def require(condition: bool, description: str) -> None:
    if not condition:
        sys.exit(description)


def report(figures: dict[str, tuple[float, str, float]]) -> None:
    """Prints {name: (value, "<=" or ">=", limit)}, misses first, and exits 1 on any miss."""
    misses = [n for n, (value, op, limit) in figures.items() if (value > limit if op == "<=" else value < limit)]
    names = misses + [name for name in figures if name not in misses]
    print("; ".join(f"{n} {figures[n][0]:.4g} (goal {figures[n][1]} {figures[n][2]:g})" for n in names))
    sys.exit(bool(misses))


class Node:
    def __init__(self, data_directory: Path, arguments: list[str]) -> None:
        self.data_directory, self.arguments = data_directory, arguments
        self.process: subprocess.Popen[str] | None = None
        # False while the process is paused, and for an earlier release, which ignores newer operator commands.
        self.is_responsive = False

    def start(self) -> None:
        command = [find_binary("tangle"), *self.arguments, "--data-dir", str(self.data_directory), "--json"]
        self.is_responsive = not is_earlier_release(command[0])
        with open(f"{self.data_directory}.log", "a") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        is_ready = select.select([self.process.stdout], [], [], 20)[0] and self.process.stdout.readline()
        require(bool(is_ready), f"{self.data_directory.name} printed no ready line")

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def pause(self) -> None:
        self.process.send_signal(signal.SIGSTOP)
        self.is_responsive = False

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)
        self.is_responsive = True

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def get_rss_mib(self) -> float:
        page_count = int(Path(f"/proc/{self.process.pid}/statm").read_text().split()[1])
        return page_count * os.sysconf("SC_PAGE_SIZE") / 2**20


class Device(Node):
    def __init__(self, data_directory: Path, created: dict[str, Any]) -> None:
        super().__init__(
            data_directory, ["daemon", "--api", "127.0.0.1:0", "--listen", "127.0.0.1:0", "--no-discovery"]
        )
        self.identity, self.key = created["identity"], created["key"]

    def start(self) -> None:
        super().start()
        self.api = json.loads((self.data_directory / "api.json").read_text())

    def call(self, method: str, path: str, body: Any = None) -> Any:
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(self.api["url"]).netloc, timeout=60)
        headers = {"Authorization": f"Bearer {self.api['token']}", "Content-Type": "application/json"}
        connection.request(method, f"/v1{path}", None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        content = response.read()
        connection.close()
        if response.status >= 400:
            raise ApiError(response.status, content.decode()[:120])
        return json.loads(content) if content else None

    def get_status(self) -> dict[str, Any]:
        return self.call("GET", "/status")

    def set_online(self, is_online: bool) -> None:
        self.call("PUT", "/network", {"is_online": is_online})

    def sync_with(self, peer: Device) -> dict[str, int]:
        return self.call("POST", "/sync", {"peer": peer.get_status()["peer_ticket"]})

    def create_feed(self, name: str, is_public: bool = False) -> str:
        post_format = {"format": int(text)} if (text := os.environ.get("TANGLE_FEED_FORMAT")) else {}
        return self.call("POST", "/feeds", {"name": name, "is_public": is_public} | post_format)["id"]

    def follow_feed(self, feed: str) -> None:
        self.call("PUT", f"/feeds/{feed}/subscription")

    def get_feed(self, feed: str) -> dict[str, Any]:
        try:
            return self.call("GET", f"/feeds/{feed}")
        except ApiError as error:
            if error.status != 404:
                raise
            return {"role": None, "post_count": 0, "digest": None}

    def grant_role(self, feed: str, members: list[Device], role: str = "writer") -> None:
        contacts = [member.get_status()["contact"] for member in members]
        self.call("POST", f"/feeds/{feed}/grants", {"identities": contacts, "role": role})

    def add_members(self, feed: str, members: list[Device], role: str = "writer") -> None:
        self.grant_role(feed, members, role)
        for member in members:
            member.follow_feed(feed)
        wait_until(lambda: all(m.get_feed(feed)["role"] == role for m in members), f"members see role {role}")

    def publish_post(self, feed: str, text: str, wait_saved: bool = False) -> str:
        return self.call("POST", f"/feeds/{feed}/posts" + "?wait=saved" * wait_saved, {"text": text})["id"]

    def publish_backlog(self, feed: str, post_count: int) -> None:
        for start in range(0, post_count, 1000):
            posts = [{"text": os.urandom(100).hex()} for _ in range(min(1000, post_count - start))]
            self.call("POST", f"/feeds/{feed}/posts/batch", {"posts": posts})

    def is_publish_refused(self, feed: str) -> bool:
        try:
            self.publish_post(feed, "unauthorized")
        except ApiError as error:
            return error.status == 403
        return False

    def read_timeline(self, feed: str) -> list[dict[str, Any]]:
        posts, cursor = [], ""
        while cursor is not None:
            page = self.call(
                "GET", f"/feeds/{feed}/posts?limit=1000" + (cursor and f"&after={urllib.parse.quote(cursor)}")
            )
            posts, cursor = posts + page["posts"], page["next"]
        return [{field: post[field] for field in POST_FIELDS} for post in posts]

    def read_post_ids(self, feed: str) -> list[str]:
        return [post["id"] for post in self.read_timeline(feed)]


def wait_for_convergence(feed: str, devices: list[Device], timeout: float = 10) -> float:
    def has_converged() -> bool:
        digests = {device.get_feed(feed)["digest"] for device in devices}
        return len(digests) == 1 and None not in digests

    return wait_until(has_converged, "equal feed digests", timeout)


class Network:
    def __init__(self, relay_count: int, host: str = "127.0.0.1", zone_count: int = 0) -> None:
        find_binary("tangle")
        self.relay_count, self.host, self.zone_count, self.devices = relay_count, host, zone_count, []

    def __enter__(self) -> Network:
        self.directory = Path(tempfile.mkdtemp(prefix="tangle-bar-"))
        addresses = [allocate_address(self.host) for _ in range(self.relay_count)]
        if self.zone_count:
            addresses = [f"{address}=zone{index % self.zone_count}" for index, address in enumerate(addresses)]
        config = self.directory / "config"
        self.ticket = json.loads(
            run_command("tangle", "network", "init", "--output-dir", config, *addresses, "--json")
        )["network"]
        self.relays = [
            Node(self.directory / f"relay-{index}", ["relay", "--config", str(config / f"relay-{index}.toml")])
            for index in range(self.relay_count)
        ]
        try:
            for relay in self.relays:
                relay.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: Any) -> None:
        for node in self.devices + self.relays:
            node.kill()
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_device(self, *init_arguments: str) -> Device:
        directory = self.directory / f"device-{len(self.devices)}"
        created = run_command("tangle", "init", *init_arguments, "--data-dir", directory, "--json", timeout=30)
        self.devices.append(Device(directory, json.loads(created)))
        self.devices[-1].start()
        return self.devices[-1]

    def create_person(self, name: str) -> Device:
        """Returns a person for whom the operator has vouched, unless no relay of this release answers."""
        device = self.create_stranger(name)
        is_supported = not is_earlier_release(find_binary("tangle"))
        if is_supported and any(relay.process and relay.is_responsive for relay in self.relays):
            command = ["network", "vouch", "--network-dir", str(self.directory / "config"), device.identity]
            result = subprocess.run([find_binary("tangle"), *command], capture_output=True, text=True)
            is_expected = result.returncode == 0 or "no relay answered this command" in result.stderr
            require(is_expected, f"`network vouch` exited {result.returncode}: {result.stderr}")
        return device

    def create_stranger(self, name: str) -> Device:
        return self.start_device("--name", name, "--network", self.ticket)

    def link_device(self, inviter: Device, level: str = "standard") -> Device:
        return self.start_device("--link", inviter.call("POST", "/devices/invites", {"level": level})["ticket"])
