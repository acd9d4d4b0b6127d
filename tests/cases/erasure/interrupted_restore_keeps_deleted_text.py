# Requires: root
# Variants: --delete
"""A device keeps the text that it fetched for a restore that it never signed.

Steps: delete a saved post with a file of 8 MiB, and restore it over a link of 1 Mbit/s. Kill the daemon during the
fetch, and start it again.
Expected: the post stays deleted, and its text leaves the disk.
With the bug: the device fetches the rest of the file, and keeps all of it for the retention period.
--delete repeats the deletion during the fetch instead. With the bug, the restore is signed after that.
"""

import json
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import Network, require, run_command, wait_until
from link import RELAY_HOST, Link
from restores import has_text_on_disk, try_restore

link = Link()
with ThreadPoolExecutor() as executor, Network(3, host=RELAY_HOST) as network, link.enter_device_namespace():
    author = network.create_person("Author")
    feed, text, path = author.create_feed("Garden", is_public=True), os.urandom(50).hex(), network.directory / "file"
    path.write_bytes(os.urandom(8 << 20))
    arguments = ["--attach", path, "--wait", "--data-dir", author.data_directory, "--json"]
    post_id = json.loads(run_command("tangle", "post", feed, text, *arguments))["id"]
    route = f"/posts/{post_id}"
    author.call("DELETE", route)
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "setup: the deletion is saved")
    wait_until(lambda: not has_text_on_disk(author, text), "setup: the text is erased", 60)
    link.settings[:] = (40, 1, 0)
    restoration = executor.submit(try_restore, author, post_id)
    wait_until(lambda: has_text_on_disk(author, text), "setup: the text is fetched", 30)
    if "--delete" in sys.argv:
        author.call("DELETE", route)
        link.set_profile("ideal")
        require(not restoration.result(), "the restore has overridden the later deletion")
    else:
        author.kill()
        link.set_profile("ideal")
        author.start()
    wait_until(lambda: not has_text_on_disk(author, text), "the fetched text is erased", 60)
    require(author.call("GET", route)["state"] == "deleted", "the post is restored")
    require(try_restore(author, post_id), "the repeated restore fails")
