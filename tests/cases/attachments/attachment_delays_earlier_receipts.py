# Requires: root
"""Texts that precede a large attachment are saved at one a second until the file has been uploaded.

Steps: in a private network namespace, an offline author publishes 1,000 short posts and then a file of 50 MB. The
loopback interface is limited to 20 Mbit/s, and the author connects. A member gets all 1,001 posts within seconds.
Expected: 10 s later only the post with the file is unsaved, since both relays have the others.
With the bug: about 180 posts are unsaved.
`--control` publishes the file before the texts.
"""

import os
import subprocess
import sys
import time

from harness import Network, require, run_command, wait_until
from link import CLONE_NEWNET, LIBC, check_result

check_result(LIBC.unshare(CLONE_NEWNET))
subprocess.run("ip link set lo up mtu 1500".split(), check=True)
with Network(2) as network:
    author, member = network.create_person("author"), network.create_person("member")
    feed = author.create_feed("garden")
    author.add_members(feed, [member])
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the grant is saved")
    author.set_online(False)
    video = network.directory / "video.bin"
    video.write_bytes(os.urandom(50_000_000))
    steps = [
        lambda: author.publish_backlog(feed, 1000),
        lambda: run_command("tangle", "post", "--data-dir", author.data_directory, feed, "--attach", video, "a video"),
    ]
    for step in steps[::-1] if "--control" in sys.argv else steps:
        step()
    subprocess.run("tc qdisc add dev lo root tbf rate 20mbit burst 30000 latency 50ms".split(), check=True)
    author.set_online(True)
    wait_until(lambda: member.get_feed(feed)["post_count"] == 1001, "the member has all posts", 20)
    time.sleep(10)
    unsaved_count = author.get_status()["unsaved_count"]
    require(unsaved_count <= 1, f"{unsaved_count} posts are unsaved 10 s after a member got them from a relay")
