# Requires: TANGLE_OLD_BINARY
"""An edit from 0.1.1 of a post that was then deleted can never be saved after the upgrade.

Steps: under 0.1.1 (TANGLE_OLD_BINARY), an offline device edits one of its posts and then deletes it. The relays and
the device are upgraded, and the device goes online.
Expected: unsaved_count reaches 0 within 10 s, and `tangle sync` exits 0.
With the bug: unsaved_count stays 1 for ever, also across restarts. `sync` and `doctor` exit 1 and blame the relays.
--control deletes the post without the edit.
"""

import os
import sys

import harness
from harness import Network, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

find_new_binary = harness.find_binary
harness.find_binary = lambda name: os.environ["TANGLE_OLD_BINARY"]

with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    post_id = author.publish_post(feed, "The garden opens on Saturday.", wait_saved=True)
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "0.1.1 saves all posts")
    author.set_online(False)
    if "--control" not in sys.argv:
        author.call("PATCH", f"/posts/{post_id}", {"text": "The garden opens on Sunday."})
    author.call("DELETE", f"/posts/{post_id}")
    for node in [author, *network.relays]:
        node.process.terminate()
        node.process.wait()

    harness.find_binary = find_new_binary
    for node in [*network.relays, author]:
        node.start()
    wait_until(lambda: author.get_status()["is_current"], "the upgraded device is current")
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "unsaved_count reaches 0 after the upgrade", 20)
    run_command("tangle", "sync", "--data-dir", author.data_directory)
