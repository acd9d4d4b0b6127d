"""One zeroed sector makes a members-only feed unreadable on its owner's only device, although all relays have its key envelope.

Steps: 3 relays. The owner creates 30 feeds, saves a post in each, and is killed. One 512-byte sector of its log is zeroed:
the one with the head of the record of a feed's envelopes. The owner starts, runs `doctor --repair` and `sync`, and restarts.
Expected: the device fetches the envelope again, and shows the post.
With the bug: the post stays `awaiting_key` on a current device.
--control leaves the log intact.
"""

import os
import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
SECTOR_BYTES, MARKER_BYTES, KIND_OFFSET, BLOBS_KIND = 512, 8, 13, 8


def list_unreadable_states(device, feeds):
    pages = [device.call("GET", f"/feeds/{feed}/posts")["posts"] for feed in feeds]
    return [[post["state"] for post in posts] for posts in pages if [post["text"] for post in posts] != ["saved"]]


with Network(3) as network:
    owner = network.create_person("Owner")
    owner.publish_backlog(owner.create_feed("History"), 1000)
    wait_until(lambda: not owner.get_status()["unsaved_count"], "the backlog is saved")
    # A clean shutdown flushes the index, so that the later records are in the replayed end of the log.
    owner.process.terminate()
    owner.process.wait()
    owner.start()
    feeds = [owner.create_feed("Feed" + "x" * index * 3) for index in range(30)]
    for feed in feeds:
        owner.publish_post(feed, "saved", wait_saved=True)
    time.sleep(2.5)
    owner.kill()

    log_path = max(owner.data_directory.rglob("*.log"))
    content = bytearray(log_path.read_bytes())
    starts = [offset for offset in range(len(content)) if content.startswith(content[:MARKER_BYTES], offset)]
    # The envelopes precede the feed's first records, which a sector that ends soon after the head leaves intact.
    start = max(start for start in starts if content[start + KIND_OFFSET] == BLOBS_KIND and start % SECTOR_BYTES > 250)
    if "--control" not in sys.argv:
        offset = start // SECTOR_BYTES * SECTOR_BYTES
        content[offset : offset + SECTOR_BYTES] = bytes(SECTOR_BYTES)
        log_path.write_bytes(content)

    for _ in range(2):
        owner.kill()
        owner.start()
        time.sleep(10)
        for arguments in (["doctor", "--repair"], ["sync"]):
            command = [find_binary("tangle"), *arguments, "--data-dir", owner.data_directory]
            print(f"{arguments} exited {subprocess.run(command, capture_output=True, timeout=60).returncode}")
        states = list_unreadable_states(owner, feeds)
        print(f"states in unreadable feeds: {states}, is_current: {owner.get_status()['is_current']}")
    require(not states, "a saved post is unreadable")
