# Requires: TANGLE_PREVIOUS_BINARY
"""`doctor --repair` discards the changes that override a revoked device's, so the thief's changes take effect.

Steps: a stolen laptop deletes one post, and is revoked. Offline, the phone publishes a post, restores the deleted one,
and edits another. The laptop, which lacks its revocation, deletes the first again and edits the second, and a member
passes that on. Damage destroys the phone's unsaved post. Run `doctor --repair` on the phone.
Expected: the restore and the edit override the laptop's changes, since they were signed after its revocation.
With the bug: both are discarded without a report, and the edit's text is erased.
--control leaves out the damage.
"""

import os
import sys
import time

from bad_sector import find_sector, zero_sector
from harness import Network, require, run_command, wait_for_convergence, wait_until
from restores import use_previous_release

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
EXPECTED_TEXTS = ["first", "owner's edit"]

with Network(3) as network:
    phone, member = network.create_person("Owner"), network.create_person("Member")
    feed = phone.create_feed("Garden", is_public=True)
    phone.add_members(feed, [member])
    # This release signs no restore offline on a device that has erased the text.
    with use_previous_release():
        laptop = network.link_device(phone)
    deleted_id, edited_id = (phone.publish_post(feed, text, wait_saved=True) for text in ("first", "second"))

    def read_texts(device):
        return [device.call("GET", f"/posts/{post_id}")["text"] for post_id in (deleted_id, edited_id)]

    wait_for_convergence(feed, [phone, laptop, member])
    laptop.call("DELETE", f"/posts/{deleted_id}")
    wait_for_convergence(feed, [phone, laptop, member])
    time.sleep(1)
    laptop.set_online(False)
    phone.call("DELETE", f"/devices/{laptop.key}")
    time.sleep(2)
    phone.set_online(False)
    lost_text = os.urandom(1000).hex()
    phone.publish_post(feed, lost_text)
    run_command("tangle", "undo", "--yes", "--data-dir", phone.data_directory)
    phone.call("PATCH", f"/posts/{edited_id}", {"text": EXPECTED_TEXTS[1]})
    wait_until(lambda: read_texts(phone) == EXPECTED_TEXTS, "setup: the phone shows its changes")
    phone.process.terminate()
    phone.process.wait()
    if "--control" not in sys.argv:
        zero_sector(*find_sector(phone.data_directory, lost_text))

    laptop.call("POST", f"/posts/{deleted_id}/restorations")
    laptop.call("DELETE", f"/posts/{deleted_id}")
    laptop.call("PATCH", f"/posts/{edited_id}", {"text": "thief's edit"})
    export_path = network.directory / "laptop.tangle"
    with use_previous_release():
        run_command("tangle", "export", export_path, "--data-dir", laptop.data_directory)
    run_command("tangle", "import", export_path, "--data-dir", member.data_directory)
    wait_until(lambda: read_texts(member) == ["", "thief's edit"], "setup: the member has the laptop's changes")
    time.sleep(2)

    phone.start()
    phone.set_online(True)
    wait_for_convergence(feed, [phone, member])
    output = run_command("tangle", "doctor", "--repair", "--data-dir", phone.data_directory)
    time.sleep(3)
    texts = read_texts(member)
    require(
        texts == EXPECTED_TEXTS, f"the member reads {texts}, expected {EXPECTED_TEXTS}; the repair printed {output!r}"
    )
