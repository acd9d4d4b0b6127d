"""Measures whether a daemon's costs grow faster than its work: measure_scale.py TANGLE_BINARY [CASE...]."""

import concurrent.futures
import contextlib
import http.client
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time

LARGE_TEXT = "x" * 65536


def start_process(stack, *arguments):
    """Starts a tangle command that ends with `stack`, and returns it with its first line of output."""
    process = subprocess.Popen([sys.argv[1], "--json", *arguments], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.terminate)
    return process, json.loads(process.stdout.readline())


class Daemon:
    """A new device with one feed and, with `has_relays`, three relays on loopback."""

    def __init__(self, stack, has_relays=False):
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        command = [sys.argv[1], "init", "--data-dir", directory, "--name", "Benchmark"]
        if has_relays:
            command += ["--network", start_process(stack, "cluster", "--relays", "3")[1]["network"]]
        subprocess.run(command, capture_output=True, check=True)
        addresses = ["--api", "127.0.0.1:0", "--listen", "127.0.0.1:0"]
        self.process, _ = start_process(stack, "daemon", "--data-dir", directory, "--no-discovery", *addresses)
        self.api = json.loads(pathlib.Path(directory, "api.json").read_text())
        self.connection = self.create_connection()
        self.feed_path = "/v1/feeds/" + self.call_api("POST", "/v1/feeds", {"name": "Feed"})["id"]

    def create_connection(self):
        return http.client.HTTPConnection(self.api["url"].removeprefix("http://"))

    def send_request(self, connection, method, path, body=None):
        headers = {"Authorization": "Bearer " + self.api["token"]}
        connection.request(method, path, body and json.dumps(body).encode(), headers)
        return connection.getresponse()

    def call_api(self, method, path, body=None, expected_status=200):
        response = self.send_request(self.connection, method, path, body)
        content = response.read()
        if response.status != expected_status:
            raise RuntimeError(f"{method} {path} returned {response.status}: {content}")
        return json.loads(content or "null")

    def publish_batch(self, text, post_count, expected_status=200):
        body = {"posts": [{"text": text}] * post_count}
        self.call_api("POST", self.feed_path + "/posts/batch", body, expected_status)

    def wait_until_saved(self):
        while self.call_api("GET", "/v1/status")["unsaved_count"]:
            time.sleep(0.02)

    def read_cpu_seconds(self):
        fields = pathlib.Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    @contextlib.contextmanager
    def measure_usage(self, description):
        start_time, start_cpu_seconds = time.monotonic(), self.read_cpu_seconds()
        yield
        seconds, cpu_seconds = time.monotonic() - start_time, self.read_cpu_seconds() - start_cpu_seconds
        status = pathlib.Path(f"/proc/{self.process.pid}/status").read_text()
        peak_mb = int(status.partition("VmHWM:")[2].split()[0]) * 1024 // 10**6
        print(f"{description}: {seconds:.2f} s, {cpu_seconds:.2f} CPU-s, peak RSS {peak_mb} MB", flush=True)


def create_contact(name):
    with tempfile.TemporaryDirectory() as directory:
        command = [sys.argv[1], "--json", "--data-dir", directory]
        subprocess.run([*command, "init", "--name", str(name)], capture_output=True, check=True)
        return json.loads(subprocess.check_output([*command, "contact"]))["contact"]


def measure_grants(stack, scale):
    daemon, member_count = Daemon(stack, has_relays=True), 2000 * scale
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        contacts = list(pool.map(create_contact, range(member_count)))
    with daemon.measure_usage(f"{member_count} members granted one by one"):
        for contact in contacts:
            daemon.call_api("POST", daemon.feed_path + "/grants", {"identities": [contact], "role": "writer"})
        daemon.wait_until_saved()


def measure_edits(stack, scale):
    daemon, edit_count = Daemon(stack), 2000 * scale
    post_id = daemon.call_api("POST", daemon.feed_path + "/posts", {"text": "first"})["id"]
    with daemon.measure_usage(f"{edit_count} edits written"):
        for index in range(edit_count):
            daemon.call_api("PATCH", "/v1/posts/" + post_id, {"text": str(index)})
    with daemon.measure_usage(f"{edit_count} edits replayed"):
        events, event_count = daemon.send_request(daemon.create_connection(), "GET", "/v1/events"), 0
        while event_count <= edit_count:
            event_count += next(events).startswith(b"data:")


def measure_backlog(stack, scale):
    daemon, batch_count = Daemon(stack, has_relays=True), 1000 * scale
    daemon.call_api("PUT", "/v1/network", {"is_online": False})
    for _ in range(batch_count):
        daemon.publish_batch("x" * 20, 1000)
    with daemon.measure_usage(f"{1000 * batch_count} posts saved"):
        daemon.call_api("PUT", "/v1/network", {"is_online": True})
        daemon.wait_until_saved()


def measure_streams(stack, scale):
    daemon, stream_count = Daemon(stack), 100 * scale
    for _ in range(50):
        daemon.publish_batch(LARGE_TEXT, 10)
    with daemon.measure_usage(f"{stream_count} stalled event streams"):
        for _ in range(stream_count):
            stack.enter_context(daemon.send_request(daemon.create_connection(), "GET", "/v1/events"))
        time.sleep(5)


def measure_requests(stack, scale):
    for description, text, post_count, expected_status in [
        (f"a batch of {6.5 * scale} MB", LARGE_TEXT, 100 * scale, 200),
        (f"a refused batch of {9.6 * scale} MB", "x", 640_000 * scale, 413),
    ]:
        daemon = Daemon(stack)
        with daemon.measure_usage(description):
            daemon.publish_batch(text, post_count, expected_status)


CASES = {
    "grants": measure_grants,
    "edits": measure_edits,
    "streams": measure_streams,
    "requests": measure_requests,
    "backlog": measure_backlog,
}

if __name__ == "__main__":
    for name in sys.argv[2:] or CASES:
        for case_scale in (1, 10):
            with contextlib.ExitStack() as case_stack:
                CASES[name](case_stack, case_scale)
