# Requires: cc
# Variants: --saved
"""The `doctor --repair` that replaces an unreadable file also signs the posts after the lost one again.

Steps:
1. A phone without a network publishes 20 posts, and is killed.
2. A preloaded library fails each read of one sector in the 11th post with EIO.
3. Run `doctor --repair` twice.

Expected: the first repair signs the 9 later posts again, and the log has each remaining text once.
With the bug: it exits 0 with `reposted_count: 0`.
--saved has relays that store all posts, so none may be signed again.
"""

import json
import os
import sys

from bad_sector import build_fault_environment, find_sector
from harness import Network, require, run_command

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
is_saved = "--saved" in sys.argv

with Network(3 if is_saved else 1) as network:
    phone = network.create_person("Owner") if is_saved else network.start_device("--name", "Owner")
    feed = phone.create_feed("Garden", is_public=True)
    texts = [os.urandom(1000).hex() for _ in range(20)]
    for text in texts:
        phone.publish_post(feed, text, wait_saved=is_saved)
    phone.kill()
    os.environ.update(build_fault_environment(network.directory, *find_sector(phone.data_directory, texts[10])))
    options = ["--data-dir", phone.data_directory, "--json"]
    counts = [json.loads(run_command("tangle", "doctor", "--repair", *options))["reposted_count"] for _ in range(2)]
    expected_counts = [0 if is_saved else 9, 0]
    require(counts == expected_counts, f"reposted_count was {counts}, expected {expected_counts}")
    log = run_command("tangle", "log", feed, *options)
    shown_indexes = [index for line in log.splitlines() for index, text in enumerate(texts) if text in line]
    expected_indexes = [index for index in range(20) if is_saved or index != 10]
    require(sorted(shown_indexes) == expected_indexes, f"{shown_indexes=}, expected {expected_indexes}")
