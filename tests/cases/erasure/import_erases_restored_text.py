# Requires: TANGLE_OLD_BINARY
"""An import erases the text of a post whose deletion is voided, or undone, later in the same file.

Steps: under 0.1.1 (TANGLE_OLD_BINARY), a stolen laptop deletes its owner's post and publishes 10,000 more. The
owner revokes it concurrently, which voids the deletion, so the post shows its text again. A follower exports the
feed. A device of the new release, without a network, imports the file.
Expected: the post has its text, as on the exporting device.
With the bug: the import reports every post as accepted, and the post has state "missing". A second import brings
the text. The same happens with an export of the new release in which `delete --undo` follows the deletion by as
many posts.
--control publishes no posts between the deletion and the revocation.
"""

import os
import sys
import time

import harness
from harness import Network, require, run_command, wait_for_convergence, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

BACKLOG_POST_COUNT = 0 if "--control" in sys.argv else 10_000
EXPECTED_TEXT = "The garden opens on Saturday. " * 5

find_new_binary = harness.find_binary
harness.find_binary = lambda name: os.environ["TANGLE_OLD_BINARY"]

with Network(3) as network:
    owner, follower = network.create_person("Owner"), network.create_person("Follower")
    feed = owner.create_feed("Garden", is_public=True)
    post_id = owner.publish_post(feed, EXPECTED_TEXT, wait_saved=True)
    laptop = network.link_device(owner)
    follower.follow_feed(feed)
    wait_for_convergence(feed, [owner, laptop, follower])
    owner.set_online(False)
    laptop.call("DELETE", f"/posts/{post_id}")
    laptop.publish_backlog(feed, BACKLOG_POST_COUNT)
    wait_for_convergence(feed, [laptop, follower], 30)
    owner.call("DELETE", f"/devices/{laptop.key}")
    owner.call("POST", "/key-notices")
    owner.set_online(True)
    wait_until(lambda: follower.call("GET", f"/posts/{post_id}")["text"] == EXPECTED_TEXT, "the deletion is voided", 30)
    export_path = network.directory / "export.tangle"
    run_command("tangle", "export", export_path, "--data-dir", follower.data_directory)

    harness.find_binary = find_new_binary
    importer = network.start_device("--name", "Importer")
    run_command("tangle", "import", export_path, "--data-dir", importer.data_directory)
    importer.follow_feed(feed)
    time.sleep(3)
    post = importer.call("GET", f"/posts/{post_id}")
    require(post["text"] == EXPECTED_TEXT, f"after the import the post has state {post['state']}, expected original")
