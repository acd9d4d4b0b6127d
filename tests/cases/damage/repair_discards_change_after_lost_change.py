# Variants: --visibility
"""`doctor --repair` discards the last restore of a post, although no change is concurrent.

Steps: the owner removes an own saved post, which the device retains. Offline, it shows, removes and shows it. Damage
destroys both copies of the first restore. Run `doctor --repair`.
Expected: the last change is listed, and repeating it restores the post.
With the bug: they are discarded without a report, and the post stays deleted.
--visibility hides the post, and offline removes it (destroyed) and shows it.
--control destroys an unrelated earlier post instead.
"""

import os
import sys
import time

from harness import Network, require, wait_for_convergence, wait_until
from repair import destroy_copies, run_repair

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    phone, member = network.create_person("Owner"), network.create_person("Member")
    feed = phone.create_feed("Garden", is_public=True)
    phone.add_members(feed, [member])
    is_visibility = "--visibility" in sys.argv
    path = "/posts/" + phone.publish_post(feed, "text", wait_saved=True)
    wait_for_convergence(feed, [phone, member])
    hide, show = (("PUT", f"{path}/visibility", {"is_hidden": is_hidden}) for is_hidden in (True, False))
    remove = ("POST", f"{path}/removals")
    requests = [hide, remove, show] if is_visibility else [remove, show] * 2
    phone.call(*requests[0])
    wait_until(lambda: phone.get_status()["unsaved_count"] == 0, "setup: the first change is saved")
    time.sleep(2)
    phone.set_online(False)
    time.sleep(0.5)
    log_path = max(phone.data_directory.rglob("*.log"))
    contents = log_path.read_bytes()
    end_offset = len(contents.rstrip(contents[-1:]))
    if "--control" in sys.argv:
        phone.publish_post(feed, os.urandom(1000).hex())
    for request in requests[1:]:
        phone.call(*request)
        time.sleep(1)
    require(phone.call("GET", path)["state"] in ("original", "missing"), "setup: the last change is shown")
    phone.process.terminate()
    phone.process.wait()
    destroy_copies(phone.data_directory)
    with log_path.open("r+b") as file:
        file.seek(end_offset + 100)
        file.write(bytes(100))

    phone.start()
    phone.set_online(True)
    wait_until(lambda: phone.get_feed(feed)["is_current"], "setup: the feed is current")
    time.sleep(2)
    require(member.call("GET", path)["state"] != "original", "setup: no change is destroyed")
    output = run_repair(phone.data_directory)
    kinds = [action["kind"] for action in output["lost_actions"]]
    require(kinds == ["show"], f"the repair reported {output}")
    phone.call(*requests[-1])
    time.sleep(4)
    states = [device.call("GET", path)["state"] for device in (phone, member)]
    require(states == ["original"] * 2, f"the post's states are {states}; the repair printed {output!r}")
