# Requires: cc
# Variants: --saved --no-copy
"""The `doctor --repair` that replaces an unreadable file also restores or offers the posts after the lost one.

Steps:
1. A phone without a network publishes 20 posts, and is killed.
2. A preloaded library fails each read of one sector in the 11th post with EIO.
3. Run `doctor --repair --resend all` twice.

Expected: no post is signed again, and the log has each text once.
--saved has relays that store all posts.
--no-copy destroys the second copies too. The first repair must then send the 9 later posts again.
"""

import os
import sys

from bad_sector import build_fault_environment, find_sector
from harness import Network, require, run_command
from repair import destroy_copies, run_repair

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
is_saved, has_copy = "--saved" in sys.argv, "--no-copy" not in sys.argv

with Network(3 if is_saved else 1) as network:
    phone = network.create_person("Owner") if is_saved else network.start_device("--name", "Owner")
    feed = phone.create_feed("Garden", is_public=True)
    texts = [os.urandom(1000).hex() for _ in range(20)]
    for text in texts:
        phone.publish_post(feed, text, wait_saved=is_saved)
    phone.kill()
    if not has_copy:
        destroy_copies(phone.data_directory)
    os.environ.update(build_fault_environment(network.directory, *find_sector(phone.data_directory, texts[10])))
    options = ["--data-dir", phone.data_directory, "--json"]
    counts = [len(run_repair(phone.data_directory, "--resend", "all")["resent_drafts"]) for _ in range(2)]
    expected_counts = [0 if has_copy else 9, 0]
    require(counts == expected_counts, f"the repairs sent {counts} drafts, expected {expected_counts}")
    log = run_command("tangle", "log", feed, *options)
    shown_indexes = [index for line in log.splitlines() for index, text in enumerate(texts) if text in line]
    expected_indexes = [index for index in range(20) if has_copy or index != 10]
    require(sorted(shown_indexes) == expected_indexes, f"{shown_indexes=}, expected {expected_indexes}")
