"""`doctor --repair` signs no post again if the lost record is a linked device's first in the feed.

Steps: a linked laptop publishes its first 6 posts of a feed offline. 512 bytes around the first text are zeroed,
and the second copies are destroyed. With the relays reachable, run `doctor --repair --resend all`, publish another post, and run it again.
Expected: the 5 later posts, whose records are intact, are signed again and reach the phone.
With the bug: the first run signs 0 and the second 4. The fifth never returns, and unsaved_count stays 1.
--control saves one post of the laptop in that feed first.
"""

import os
import sys
import time

from bad_sector import find_sector, zero_sector
from harness import Network, require, wait_until
from repair import destroy_copies, run_repair

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    phone = network.create_person("Owner")
    feed = phone.create_feed("Garden", is_public=True)
    laptop = network.link_device(phone)
    wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "the laptop has the feed")
    if "--control" in sys.argv:
        laptop.publish_post(feed, "earlier post", wait_saved=True)
    time.sleep(1)
    laptop.set_online(False)
    texts = [os.urandom(20).hex() for _ in range(6)]
    for text in texts:
        laptop.publish_post(feed, text)
    laptop.process.terminate()
    laptop.process.wait()
    destroy_copies(laptop.data_directory)
    log_path, _ = find_sector(laptop.data_directory, texts[0])
    zero_sector(log_path, log_path.read_bytes().index(texts[0].encode()) - 430)
    require(all(text.encode() in log_path.read_bytes() for text in texts[1:]), "setup: a later text is damaged")

    laptop.start()
    laptop.set_online(True)
    counts = []
    for _ in range(2):
        counts.append(len(run_repair(laptop.data_directory, "--resend", "all")["resent_drafts"]))
        laptop.publish_post(feed, "later post", wait_saved=True)
        time.sleep(2)
    shown_texts = {post["text"] for post in phone.read_timeline(feed) + laptop.read_timeline(feed)}
    missing_count, status = len(set(texts[1:]) - shown_texts), laptop.get_status()
    require(
        missing_count == 0,
        f"{missing_count=}, sent drafts {counts}, unsaved_count {status['unsaved_count']}, "
        f"delivery_problem {status.get('delivery_problem')}",
    )
