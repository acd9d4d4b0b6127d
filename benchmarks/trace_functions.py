#!/usr/bin/env python3
"""Prints crates/tangle/function-order.txt: the functions that a device's daemon runs, those of a delivery first.

Usage, on x86-64 Linux: trace_functions.py target/release/tangle > crates/tangle/function-order.txt

It starts three relays and two devices on loopback. One daemon runs under ptrace, with a one-shot breakpoint at the
start of each function. journal/device-cost.md has the effect of the order.
"""

import ctypes
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import urllib.request
from contextlib import ExitStack
from pathlib import Path

PTRACE_TRACEME, PTRACE_PEEKUSER, PTRACE_POKEUSER, PTRACE_CONT, PTRACE_SETOPTIONS = 0, 3, 6, 7, 0x4200
TRACE_CLONE_AND_KILL_ON_EXIT = 0x8 | 0x100000
WAIT_FOR_THREADS_OF_CALLER = 0x40000000 | 0x20000000
INSTRUCTION_POINTER_OFFSET = 128
FEED_COUNT = 30

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes, ptrace.restype = [ctypes.c_long] * 4, ctypes.c_long
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def list_functions(binary):
    """Maps each function's offset to its symbols, whose hashes are replaced by a wildcard."""
    functions = {}
    for line in subprocess.check_output(["nm", "--defined-only", binary], text=True).splitlines():
        offset, kind, symbol = line.split()
        # Hand-written assembly keeps tables among its code, and has no section for each function.
        if kind in "tT" and symbol.startswith(("_ZN", "_R", "mi_", "_mi_")):
            functions.setdefault(int(offset, 16), []).append(re.sub(r"(?<=17h)[0-9a-f]{16}E.*", "*", symbol))
    return functions


class TracedProcess:
    """Appends each function to `calls` at its first call after `set_breakpoints`."""

    def __init__(self, command):
        self.functions, self.calls = list_functions(command[0]), []
        started = threading.Event()
        self.thread = threading.Thread(target=self.run_tracer, args=(command, started), daemon=True)
        self.thread.start()
        started.wait()

    def set_breakpoints(self):
        self.calls = []
        for offset in self.functions:
            os.pwrite(self.memory, b"\xcc", self.base + offset)
        return self.calls

    def run_tracer(self, command, started):
        self.process = subprocess.Popen(
            command, stdout=subprocess.PIPE, preexec_fn=lambda: ptrace(PTRACE_TRACEME, 0, 0, 0)
        )
        thread_id = os.waitpid(self.process.pid, 0)[0]
        ptrace(PTRACE_SETOPTIONS, thread_id, 0, TRACE_CLONE_AND_KILL_ON_EXIT)
        self.base = int(Path(f"/proc/{thread_id}/maps").read_text().split("-")[0], 16)
        self.memory = os.open(f"/proc/{thread_id}/mem", os.O_RDWR)
        original_bytes = {offset: os.pread(self.memory, 1, self.base + offset) for offset in self.functions}
        self.set_breakpoints()
        started.set()
        ptrace(PTRACE_CONT, thread_id, 0, 0)
        while True:
            thread_id, status = os.waitpid(-1, WAIT_FOR_THREADS_OF_CALLER)
            if not os.WIFSTOPPED(status):
                if thread_id == self.process.pid:
                    return
                continue
            stop_signal = os.WSTOPSIG(status)
            offset = ptrace(PTRACE_PEEKUSER, thread_id, INSTRUCTION_POINTER_OFFSET, 0) - 1 - self.base
            if stop_signal == signal.SIGTRAP and offset in self.functions:
                self.calls.extend(self.functions[offset])
                os.pwrite(self.memory, original_bytes[offset], self.base + offset)
                ptrace(PTRACE_POKEUSER, thread_id, INSTRUCTION_POINTER_OFFSET, self.base + offset)
            ptrace(PTRACE_CONT, thread_id, 0, 0 if stop_signal in (signal.SIGTRAP, signal.SIGSTOP) else stop_signal)


class Api:
    def __init__(self, daemon, data_directory):
        daemon.stdout.readline()
        self.address = json.loads((data_directory / "api.json").read_text())

    def open_request(self, method, path, body=None):
        headers = {"Authorization": f"Bearer {self.address['token']}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        return opener.open(urllib.request.Request(self.address["url"] + path, data, headers, method=method), timeout=60)

    def call_route(self, method, path, body=None):
        return json.load(self.open_request(method, path, body))

    def publish_post(self, feed):
        return self.call_route("POST", f"/v1/feeds/{feed}/posts?wait=saved", {"text": "text"})["id"]


def wait_for_post(events, post_id):
    next(line for line in events if post_id.encode() in line)


def trace_daemon(binary, directory, stack):
    """Returns the calls of a delivery, of publishing and reconnecting, and of the start."""

    def start_process(command):
        process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(process.terminate)
        return process

    def create_device(name):
        command = [binary, "--json", "--data-dir", directory / name]
        subprocess.check_output(command + ["init", "--name", name, "--network", network])
        return command + ["daemon", "--no-discovery", "--listen", "127.0.0.1:0"]

    network = json.loads(start_process([binary, "--json", "cluster", "--relays", "3"]).stdout.readline())["network"]
    author = Api(start_process(create_device("author")), directory / "author")
    traced = TracedProcess(create_device("follower"))
    follower = Api(traced.process, directory / "follower")
    events = follower.open_request("GET", "/v1/events")
    grant = {"identities": [follower.call_route("GET", "/v1/status")["contact"]], "role": "writer"}
    feeds = [author.call_route("POST", "/v1/feeds", {"name": f"Feed {index}"})["id"] for index in range(FEED_COUNT)]
    for feed in feeds:
        author.call_route("POST", f"/v1/feeds/{feed}/grants", grant)
        follower.call_route("PUT", f"/v1/feeds/{feed}/subscription")
        wait_for_post(events, author.publish_post(feed))
        follower.call_route("GET", f"/v1/feeds/{feed}")
    follower.call_route("GET", "/v1/feeds")
    follower.call_route("GET", f"/v1/feeds/{feeds[0]}/posts")
    start_calls = traced.calls

    session_calls = traced.set_breakpoints()
    follower.call_route("PUT", "/v1/network", {"is_online": False})
    missed_ids = [author.publish_post(feed) for feed in feeds]
    follower.call_route("PUT", "/v1/network", {"is_online": True})
    follower.call_route("GET", "/v1/status?wait=current")
    follower.call_route("GET", f"/v1/posts/{missed_ids[-1]}")
    wait_for_post(events, follower.publish_post(feeds[0]))

    delivery_calls = traced.set_breakpoints()
    # The new name makes these posts carry an identity post, as a writer's first post in a feed does.
    author.call_route("PUT", "/v1/profile", {"name": "renamed"})
    for feed in feeds:
        wait_for_post(events, author.publish_post(feed))
    calls = delivery_calls + session_calls + start_calls
    os.kill(traced.process.pid, signal.SIGKILL)
    traced.thread.join()
    return calls


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        print("\n".join(dict.fromkeys(trace_daemon(os.path.abspath(sys.argv[1]), Path(directory), stack))))
