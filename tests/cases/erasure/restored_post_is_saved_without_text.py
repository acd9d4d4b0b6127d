"""A post is not restored, and so not called saved, while no device or relay has its text or its file.

Steps: an offline device publishes a post with a file, deletes it, goes online and restores it.
`--control` publishes online and waits until the post is saved, so the homes retain its bytes.
"""

import json
import sys
import time

from harness import Network, require, run_command, wait_until
from restores import try_restore

is_control = "--control" in sys.argv
with Network(3) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the feed is saved")
    author.set_online(is_control)
    path = network.directory / "order.txt"
    path.write_text("tomato seeds")
    arguments = ["--attach", path, "--data-dir", author.data_directory, "--json", *["--wait"] * is_control]
    post_id = json.loads(run_command("tangle", "post", feed, "The order", *arguments))["id"]
    author.call("DELETE", f"/posts/{post_id}")
    author.set_online(True)
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the deletion is saved")
    require(try_restore(author, post_id) == is_control, "the restore must succeed exactly if a copy is left")
    time.sleep(5)
    post = author.call("GET", f"/posts/{post_id}")
    summary = {field: post.get(field) for field in ("state", "is_saved", "receipt_count")}
    require(not is_control or post["is_saved"], f"the control's post is not saved: {summary}")
    require(post["state"] == ("original" if is_control else "deleted"), f"the post has a wrong state: {summary}")
