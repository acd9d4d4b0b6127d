"""After a recovery, `undo` neither lists nor undoes a thief's restore of a deleted post, or an edit back to an old text.

Steps: on her phone Ana edits a door code out of one post, and deletes another. Her `standard` laptop is stolen. She
recovers with the 24 words, which revokes both keys. Only then does the thief edit the code back in, restore the deleted
post, and connect. Ana runs `undo --key LAPTOP --yes`. With --control she revokes only the laptop instead of recovering.
Expected, and so with 5e1c89f8: both changes are undone.
Actual: "No revoked device or admin has a change in effect that you can undo", and members read both texts.
"""

import sys
import time

from command_line import run_json, run_tangle
from devices import create_device, get_post, wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network:
    phone, created = create_device(network, "--name", "Ana")
    member = network.create_person("Bo")
    feed = member.create_feed("Garden")
    member.add_members(feed, [phone])
    laptop = network.link_device(phone)
    edited_id, deleted_id = (phone.publish_post(feed, text, wait_saved=True) for text in ("code 1234", "a secret"))
    wait_until(lambda: bool(get_post(laptop, deleted_id).get("text")), "setup: the laptop has the texts")
    run_json(phone.data_directory, "edit", edited_id, "redacted")
    phone.call("DELETE", f"/posts/{deleted_id}")
    wait_for_convergence(feed, [phone, laptop, member])
    wait_until_saved(phone, laptop)
    laptop.set_online(False)
    if IS_CONTROL:
        run_json(phone.data_directory, "device", "revoke", laptop.key)
    else:
        phone.kill()
        phone, _ = create_device(network, "--recover", stdin=created["recovery_phrase"])
    wait_until_saved(phone)
    run_json(laptop.data_directory, "edit", edited_id, "code 1234")
    run_json(laptop.data_directory, "delete", deleted_id, "--undo")
    laptop.set_online(True)
    wait_until(lambda: get_post(phone, edited_id).get("text") == "code 1234", "setup: the thief's edit arrives")
    time.sleep(3)
    output = run_tangle(phone, "undo", "--key", laptop.key, "--yes").stdout.strip()
    time.sleep(3)
    texts = [get_post(member, post_id)["text"] for post_id in (edited_id, deleted_id)]
    require(texts == ["redacted", ""], f"the thief's changes stay in effect: a member reads {texts}; undo: {output}")
