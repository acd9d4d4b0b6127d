# Variants: --offline
"""`tangle export` on a device with a storage budget writes a file without the evicted texts, and reports success.

Steps: a member with `storage --budget 1MB` follows a feed of 1,000 posts of 2 kB, and exports it with the relays
reachable. A device without a network imports the file. The feed is public, so no key is needed.
Expected: all texts, because evicted texts return on a read and an export has the valid posts.
With the bug: "Wrote ... kB", exit code 0 and an empty stderr. After the import most posts are `missing`.
--offline first exports twice without the relays, which must write the file, count the absent texts and exit 1.
--control sets no budget.
"""

import json
import os
import sys

from command_line import run_cli, run_json
from harness import Network, require, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def main() -> None:
    with Network(3) as network:
        owner, member = network.create_person("Wu"), network.create_person("Zhao")
        feed = owner.create_feed("Garden", is_public=True)
        member.follow_feed(feed)
        posts = [{"text": os.urandom(1000).hex()} for _ in range(1000)]
        owner.call("POST", f"/feeds/{feed}/posts/batch?wait=saved", {"posts": posts})
        wait_for_convergence(feed, [owner, member])
        if not IS_CONTROL:
            run_json(member.data_directory, "storage", "--budget", "1MB")
            wait_until(lambda: member.call("GET", "/storage")["disk_bytes"] < 1_200_000, "texts are evicted", 30)
        archive, importer = network.directory / "garden.tangle", network.directory / "importer"
        if "--offline" in sys.argv:
            member.set_online(False)
            for index in range(2):
                partial = network.directory / f"partial-{index}.tangle"
                export = run_cli(member.data_directory, "export", partial, "--feed", feed, "--json")
                require(export.returncode == 1 and partial.exists(), f"expected exit code 1 and a file: {export}")
                require(json.loads(export.stdout)["unfetched_text_count"] > 0, f"expected a count: {export.stdout}")
            member.set_online(True)
        export = run_cli(member.data_directory, "export", archive, "--feed", feed)
        require(not export.returncode and not export.stderr, f"the online export failed: {export.stderr}")
        run_json(importer, "init", "--name", "Li")
        run_json(importer, "import", archive)
        missing_count = sum(post["state"] == "missing" for post in run_json(importer, "log", feed, "--all")["posts"])
        require(not missing_count, f"the export lacks {missing_count} of 1000 texts, and printed no warning")


if __name__ == "__main__":
    main()
