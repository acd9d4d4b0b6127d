"""An import just after an unfollow fails with a 500 that reports a storage failure, although the disk is healthy.

Steps: Bob downloads a post's file, unfollows its feed, and at once imports an export of that feed. This repeats 30 times.
Expected: each import succeeds.
With the bug: one fails with "has posts that await verification or commit".
--control leaves out the unfollow.
"""

import os
import sys

from harness import Network, run_command, wait_for_convergence

os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")

with Network(3) as network:
    owner, reader = (network.create_person(name) for name in ("Wu", "Bob"))
    file_path = network.directory / "file.txt"
    file_path.write_text(os.urandom(100_000).hex())
    for index in range(30):
        feed, export_path = owner.create_feed(f"Garden {index}"), network.directory / f"export-{index}"
        owner.add_members(feed, [reader])
        run_command(
            "tangle", "post", feed, "x" * 300, "--wait", "--attach", file_path, "--data-dir", owner.data_directory
        )
        wait_for_convergence(feed, [owner, reader])
        post_id = reader.read_post_ids(feed)[0]
        run_command("tangle", "download", post_id, "--output", "-", "--data-dir", reader.data_directory)
        run_command("tangle", "export", export_path, "--feed", feed, "--data-dir", owner.data_directory)
        if "--control" not in sys.argv:
            reader.call("DELETE", f"/feeds/{feed}/subscription")
        run_command("tangle", "import", export_path, "--data-dir", reader.data_directory)
