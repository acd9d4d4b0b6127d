"""A daemon keeps the location of every unsaved own post's second copy in memory, so a long backlog has no memory bound.

Steps: a device writes 300,000 posts while no relay runs, and restarts. Its anonymous memory is compared with that of a
start after the first 50,000.
Expected: at most 50 bytes more for each post, as for saved posts.
With the bug: about 150 bytes for each.
--control has the relays save the posts before each restart.
"""

import re
import sys
from pathlib import Path

from harness import Device, Network, require, wait_until

IS_CONTROL = "--control" in sys.argv
FIRST_POST_COUNT, FURTHER_POST_COUNT = 50_000, 250_000


def measure_anonymous_bytes(device: Device, feed: str, post_count: int) -> int:
    """Publishes `post_count` posts, and returns the daemon's anonymous memory after a restart."""
    for _ in range(post_count // 1000):
        device.call("POST", f"/feeds/{feed}/posts/batch", {"posts": [{"text": "x"}] * 1000})
    if IS_CONTROL:
        wait_until(lambda: device.get_status()["unsaved_count"] == 0, "unsaved_count is 0", 300)
    device.process.terminate()
    device.process.wait()
    device.start()
    device.get_status()
    return 1024 * int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{device.process.pid}/status").read_text())[1])


with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    if not IS_CONTROL:
        for relay in network.relays:
            relay.kill()
    first_bytes = measure_anonymous_bytes(author, feed, FIRST_POST_COUNT)
    bytes_per_post = (measure_anonymous_bytes(author, feed, FURTHER_POST_COUNT) - first_bytes) / FURTHER_POST_COUNT
    print(f"{bytes_per_post:.0f} bytes for each further post")
    require(bytes_per_post <= 50, f"expected at most 50 bytes for each unsaved post, got {bytes_per_post:.0f}")
