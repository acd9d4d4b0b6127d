# Requires: root
"""A restore stays unsaved during the whole upload of an unrelated file, although the homes serve its text.

Steps: delete a saved post. Over a link of 5 Mbit/s, post a file of 25 MiB, and restore the first post.
Expected: the restore is saved within 10 s after a reader has its text, since later posts do not wait for a file.
With the bug: it is saved when the upload ends, after 46 s.
--control posts no file.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Network, run_command, wait_until
from link import RELAY_HOST, Link

link = Link()
with Network(3, host=RELAY_HOST) as network, link.enter_device_namespace():
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed = author.create_feed("Garden")
    author.add_members(feed, [reader])
    post_id = author.publish_post(feed, "text", wait_saved=True)
    wait_until(lambda: post_id in reader.read_post_ids(feed), "setup: the reader has the post")
    route = f"/posts/{post_id}"
    author.call("DELETE", route)
    wait_until(lambda: reader.call("GET", route)["state"] == "deleted", "setup: the reader has the deletion")
    author.set_online(False)
    link.settings[:] = (40, 5, 0)
    author.set_online(True)
    wait_until(lambda: author.get_status()["is_current"], "setup: the device is current")
    if "--control" not in sys.argv:
        path = network.directory / "file.bin"
        path.write_bytes(os.urandom(25 << 20))
        run_command("tangle", "post", feed, "video", "--attach", path, "--data-dir", author.data_directory)
        time.sleep(1)
    ThreadPoolExecutor().submit(author.call, "POST", f"{route}/restorations")
    wait_until(lambda: reader.call("GET", route)["text"] == "text", "setup: the reader has the restored text")
    print(f"saved after {wait_until(lambda: author.call('GET', route)['is_saved'], 'the restore is saved'):.1f} s")
