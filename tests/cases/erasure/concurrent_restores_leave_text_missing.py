# Requires: TANGLE_PREVIOUS_BINARY
"""Two concurrent restores leave a saved post without its text on every device.

Steps: Wu's post is saved. Offline, Wu's device of the previous release deletes it and undoes that. Meanwhile the
owner removes it, undoes that, and shows its text again. Wu connects.
Expected: the post is neither deleted nor removed, so both devices show its text.
With the bug: both show `missing`, and are current with no unsaved post, until someone repeats a restore.
--control leaves out the owner's removal and restore.
"""

import os
import sys
import time

from devices import wait_until_saved
from harness import Device, Network, require, wait_for_convergence, wait_until
from restores import use_previous_release

os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def get_state(device: Device, feed: str) -> str:
    return device.call("GET", f"/feeds/{feed}/posts")["posts"][0]["state"]


with Network(3) as network:
    owner = network.create_person("Owner")
    with use_previous_release():
        author = network.create_person("Wu")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [author])
    post_id = author.publish_post(feed, "Tomatoes are in", wait_saved=True)
    wait_for_convergence(feed, [owner, author])
    author.set_online(False)
    author.call("DELETE", f"/posts/{post_id}")
    author.call("POST", f"/posts/{post_id}/restorations")
    if "--control" not in sys.argv:
        owner.call("POST", f"/posts/{post_id}/removals")
        wait_until_saved(owner, timeout=20)
        owner.call("PUT", f"/posts/{post_id}/visibility", {"is_hidden": False})
        wait_until(lambda: get_state(owner, feed) == "original", "the owner's restore brings the text back")
        wait_until_saved(owner, timeout=20)
    author.set_online(True)
    wait_until_saved(owner, author, timeout=20)
    wait_for_convergence(feed, [owner, author])
    time.sleep(12)
    states = [get_state(device, feed) for device in (owner, author)]
    require(states == ["original"] * 2, f"the restored post is {states} on the owner's and the author's device")
