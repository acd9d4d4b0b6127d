"""An import reports success, and leaves the texts `missing` that a storage budget has evicted.

Steps: Zhao exports a feed, and sets a budget that evicts its old texts. Later, offline, Zhao removes the budget,
imports the export, and reads the feed.
Expected: every post has its text, since the file has them all.
With the bug: the import counts the posts as "already here", and drops their texts. A second import after that read
brings them.
--control sets no budget.
"""

import json
import os
import sys
import urllib.parse

from harness import Device, Network, require, run_command, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
POST_COUNT = 4000
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def count_missing_posts(device: Device, feed: str) -> int:
    missing_count, cursor = 0, ""
    while cursor is not None:
        query = "limit=1000" + (cursor and f"&after={urllib.parse.quote(cursor)}")
        page = device.call("GET", f"/feeds/{feed}/posts?{query}")
        missing_count += sum(post["state"] == "missing" for post in page["posts"])
        cursor = page["next"]
    return missing_count


with Network(3) as network:
    author, reader = network.create_person("Wu"), network.create_person("Zhao")
    feed = author.create_feed("Garden")
    author.add_members(feed, [reader])
    author.publish_backlog(feed, POST_COUNT)
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the posts are saved", 30)
    wait_for_convergence(feed, [author, reader], 30)
    wait_until(lambda: count_missing_posts(reader, feed) == 0, "the reader has all texts", 30)
    export_path, directory_option = network.directory / "garden.tangle", ("--data-dir", reader.data_directory)
    export_report = json.loads(run_command("tangle", "export", export_path, *directory_option, "--json"))
    require(not export_report.get("missing_text_count"), f"the export is incomplete: {export_report}")
    if not IS_CONTROL:
        initial_bytes = reader.call("GET", "/storage")["disk_bytes"]
        run_command("tangle", "storage", "--budget", "1MB", *directory_option)
        wait_until(lambda: reader.call("GET", "/storage")["disk_bytes"] < initial_bytes * 0.8, "texts are evicted", 30)
    reader.set_online(False)
    run_command("tangle", "storage", "--budget", "none", *directory_option)
    output = run_command("tangle", "import", export_path, *directory_option).strip()
    missing_count = count_missing_posts(reader, feed)
    require(
        missing_count == 0,
        f"{missing_count} evicted texts are missing after an import of a file that has them: {output}",
    )
