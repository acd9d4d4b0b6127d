# Requires: root
"""The restore of a text waits until the file of another restore in the same feed has arrived.

Steps: delete a post with a file of 25 MiB, and a text. Over a link of 5 Mbit/s, restore the first and then the second.
Expected: the second restore ends while the first is still fetching.
With the bug: both end together, after 45 s.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from harness import Network, require, run_command, wait_until
from link import RELAY_HOST, Link
from restores import has_text_on_disk, try_restore

link = Link()
with ThreadPoolExecutor() as executor, Network(3, host=RELAY_HOST) as network, link.enter_device_namespace():
    author = network.create_person("Author")
    feed, text, path = author.create_feed("Garden", is_public=True), os.urandom(50).hex(), network.directory / "file"
    text_id = author.publish_post(feed, "t" * 200)
    path.write_bytes(os.urandom(25 << 20))
    arguments = ["--attach", path, "--wait", "--data-dir", author.data_directory, "--json"]
    file_id = json.loads(run_command("tangle", "post", feed, text, *arguments))["id"]
    for post_id in (text_id, file_id):
        author.call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "setup: the deletions are saved")
    wait_until(lambda: not has_text_on_disk(author, text), "setup: the text is erased", 60)
    link.settings[:] = (40, 5, 0)
    executor.submit(try_restore, author, file_id)
    wait_until(lambda: has_text_on_disk(author, text), "setup: the first fetch has started", 30)
    require(try_restore(author, text_id), "the second restore fails")
    state = author.call("GET", f"/posts/{file_id}")["state"]
    require(state == "deleted", "the second restore has waited for the first")
