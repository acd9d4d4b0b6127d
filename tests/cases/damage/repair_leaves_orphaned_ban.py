"""A post whose unsaved deletion is destroyed stays `missing` after `doctor --repair`, until the daemon restarts.

Steps: offline, delete a saved post and publish another. Damage destroys both copies of the deletion. Go online, and run
`doctor --repair --resend all`.
Expected: the text returns once the feed is current.
With the bug: the feed is current, and the post stays `missing`.
--control restarts the daemon after the repair.
"""

import os
import sys
import time

from harness import Network, wait_until
from repair import destroy_copies, run_repair

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

with Network(3) as network:
    phone = network.create_person("Owner")
    feed = phone.create_feed("Garden", is_public=True)
    post_id = phone.publish_post(feed, os.urandom(30).hex(), wait_saved=True)
    time.sleep(1)
    phone.set_online(False)
    time.sleep(0.5)
    log_path = max(phone.data_directory.rglob("*.log"))
    contents = log_path.read_bytes()
    end_offset = len(contents.rstrip(contents[-1:]))
    phone.call("DELETE", f"/posts/{post_id}")
    time.sleep(1)
    phone.publish_post(feed, "later post")
    phone.process.terminate()
    phone.process.wait()
    destroy_copies(phone.data_directory)
    with log_path.open("r+b") as file:
        file.seek(end_offset + 100)
        file.write(bytes(100))

    phone.start()
    phone.set_online(True)

    def get_state():
        return phone.call("GET", f"/posts/{post_id}")["state"]

    wait_until(lambda: phone.get_feed(feed)["is_current"] and get_state() == "missing", "setup: the deletion is lost")
    time.sleep(2)
    run_repair(phone.data_directory, "--resend", "all")
    wait_until(lambda: phone.get_status()["unsaved_count"] == 0, "setup: the repaired post is saved")
    if "--control" in sys.argv:
        phone.kill()
        phone.start()
    wait_until(lambda: phone.get_feed(feed)["is_current"], "setup: the feed is current")
    wait_until(lambda: get_state() == "original", "the text returns in the current feed", 30)
