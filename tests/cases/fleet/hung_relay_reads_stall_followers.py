# Requires: strace
"""One relay whose disk hangs on reads keeps a returning member from its feeds for up to minutes, and is "ready".

Steps: 6 relays. A member of 60 feeds is offline while a post is saved in each. Then the disk reads of one relay,
which is not the member's gateway, hang: no byte is in the page cache, and `pread64` blocks. The member goes online.
Expected: within 10 s the member has all posts from the other homes.
With the bug: posts are missing for 30 s and longer, while the member drops one healthy gateway after another.
`/readyz` is 200, and `network status --wait` passes with the state "ready".
--control pauses that relay's whole process instead. Requires strace.
"""

import json
import subprocess
import sys
import time

from harness import Network, allocate_address, find_binary, require, run_command, wait_until
from relays import get_readiness_status

FEED_COUNT, OBSERVATION_S = 60, 25


with Network(6) as network:
    metrics_addresses = []
    for relay in network.relays:
        metrics_addresses.append(allocate_address())
        relay.kill()
        relay.arguments += ["--metrics", metrics_addresses[-1]]
        relay.start()
    check_arguments = ["network", "status", "--network-dir", network.directory / "config", "--json", "--wait"]
    addresses = [report["address"] for report in json.loads(run_command("tangle", *check_arguments, "30s"))["relays"]]
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feeds = [author.create_feed(f"Feed {index}") for index in range(FEED_COUNT)]
    for feed in feeds:
        author.add_members(feed, [reader])
    wait_until(lambda: reader.get_status()["is_current"], "the reader is current")
    hung_index = (addresses.index(reader.get_status()["relay_address"]) + 1) % len(addresses)
    reader.set_online(False)
    for feed in feeds:
        author.publish_post(feed, "news", wait_saved=True)
    time.sleep(2)

    tracer = None
    try:
        if "--control" in sys.argv:
            network.relays[hung_index].pause()
        else:
            command = ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(network.relays[hung_index].process.pid)]
            faults = ["-e", "inject=preadv2:error=EAGAIN", "-e", "inject=pread64:delay_enter=100s"]
            tracer = subprocess.Popen([*command, "-e", "trace=pread64,preadv2", *faults])
        time.sleep(1)
        reader.set_online(True)
        start_time, received_count, duration_s = time.monotonic(), 0, 0
        while received_count < FEED_COUNT and duration_s < OBSERVATION_S:
            time.sleep(0.2)
            received_count = sum(post["text"] == "news" for feed in feeds for post in reader.read_timeline(feed))
            duration_s = time.monotonic() - start_time
        if duration_s > 10:
            check = subprocess.run([find_binary("tangle"), *check_arguments, "3s"], capture_output=True, timeout=30)
            readiness_status = get_readiness_status(metrics_addresses[hung_index]) if tracer else None
            require(
                False,
                f"{received_count} of {FEED_COUNT} posts after {duration_s:.1f} s; /readyz is {readiness_status}, "
                f"and status --wait exited {check.returncode}",
            )
    finally:
        if tracer:
            tracer.kill()
            tracer.wait()
