# Variants: --recover
"""A revoked `standard` key blocks someone, and the person's live device then leaves and deletes their conversation.

Steps: Bo has a conversation with Ana. Ana revokes her stolen laptop, which is offline; with --recover she recovers with
the 24 words instead. Only then does the thief run `tangle block Bo`, and connect. Ana later undoes the block.
With --control the thief unfollows the conversation instead, which the live device ignores.
Expected: like the key's unfollows and leaves, a block that is concurrent with its revocation ends no
role. A `standard` key cannot leave a feed even while it is live.
Actual: the live device enforces the block with its own `manage` key. It gives up Ana's role, and deletes the feed.
Nothing warns of that, `undo` lists nothing, and unblocking brings back neither the role nor the messages.
"""

import sys
import time

from command_line import run_json
from devices import create_device, wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    phone, created = create_device(network, "--name", "Ana")
    bo = network.create_person("Bo")
    bo.add_members(bo.create_feed("Garden"), [phone])
    conversation = run_json(bo.data_directory, "message", phone.identity, "a private message")["id"]
    wait_until(lambda: bool(phone.call("GET", "/requests")["requests"]), "the request arrives")
    run_json(phone.data_directory, "message", bo.identity, "a reply")
    laptop = network.link_device(phone)
    wait_for_convergence(conversation, [phone, laptop, bo])
    wait_until_saved(phone, laptop, bo)

    laptop.set_online(False)
    if "--recover" in sys.argv:
        phone.kill()
        phone, _ = create_device(network, "--recover", stdin=created["recovery_phrase"])
    else:
        run_json(phone.data_directory, "device", "revoke", laptop.key, "--cascade")
    wait_until_saved(phone)
    if "--control" in sys.argv:
        run_json(laptop.data_directory, "feed", "unfollow", conversation)
    else:
        run_json(laptop.data_directory, "block", bo.identity)
    laptop.set_online(True)
    time.sleep(8)

    print(f"warnings: {phone.get_status()['access_warnings']}; undo: {run_json(phone.data_directory, 'undo')}")
    if phone.call("GET", "/blocks")["people"]:
        run_json(phone.data_directory, "block", bo.identity, "--undo")
    time.sleep(2)
    members = bo.call("GET", f"/feeds/{conversation}/members")["members"]
    is_member = any(member["identity"] == phone.identity for member in members)
    post_count = phone.get_feed(conversation)["post_count"]
    require(
        is_member and post_count == 2,
        f"the revoked key's block has ended the conversation: is_member is {is_member}, post_count is {post_count}",
    )
