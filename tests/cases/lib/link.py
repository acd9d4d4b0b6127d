"""A packet-level link with delay, bandwidth and loss between two private network namespaces. Requires root.

Unlike a TCP proxy, it exposes handshakes, slow start and retransmission, and carries TCP and UDP alike.
Create the Link before any thread or child process: it moves this process into the relay namespace.
"""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

RELAY_HOST, DEVICE_HOST = "10.9.0.1", "10.9.0.2"
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
MINIMUM_QUEUE_BYTES = 32_000
LIBC = ctypes.CDLL(None, use_errno=True)


class Profile(NamedTuple):
    round_trip_ms: float
    megabits_per_s: float
    loss_ratio: float


PROFILES = {
    "ideal": Profile(0, 10_000, 0),
    "good": Profile(40, 50, 0),
    "busy": Profile(100, 5, 0.01),
    "poor": Profile(400, 0.4, 0.05),
    "blackout": Profile(0, 10_000, 1),
}


def check_result(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def create_namespace(address: str) -> tuple[int, int]:
    """Moves this thread into a new namespace with a TUN interface; returns both file descriptors."""
    check_result(LIBC.unshare(CLONE_NEWNET))
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"link0", IFF_TUN_NO_PI))
    commands = f"link set lo up\nlink set link0 addrgenmode none\naddr add {address}/24 dev link0\nlink set link0 up txqueuelen 10000\n"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), tun


def forward_packets(tuns: list[int], settings: Any, counters: Any, seed: int) -> None:
    generator = random.Random(seed)
    queues: list[deque[tuple[float, bytes]]] = [deque(), deque()]
    busy_until = [0.0, 0.0]
    while True:
        deadline = min((queue[0][0] for queue in queues if queue), default=time.monotonic() + 1)
        readable = select.select(tuns, [], [], max(0, deadline - time.monotonic()))[0]
        round_trip_s, bytes_per_s, loss_ratio = settings[0] / 1000, settings[1] * 125_000, settings[2]
        queue_limit_s = max(2 * round_trip_s, MINIMUM_QUEUE_BYTES / bytes_per_s, 0.05)
        now = time.monotonic()
        for index, tun in enumerate(tuns):
            with contextlib.suppress(BlockingIOError):
                while tun in readable:
                    packet = os.read(tun, 2048)
                    counters[0] += 1
                    counters[1] += len(packet)
                    if generator.random() >= loss_ratio and busy_until[index] - now <= queue_limit_s:
                        busy_until[index] = max(busy_until[index], now) + len(packet) / bytes_per_s
                        queues[index].append((busy_until[index] + round_trip_s / 2, packet))
            while queues[index] and queues[index][0][0] <= now:
                os.write(tuns[1 - index], queues[index].popleft()[1])


class Link:
    def __init__(self, seed: int = 0) -> None:
        self.device_namespace, device_tun = create_namespace(DEVICE_HOST)
        self.relay_namespace, relay_tun = create_namespace(RELAY_HOST)
        self.settings = multiprocessing.RawArray("d", PROFILES["ideal"])
        self.counters = multiprocessing.RawArray("q", 2)
        arguments = ([device_tun, relay_tun], self.settings, self.counters, seed)
        multiprocessing.get_context("fork").Process(target=forward_packets, args=arguments, daemon=True).start()

    def set_profile(self, name: str) -> None:
        self.settings[:] = PROFILES[name]

    def get_traffic(self) -> tuple[int, int]:
        """Returns the IP packet and byte counts of both directions, lost packets included."""
        return self.counters[0], self.counters[1]

    @contextlib.contextmanager
    def enter_device_namespace(self) -> Iterator[None]:
        """Processes and sockets that this thread creates inside the block are behind the link."""
        check_result(LIBC.setns(self.device_namespace, CLONE_NEWNET))
        try:
            yield
        finally:
            check_result(LIBC.setns(self.relay_namespace, CLONE_NEWNET))
