"""`doctor --repair` sleeps for its whole 60 s timeout after the store's repair has finished.

Steps: a linked device without a network publishes 6 posts and stops. 512 bytes of the first post's record are zeroed. Run `doctor --repair` on copies.
Expected: each run ends within 20 s; most take 0.1 s.
With the bug: some take 60 s.
--control damages nothing.
"""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from bad_sector import find_sector, zero_sector
from harness import Network, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
RUN_COUNT, TIMEOUT_S = 60, 20

with Network(1) as network:
    phone = network.start_device("--name", "Owner")
    feed = phone.create_feed("Garden", is_public=True)
    phone = network.link_device(phone)
    texts = [os.urandom(20).hex() for _ in range(6)]
    for text in texts:
        phone.publish_post(feed, text)
    phone.process.terminate()
    phone.process.wait()
    if "--control" not in sys.argv:
        log_path, _ = find_sector(phone.data_directory, texts[0])
        zero_sector(log_path, log_path.read_bytes().index(texts[0].encode()) - 350)

    def is_repair_stalled(index: int) -> bool:
        data_directory = shutil.copytree(phone.data_directory, network.directory / f"copy-{index}")
        try:
            run_command("tangle", "doctor", "--repair", "--data-dir", data_directory, timeout=TIMEOUT_S)
        except subprocess.TimeoutExpired:
            return True
        return False

    stall_count = sum(ThreadPoolExecutor(10).map(is_repair_stalled, range(RUN_COUNT)))
    require(stall_count == 0, f"{stall_count} of {RUN_COUNT} repairs took over {TIMEOUT_S} s")
