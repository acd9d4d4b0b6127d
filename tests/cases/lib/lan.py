"""A bridged LAN of devices, each in a private network namespace, with relays behind an uplink. Requires root.

Create the Lan before any thread or child process: it moves this process into the router's namespace.
All namespaces are anonymous, have no route to the host, and end with their processes.
"""

from __future__ import annotations

import contextlib
import ctypes
import json
import os
import re
import resource
import selectors
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import Device, Node, find_binary, require, run_command, wait_until

CLONE_NEWNET = 0x40000000
ROUTER_HOST, RELAY_HOST = "10.79.0.1", "10.78.0.2"
LIBC = ctypes.CDLL(None, use_errno=True)


def check_result(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def map_parallel(function: Callable[[Any], Any], items: Iterable[Any], thread_count: int = 8) -> list[Any]:
    with ThreadPoolExecutor(thread_count) as executor:
        return list(executor.map(function, items))


def poll_until(predicate: Callable[[], bool], timeout: float, interval: float = 0.05) -> float | None:
    """Returns the seconds until predicate held, or None after timeout."""
    start = time.monotonic()
    while not predicate():
        if time.monotonic() - start > timeout:
            return None
        time.sleep(interval)
    return round(time.monotonic() - start, 3)


def get_percentile(values: list[float], ratio: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * ratio))] if values else float("inf")


def count_digest_groups(feed: str, devices: list[LanDevice]) -> list[int]:
    """Returns the number of devices that have each distinct digest of feed, largest first."""
    return sorted(Counter(map_parallel(lambda device: device.get_feed(feed)["digest"], devices)).values(), reverse=True)


class Namespace:
    def __init__(self) -> None:
        previous = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        check_result(LIBC.unshare(CLONE_NEWNET))
        self.descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        check_result(LIBC.setns(previous, CLONE_NEWNET))
        os.close(previous)
        self.path = f"/proc/{os.getpid()}/fd/{self.descriptor}"
        self.run_ip("link set lo up")

    @contextlib.contextmanager
    def enter(self) -> Iterator[None]:
        previous = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        check_result(LIBC.setns(self.descriptor, CLONE_NEWNET))
        try:
            yield
        finally:
            check_result(LIBC.setns(previous, CLONE_NEWNET))
            os.close(previous)

    def run_program(self, *command: str, stdin: str = "") -> str:
        with self.enter():
            result = subprocess.run(command, input=stdin, capture_output=True, text=True)
        require(result.returncode == 0, f"{command} with stdin {stdin!r} failed: {result.stderr}")
        return result.stdout

    def run_ip(self, *lines: str) -> None:
        self.run_program("ip", "-batch", "-", stdin="\n".join(lines) + "\n")


class Relay(Node):
    def __init__(self, namespace: Namespace, data_directory: Path, config: Path) -> None:
        super().__init__(data_directory, ["relay", "--config", str(config)])
        self.namespace = namespace

    def start(self) -> None:
        with self.namespace.enter():
            super().start()


class LanDevice(Device):
    """A daemon with the default options: it listens on all interfaces of its namespace and uses mDNS."""

    def __init__(self, namespace: Namespace, data_directory: Path, port_name: str, host: str) -> None:
        Node.__init__(self, data_directory, ["daemon"])
        self.namespace, self.port_name, self.host = namespace, port_name, host

    def run_cli(self, *arguments: Any, stdin: str = "", timeout: float = 90) -> subprocess.CompletedProcess[str]:
        command = [find_binary("tangle"), "--data-dir", str(self.data_directory), *map(str, arguments)]
        with self.namespace.enter():
            return subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=timeout)

    def run_json(self, *arguments: Any, stdin: str = "") -> Any:
        result = self.run_cli(*arguments, "--json", stdin=stdin)
        require(
            result.returncode == 0, f"tangle {arguments[0]} exited {result.returncode}: {result.stderr.strip()[-300:]}"
        )
        return json.loads(result.stdout)

    def initialize_identity(self, *arguments: Any, stdin: str = "") -> LanDevice:
        self.created = self.run_json("init", *arguments, stdin=stdin)
        self.identity, self.key = self.created["identity"], self.created["key"]
        return self

    def start(self) -> None:
        with self.namespace.enter():
            super().start()

    def call(self, method: str, path: str, body: Any = None) -> Any:
        with self.namespace.enter():
            return super().call(method, path, body)

    def read_texts(self, feed: str) -> list[str]:
        return [post["text"] for post in self.read_timeline(feed)] if self.get_feed(feed)["post_count"] else []

    def get_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def get_connect_count(self) -> int:
        """Returns Tcp.ActiveOpens of the device's namespace, which includes the harness's API calls."""
        names, values = [
            line.split()
            for line in Path(f"/proc/{self.process.pid}/net/snmp").read_text().splitlines()
            if line.startswith("Tcp:")
        ]
        return int(values[names.index("ActiveOpens")])


class Lan:
    def __init__(self, relay_count: int = 3) -> None:
        self.relay_count, self.nodes, self.host_count, self.lock = relay_count, [], 0, threading.Lock()

    def __enter__(self) -> Lan:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.router, self.internet = Namespace(), Namespace()
        check_result(LIBC.setns(self.router.descriptor, CLONE_NEWNET))
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # Otherwise the router answers ARP on br1 with that bridge's address, which a device keeps after it returns.
        Path("/proc/sys/net/ipv4/conf/all/arp_ignore").write_text("1")
        self.router.run_ip(
            "link add br0 address 02:00:00:00:00:01 type bridge mcast_snooping 0",
            "link add br1 type bridge mcast_snooping 0",
            f"addr add {ROUTER_HOST}/16 dev br0",
            "link set br0 up",
            "link set br1 up",
            f"link add uplink type veth peer name eth0 netns {self.internet.path}",
            "addr add 10.78.0.1/24 dev uplink",
            "link set uplink gso_max_segs 1 up",
        )
        self.internet.run_ip(
            f"addr add {RELAY_HOST}/24 dev eth0", "link set eth0 gso_max_segs 1 up", "route add default via 10.78.0.1"
        )
        self.directory = Path(tempfile.mkdtemp(prefix="tangle-lan-"))
        self.config = self.directory / "config"
        try:
            addresses = [f"{RELAY_HOST}:{7400 + index}" for index in range(self.relay_count)]
            self.ticket = json.loads(
                run_command("tangle", "network", "init", "--output-dir", self.config, *addresses, "--json")
            )["network"]
            self.relays = [
                self.start_relay(self.internet, self.config / f"relay-{index}.toml")
                for index in range(self.relay_count)
            ]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: Any) -> None:
        for node in self.nodes:
            if node.process:
                node.process.kill()
        for node in self.nodes:
            node.kill()
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_relay(self, namespace: Namespace, config: Path) -> Relay:
        relay = Relay(namespace, self.directory / f"relay-{len(self.nodes)}", config)
        self.nodes.append(relay)
        relay.start()
        return relay

    def create_host(self) -> LanDevice:
        """Returns an uninitialized device on a new port of the bridge."""
        with self.lock:
            index, self.host_count = self.host_count, self.host_count + 1
        device = LanDevice(
            Namespace(),
            self.directory / f"device-{index}",
            f"port{index}",
            f"10.79.{1 + index // 250}.{1 + index % 250}",
        )
        self.router.run_ip(
            f"link add {device.port_name} type veth peer name eth0 netns {device.namespace.path}",
            f"link set {device.port_name} master br0 up",
        )
        device.namespace.run_ip(
            f"addr add {device.host}/16 dev eth0",
            "link set eth0 addrgenmode none",
            "link set eth0 gso_max_segs 1 up",
            f"route add default via {ROUTER_HOST}",
        )
        self.nodes.append(device)
        return device

    def create_person(self, name: str, is_started: bool = True) -> LanDevice:
        device = self.create_host().initialize_identity("--name", name, "--network", self.ticket)
        if is_started:
            device.start()
        return device

    def create_remote_person(self, name: str) -> LanDevice:
        """Returns a running device beside the relays, without discovery."""
        device = LanDevice(self.internet, self.directory / f"remote-{len(self.nodes)}", "", RELAY_HOST)
        device.arguments += ["--listen", "127.0.0.1:0", "--no-discovery"]
        self.nodes.append(device)
        device.initialize_identity("--name", name, "--network", self.ticket).start()
        return device

    def provision_people(self, device_count: int, groups: list[list[int]]) -> tuple[list[LanDevice], list[str]]:
        """Returns stopped devices and one feed for each list of device indexes in groups, synced through the relays."""
        devices = map_parallel(
            lambda index: self.create_person(f"Resident {index}", is_started=False), range(device_count)
        )
        for device in devices:
            device.arguments = ["daemon", "--no-discovery"]
        map_parallel(LanDevice.start, devices)
        feeds = []
        for owner_index, *member_indexes in groups:
            feeds.append(devices[owner_index].create_feed(f"Feed {len(feeds)}"))
            devices[owner_index].add_members(feeds[-1], [devices[index] for index in member_indexes])
        wait_until(
            lambda: all(device.get_status()["unsaved_count"] == 0 for device in devices), "unsaved_count is 0", 30
        )
        for device in devices:
            device.process.terminate()
        for device in devices:
            device.process.wait()
            device.process, device.arguments = None, ["daemon"]
        return devices, feeds

    def set_filter(self, family: str, rules: list[str]) -> None:
        body = "\n".join(rules)
        script = f"add table {family} lan\ndelete table {family} lan\ntable {family} lan {{ chain forward {{ type filter hook forward priority 0;\n{body}\n}}\n}}\n"
        self.router.run_program("nft", "-f", "-", stdin=script)

    def cut_uplink(self, exempt_devices: Iterable[LanDevice] = ()) -> None:
        """Silently drops uplink packets, except those of exempt_devices."""
        accepted = [f"ip {field} {device.host} accept" for device in exempt_devices for field in ("saddr", "daddr")]
        self.set_filter("inet", [*accepted, 'iifname "uplink" drop', 'oifname "uplink" drop'])

    def restore_uplink(self, kilobits_per_s: int | None = None) -> None:
        if kilobits_per_s:
            for namespace, interface in ((self.router, "uplink"), (self.internet, "eth0")):
                namespace.run_program(
                    "tc",
                    "qdisc",
                    "replace",
                    "dev",
                    interface,
                    "root",
                    "tbf",
                    "rate",
                    f"{kilobits_per_s}kbit",
                    "burst",
                    "4000",
                    "limit",
                    "32000",
                )
        self.set_filter("inet", [])

    def limit_shared_medium(self, devices: Iterable[LanDevice], megabits_per_s: int) -> None:
        """Sends every packet from devices through one token bucket with a 100 ms queue."""
        self.router.run_ip("link add medium type ifb", "link set medium up")
        commands = [f"qdisc add dev medium root tbf rate {megabits_per_s}mbit burst 30000 latency 100ms"]
        for device in devices:
            commands.append(f"qdisc add dev {device.port_name} ingress")
            commands.append(
                f"filter add dev {device.port_name} parent ffff: protocol all u32 match u32 0 0 action mirred egress redirect dev medium"
            )
        self.router.run_program("tc", "-batch", "-", stdin="\n".join(commands) + "\n")

    def move_to_bridge(self, devices: Iterable[LanDevice], bridge: str) -> None:
        """br0 has the router; br1 is an isolated segment."""
        self.router.run_ip(*(f"link set {device.port_name} master {bridge}" for device in devices))

    def read_counters(self) -> dict[str, tuple[int, int, int, int]]:
        """Returns the router's (received bytes, received packets, sent bytes, sent packets) by interface."""
        rows = (line.replace(":", " ").split() for line in Path("/proc/self/net/dev").read_text().splitlines()[2:])
        return {row[0]: (int(row[1]), int(row[2]), int(row[9]), int(row[10])) for row in rows}

    def read_usage(self, devices: list[LanDevice]) -> dict[str, float]:
        """Returns cumulative totals over devices. Bytes and packets are those that the devices sent."""
        counters = self.read_counters()
        return {
            "seconds": time.monotonic(),
            "bytes": sum(counters[device.port_name][0] for device in devices),
            "packets": sum(counters[device.port_name][1] for device in devices),
            "cpu_seconds": sum(device.get_cpu_seconds() for device in devices),
            "connects": sum(device.get_connect_count() for device in devices),
        }

    def read_usage_since(self, devices: list[LanDevice], start: dict[str, float]) -> dict[str, float]:
        return {name: value - start[name] for name, value in self.read_usage(devices).items()}


class DeliveryRecorder:
    """Records when each device's event stream first shows each post whose text has the form `probe-N-`."""

    def __init__(self, devices: list[LanDevice]) -> None:
        self.selector, self.arrival_times, self.is_running = selectors.DefaultSelector(), {}, True
        for device in devices:
            url = urllib.parse.urlsplit(device.api["url"])
            with device.namespace.enter():
                stream = socket.create_connection((url.hostname, url.port))
            stream.sendall(
                f"GET /v1/events?after=now HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {device.api['token']}\r\n\r\n".encode()
            )
            stream.recv(65536)
            self.selector.register(stream, selectors.EVENT_READ, [device, b""])
        self.thread = threading.Thread(target=self.read_events, daemon=True)
        self.thread.start()

    def read_events(self) -> None:
        while self.is_running:
            for key, _ in self.selector.select(0.1):
                data, now = key.fileobj.recv(1 << 20), time.monotonic()
                if not data:
                    self.selector.unregister(key.fileobj)
                data = key.data[1] + data
                for index in re.findall(rb"probe-(\d+)-", data):
                    self.arrival_times.setdefault((int(index), key.data[0]), now)
                key.data[1] = data[-20:]

    def close(self) -> None:
        self.is_running = False
        self.thread.join()
        for key in list(self.selector.get_map().values()):
            key.fileobj.close()
