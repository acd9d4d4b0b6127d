# Requires: strace
"""`network bootstrap` says "the network is not new" of a new network whose relay is in the middle of a commit.

Steps: two of three new relays start, and `fdatasync` takes 0.7 s on the first (strace). The operator runs `network
bootstrap` as soon as they are connected.
Expected: it succeeds (docs/operations/setup.md "Start without all relays").
With the bug: it fails, and advises to remove the third relay by force.
--control leaves out the delay, and runs the command a second later.
"""

import subprocess
import sys
import time

import harness
from harness import Network, run_command

IS_CONTROL = "--control" in sys.argv

start_node, harness.Node.start = harness.Node.start, lambda node: None
with Network(3) as network:
    harness.Node.start = start_node
    first, second, _ = network.relays
    first.start()
    injection = ["-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_exit={1 if IS_CONTROL else 700_000}"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *injection, "-p", str(first.process.pid)])
    try:
        time.sleep(1)
        second.start()
        time.sleep(1 if IS_CONTROL else 0.2)
        run_command("tangle", "network", "bootstrap", "--network-dir", network.directory / "config")
    finally:
        tracer.terminate()
        tracer.wait()
