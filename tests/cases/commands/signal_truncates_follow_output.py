"""SIGTERM makes `log --follow --json` exit 0 in the middle of a line, although its consumer keeps reading.

Steps: a feed has 1,000 posts. A consumer of `log --follow --json` takes 2 ms for each line. Send SIGTERM after the first.
Expected: every line is JSON.
With the bug: the last line is a truncated object. --control sends SIGTERM after the last line.
"""

import subprocess
import sys
import time

from harness import Network, find_binary, require

POST_COUNT = 1000

with Network(3) as network:
    device = network.create_person("Author")
    feed = device.create_feed("Garden")
    device.publish_backlog(feed, POST_COUNT)
    arguments = ["log", feed, "--follow", "--json", "--limit", str(POST_COUNT), "--data-dir", device.data_directory]
    with subprocess.Popen([find_binary("tangle"), *arguments], stdout=subprocess.PIPE) as follower:
        for line_count, line in enumerate(follower.stdout, 1):
            if line_count == (POST_COUNT if "--control" in sys.argv else 1):
                follower.terminate()
            require(line.endswith(b"}\n"), f"line {line_count} is truncated: {line[-40:]}")
            time.sleep(0.002)
