"""One home with a full disk keeps a restore in the outbox, and so fails every `tangle sync`, although two homes work.

Steps: 3 relays with `retention_seconds = 2` save a post. The third can then write no more. The author deletes the post,
and restores it after the other two have erased it.
Expected: the third home's text returns, and the restore is saved within 20 s.
With the bug: the post stays `missing` with `unsaved_count` 1, for as long as the disk is full.
--control fills no disk, so that no copy is left and the restore fails.
"""

import os
import resource
import signal
import sys
import time

from harness import Network, require, wait_until
from restores import try_restore


def has_text(relay, text):
    return any(text.encode() in path.read_bytes() for path in relay.data_directory.rglob("*.log"))


with Network(3) as network:
    # The relays inherit the signal mask, so a write past RLIMIT_FSIZE fails without ending them.
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGXFSZ})
    for relay in network.relays:
        relay.kill()
        with open(relay.arguments[2], "a") as config:
            config.write("\n[limits]\nretention_seconds = 2\n")
        relay.start()
    author = network.create_person("Author")
    feed, text = author.create_feed("Garden", is_public=True), os.urandom(3000).hex()
    post_id = author.publish_post(feed, text, wait_saved=True)
    time.sleep(1)
    if "--control" not in sys.argv:
        resource.prlimit(network.relays[2].process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    author.publish_post(feed, "A later post", wait_saved=True)
    time.sleep(1)
    author.call("DELETE", f"/posts/{post_id}")
    time.sleep(15)
    require(not any(has_text(relay, text) for relay in network.relays[:2]), "setup: the text is not erased")
    is_restored = try_restore(author, post_id)
    require(is_restored != ("--control" in sys.argv), f"is_restored is {is_restored}")
    require(not is_restored or author.call("GET", f"/posts/{post_id}")["text"] == text, "the text has not returned")
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the restore leaves the outbox", 20)
