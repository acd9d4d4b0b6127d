# Requires: strace
# Variants: --wipe --hang
"""A relay keeps fetching from a home that cannot read, although the third home is intact and has the same posts.

Steps: 3 relays and 20 feeds. One relay is stopped while a post is saved in each feed. Reads of a second relay's log
then fail with EIO. The first relay starts again, and the intact one answers it 0.5 s later than the faulty one.
Expected: the returned relay catches up from the intact home.
With the bug: it stays "catching up", so the saved posts have one readable copy.
--wipe also empties the first relay's disk, --hang makes the reads hang, and --control kills the second relay instead.
"""

import json
import subprocess
import sys
import time

from harness import Network, find_binary, require, run_command

FEED_COUNT, OBSERVATION_S = 20, 30

with Network(3) as network:
    faulty_relay, returning_relay, intact_relay = network.relays
    status_arguments = ["network", "status", "--network-dir", network.directory / "config", "--json"]
    author = network.create_person("Author")
    feeds = [author.create_feed(f"Feed {index}") for index in range(FEED_COUNT)]
    run_command("tangle", *status_arguments, "--wait", "30s")
    returning_relay.kill()
    if "--wipe" in sys.argv:
        returning_relay.wipe()
    for feed in feeds:
        author.publish_post(feed, "news", wait_saved=True)
    time.sleep(2)
    tracer = None
    try:
        if "--control" in sys.argv:
            faulty_relay.kill()
        else:
            path, calls = next(faulty_relay.data_directory.rglob("00000001.log")), "pread64,preadv2"
            command = ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(faulty_relay.process.pid), "-P", path]
            faults = ["-e", f"inject={calls}:error=EIO"]
            if "--hang" in sys.argv:
                faults = ["-e", "inject=preadv2:error=EAGAIN", "-e", "inject=pread64:delay_enter=100s"]
            tracer = subprocess.Popen([*command, "-e", f"trace={calls}", *faults])
        time.sleep(1)
        intact_relay.pause()
        returning_relay.start()
        time.sleep(0.5)
        intact_relay.resume()
        for _ in range(OBSERVATION_S):
            time.sleep(1)
            result = subprocess.run([find_binary("tangle"), *status_arguments], capture_output=True, timeout=30)
            status = json.loads(result.stdout)["relays"][1]["status"]
            if not (status["problem"] or status["pending_repair_count"]):
                break
        count = status["pending_repair_count"]
        require(not count, f"after {OBSERVATION_S} s the returned relay lacks the posts of {count} tangles")
    finally:
        if tracer:
            tracer.kill()
            tracer.wait()
