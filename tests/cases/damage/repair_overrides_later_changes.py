"""`doctor --repair` publishes a deleted text again, and replaces a newer edit with an older one.

Steps: the phone deletes a post. Offline, the laptop publishes a post, restores the deleted one, and edits another.
The phone then restores the first post, deletes it again, and edits the second. Damage destroys both copies of the
laptop's unsaved post. Run `doctor --repair --resend all` on the laptop, which is current and shows the phone's changes.
Expected: the later deletion and the later edit stay in effect, as they do without the damage.
With the bug: a member reads the deleted text again, and the older edit.
--control leaves out the damage.
"""

import os
import sys
import time

from bad_sector import find_sector, zero_sector
from harness import Network, require, wait_for_convergence, wait_until
from repair import destroy_copies, run_repair

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
EXPECTED_TEXTS = ["", "newer edit"]

with Network(3) as network:
    phone, member = network.create_person("Owner"), network.create_person("Member")
    feed = phone.create_feed("Garden", is_public=True)
    phone.add_members(feed, [member])
    laptop = network.link_device(phone)
    wait_until(lambda: laptop.get_feed(feed)["role"] == "owner", "setup: the laptop has the feed")
    deleted_id, edited_id = (laptop.publish_post(feed, text, wait_saved=True) for text in ("secret", "original"))

    def read_texts(device):
        return [device.call("GET", f"/posts/{post_id}")["text"] for post_id in (deleted_id, edited_id)]

    wait_for_convergence(feed, [phone, laptop, member])
    phone.call("DELETE", f"/posts/{deleted_id}")
    wait_for_convergence(feed, [phone, laptop, member])

    laptop.set_online(False)
    lost_text = os.urandom(1000).hex()
    laptop.publish_post(feed, lost_text)
    laptop.call("POST", f"/posts/{deleted_id}/restorations")
    laptop.call("PATCH", f"/posts/{edited_id}", {"text": "older edit"})
    laptop.process.terminate()
    laptop.process.wait()
    destroy_copies(laptop.data_directory)
    if "--control" not in sys.argv:
        zero_sector(*find_sector(laptop.data_directory, lost_text))

    phone.call("POST", f"/posts/{deleted_id}/restorations")
    wait_until(lambda: read_texts(member)[0] == "secret", "setup: the member has the phone's restore")
    phone.call("DELETE", f"/posts/{deleted_id}")
    phone.call("PATCH", f"/posts/{edited_id}", {"text": "newer edit"})
    wait_until(lambda: phone.get_status()["unsaved_count"] == 0, "setup: the phone's changes are saved")

    laptop.start()
    laptop.set_online(True)
    wait_until(lambda: read_texts(laptop) == read_texts(member) == EXPECTED_TEXTS, "setup: the changes are shown")
    run_repair(laptop.data_directory, "--resend", "all")
    time.sleep(3)
    texts = read_texts(member)
    require(texts == EXPECTED_TEXTS, f"the member reads {texts} after the repair, expected {EXPECTED_TEXTS}")
