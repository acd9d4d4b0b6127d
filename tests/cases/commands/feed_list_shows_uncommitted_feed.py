# Requires: strace
"""The list of feeds shows a new feed before it is on the disk.

Steps: a device's `fdatasync` takes 1 s (strace). One client creates two feeds while another lists the feeds.
Expected: each listed feed has its root, so its role is `owner`.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Network, require

with Network(1) as network, ThreadPoolExecutor(1) as executor:
    device = network.start_device("--name", "Owner")
    injection = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_exit=1000000"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *injection, "-p", str(device.process.pid)])
    try:
        time.sleep(0.5)
        # Only after a slow commit does the device answer requests during the next one.
        creation = executor.submit(lambda: [device.create_feed(name) for name in ("First", "Second")])
        while not creation.done():
            roles = {feed["name"]: feed["role"] for feed in device.call("GET", "/feeds")["feeds"]}
            require(set(roles.values()) == {"owner"}, f"the listed roles are {roles}")
            time.sleep(0.05)
        creation.result()
        require(len(device.call("GET", "/feeds")["feeds"]) == 3, "the new feeds are not listed")
    finally:
        tracer.terminate()
        tracer.wait()
