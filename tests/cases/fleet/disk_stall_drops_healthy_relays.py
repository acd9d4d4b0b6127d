# Requires: cc
"""A device whose own disk stalls during a download must keep its connection to a healthy relay. Needs cc.

Steps: a device follows a feed of 40,000 posts on three healthy relays. After the first posts arrive, its fsync and
fdatasync calls block for 15 s (through an LD_PRELOAD library). --control omits the stall.
Expected: the device waits on the same connection, and its log has no disconnection.
With the bug: it disconnects with the cause "the relay made no progress", and repeats that with the next relay.
"""

import os
import subprocess
import sys
import time
from pathlib import Path
from unittest.mock import patch

from harness import Network, require, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

POST_COUNT = 40_000
STALL_SECONDS = 15
STALL_LIBRARY_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_while_stalled(void) { while (access(getenv("STALL_FLAG_PATH"), F_OK) == 0) usleep(20000); }
int fdatasync(int descriptor) { wait_while_stalled(); return syscall(SYS_fdatasync, descriptor); }
int fsync(int descriptor) { wait_while_stalled(); return syscall(SYS_fsync, descriptor); }
"""

with Network(3) as network:
    library_path, flag_path = network.directory / "stall.so", network.directory / "stall-flag"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library_path, "-xc", "-"], input=STALL_LIBRARY_SOURCE, text=True, check=True
    )
    author = network.create_person("Author")
    feed = author.create_feed("Garden", is_public=True)
    author.publish_backlog(feed, POST_COUNT)
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the author's unsaved_count is 0", 90)

    reader = network.create_person("Reader")
    reader.kill()
    with patch.dict(os.environ, LD_PRELOAD=str(library_path), STALL_FLAG_PATH=str(flag_path), TANGLE_LOG="info"):
        reader.start()
    wait_until(lambda: reader.get_status()["is_current"], "the reader is current")
    log_path = Path(f"{reader.data_directory}.log")
    initial_line_count = len(log_path.read_text().splitlines())
    reader.follow_feed(feed)
    wait_until(lambda: reader.get_feed(feed)["post_count"] > 0, "the download has started")
    if "--control" not in sys.argv:
        flag_path.touch()
    time.sleep(STALL_SECONDS)
    flag_path.unlink(missing_ok=True)
    wait_until(lambda: reader.get_feed(feed)["post_count"] == POST_COUNT, f"the reader has {POST_COUNT} posts", 60)

    new_lines = log_path.read_text().splitlines()[initial_line_count:]
    causes = [line.partition("cause=")[2] for line in new_lines if "disconnected from the relay" in line]
    require(not causes, f"{len(causes)} disconnections from healthy relays, expected 0: {', '.join(causes)}")
