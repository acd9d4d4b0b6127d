"""After a recovery, `undo --yes` republishes a thief's post that the owner had deleted.

Steps: a stolen `manage` laptop posts a scam. Ana revokes it and deletes the post on her phone. She then recovers with
the 24 words, as `device revoke` advises, and runs `undo --yes`. --control leaves out the recovery.
Expected: the post stays deleted.
Actual: her deletion is listed like a thief's, without the post's text or signer. After the undo, members read the scam.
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
    laptop = network.link_device(phone, "manage")
    wait_for_convergence(feed, [phone, laptop, member])
    post_id = laptop.publish_post(feed, "send me money", wait_saved=True)
    wait_until(lambda: bool(get_post(phone, post_id)), "setup: the phone has the thief's post")
    run_json(phone.data_directory, "device", "revoke", laptop.key)
    laptop.kill()
    phone.call("DELETE", f"/posts/{post_id}")
    wait_until_saved(phone)
    if not IS_CONTROL:
        phone.kill()
        phone, _ = create_device(network, "--recover", stdin=created["recovery_phrase"])
        wait_until_saved(phone)
    time.sleep(2)
    print(run_tangle(phone, "undo", "--yes").stdout, end="")
    time.sleep(3)
    text = get_post(member, post_id)["text"]
    require(not text, f"the undo has republished the thief's post: a member reads {text!r}")
