# Requires: root TANGLE_PREVIOUS_BINARY
# Variants: --device
"""A restore that stays unsaved beside the previous release is saved by the upgrade.

Steps: with relays of the previous release, a device edits a saved post offline, deletes it, connects and restores it.
The relays are then upgraded.
Expected (docs/operations/upgrading.md): the restore is unsaved before the upgrade, and leaves `unsaved_count` after it.
--device has a device of the previous release restore a post whose file is lost, and upgrades that device.
"""

import contextlib
import json
import os
import sys
import time

from harness import Network, require, run_command, wait_until
from link import RELAY_HOST, Link
from restores import use_previous_release

IS_DEVICE_OLD = "--device" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="true", TANGLE_LISTEN="127.0.0.1:0")

link = Link() if IS_DEVICE_OLD else None
with contextlib.ExitStack() as stack:
    with contextlib.nullcontext() if IS_DEVICE_OLD else use_previous_release():
        network = stack.enter_context(Network(3, host=RELAY_HOST if link else "127.0.0.1"))
    if link:
        stack.enter_context(link.enter_device_namespace())
    with use_previous_release() if IS_DEVICE_OLD else contextlib.nullcontext():
        author = network.create_person("Author")
        feed = author.create_feed("Garden")
        if IS_DEVICE_OLD:
            path = network.directory / "file"
            path.write_bytes(os.urandom(4 << 20))
            arguments = ["--attach", path, "--data-dir", author.data_directory, "--json"]
            reader = network.create_person("Reader")
            author.add_members(feed, [reader])
            link.settings[:] = (40, 1, 0)
            post_id = json.loads(run_command("tangle", "post", feed, "t" * 200, *arguments))["id"]
            wait_until(
                lambda: [post["text"] for post in reader.read_timeline(feed)] == ["t" * 200],
                "setup: the text is uploaded",
            )
            author.set_online(False)
            link.set_profile("ideal")
        else:
            post_id = author.publish_post(feed, "t" * 200, wait_saved=True)
            author.set_online(False)
            author.call("PATCH", f"/posts/{post_id}", {"text": "an edit that no relay gets"})
    author.call("DELETE", f"/posts/{post_id}")
    author.set_online(True)
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "setup: the deletion is saved")
    author.call("POST", f"/posts/{post_id}/restorations")
    wait_until(lambda: author.call("GET", f"/posts/{post_id}")["text"] == "t" * 200, "the text returns")
    time.sleep(7)
    require(author.get_status()["unsaved_count"] == 1, "the documented limit no longer applies")
    for node in [author] if IS_DEVICE_OLD else network.relays:
        node.process.terminate()
        node.process.wait()
        node.start()
    wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the restore leaves the outbox", 30)
