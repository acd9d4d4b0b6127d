"""Measures a daemon's CPU time for a sparse delivery, an own post and an empty reconnect, beside their floor.

    PYTHONPATH=tests/cases/lib python3 benchmarks/device/measure_live_cost.py

The daemon follows 30 encrypted feeds on three relays, and serves one event stream. The floor is a wake-up, a write
with its fdatasync, and the verification of one signature. Prints one JSON line for each pass. Needs `cc`.
"""

import http.client
import json
import os
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path

from harness import Device, Network, run_command, wait_until

FEED_COUNT = 30
PASS_COUNT = 3
DELIVERY_COUNT = 120
OWN_POST_COUNT = 60
RECONNECT_COUNT = 15
POST_INTERVAL_S = 0.03
ONLINE_DURATION_S = 0.12
SETTLING_DURATION_S = 2.5
os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")


class Client:
    """Reuses one connection, so that accept and close do not count."""

    def __init__(self, device: Device) -> None:
        self.connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc)
        self.headers = {"Authorization": f"Bearer {device.api['token']}", "Content-Type": "application/json"}

    def send_request(self, method: str, path: str, body: object = None) -> http.client.HTTPResponse:
        self.connection.request(method, f"/v1{path}", body and json.dumps(body), self.headers)
        response = self.connection.getresponse()
        if response.status >= 400:
            raise RuntimeError(f"{method} {path} returned {response.status}: {response.read()!r}")
        return response


class EventCounter(threading.Thread):
    def __init__(self, device: Device) -> None:
        super().__init__(daemon=True)
        self.response = Client(device).send_request("GET", "/events?after=now")
        self.post_count = 0

    def run(self) -> None:
        try:
            for line in self.response:
                self.post_count += line == b"event: post\n"
        except (OSError, http.client.HTTPException):
            pass  # The daemon was stopped.


def publish_posts(author: Device, feeds: list[str], post_count: int) -> None:
    client = Client(author)
    for index in range(post_count):
        path = f"/feeds/{feeds[index % len(feeds)]}/posts?wait=saved"
        client.send_request("POST", path, {"text": os.urandom(100).hex()}).read()
        time.sleep(POST_INTERVAL_S)


def reconnect_device(device: Device, reconnect_count: int) -> None:
    client = Client(device)
    for _ in range(reconnect_count):
        for is_online, duration_s in [(False, POST_INTERVAL_S), (True, ONLINE_DURATION_S)]:
            client.send_request("PUT", "/network", {"is_online": is_online}).read()
            time.sleep(duration_s)


def measure_cpu_us(device: Device, action: Callable[[int], None], count: int) -> int:
    """Returns the daemon's CPU time during `action(count)`, divided by `count`."""
    # The ID of a process's CPU clock on Linux. It includes the threads that have exited.
    clock_id = (~device.process.pid << 3) | 2
    start_s = time.clock_gettime(clock_id)
    action(count)
    return round((time.clock_gettime(clock_id) - start_s) * 1e6 / count)


def measure_verification_us() -> float:
    cases = json.loads(run_command("tangle-lab", "bench", "--json", "format"))["verification"]
    return min(case["verify_us"] for case in cases if case["batch_size"] == 1)


def main() -> None:
    verification_us = measure_verification_us()
    with Network(3) as network:
        floor_program = network.directory / "measure_sync_floor"
        subprocess.run(["cc", "-O2", "-o", floor_program, Path(__file__).with_name("measure_sync_floor.c")], check=True)
        writer, follower = network.create_person("Writer"), network.create_person("Follower")
        feeds = [writer.create_feed(f"Feed {index}") for index in range(FEED_COUNT)]
        for feed in feeds:
            writer.add_members(feed, [follower])
            writer.publish_post(feed, "first", wait_saved=True)
        own_feed = follower.create_feed("Own")
        time.sleep(SETTLING_DURATION_S)
        events = EventCounter(follower)
        events.start()
        for pass_index in range(PASS_COUNT):
            sync_us = float(subprocess.check_output([floor_program, network.directory / "floor"]))
            cpu_us = {
                "floor": round(sync_us + verification_us),
                "delivery": measure_cpu_us(follower, lambda count: publish_posts(writer, feeds, count), DELIVERY_COUNT),
                "own_post": measure_cpu_us(
                    follower, lambda count: publish_posts(follower, [own_feed], count), OWN_POST_COUNT
                ),
                "reconnect": measure_cpu_us(follower, lambda count: reconnect_device(follower, count), RECONNECT_COUNT),
            }
            expected_count = (pass_index + 1) * (DELIVERY_COUNT + OWN_POST_COUNT)
            wait_until(lambda count=expected_count: events.post_count == count, f"{expected_count} post events")
            wait_until(lambda: follower.get_status()["is_current"], "the follower is current")
            print(json.dumps({f"{name}_us": value for name, value in cpu_us.items()}), flush=True)


if __name__ == "__main__":
    main()
