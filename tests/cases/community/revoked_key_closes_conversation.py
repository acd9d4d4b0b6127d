"""A revoked key's unfollow makes the other person see a conversation as ended, although its person still follows it.

Steps: Ana revokes her stolen laptop, which is offline. The thief then unfollows her conversation with Bo, and connects.
--control leaves out the unfollow.
Expected, and so with 5e1c89f8: the unfollow has no effect.
Actual: Ana's device ignores it, but Bo's has `has_ended: true` until Ana writes. `tangle message` tells him "They have
ended it, and get a new message only if they accept it", while she reads each message.
"""

import sys
import time

from command_line import run_json, run_tangle
from devices import wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv

with Network(3) as network:
    ana, bo = network.create_person("Ana"), network.create_person("Bo")
    shared_feed = bo.create_feed("Garden")
    bo.add_members(shared_feed, [ana])
    conversation = run_json(bo.data_directory, "message", ana.identity, "hello")["id"]
    wait_until(lambda: bool(ana.call("GET", "/requests")["requests"]), "setup: the request arrives")
    run_json(ana.data_directory, "message", bo.identity, "a reply")
    wait_for_convergence(conversation, [ana, bo])
    wait_until_saved(ana, bo)

    laptop = network.link_device(ana)
    wait_for_convergence(conversation, [laptop, bo])
    wait_until_saved(ana, laptop)
    laptop.set_online(False)
    run_json(ana.data_directory, "device", "revoke", laptop.key)
    wait_until_saved(ana)
    if not IS_CONTROL:
        run_json(laptop.data_directory, "feed", "unfollow", conversation)
    laptop.set_online(True)
    time.sleep(5)
    output = run_tangle(bo, "message", ana.identity, "another message").stdout
    wait_until(lambda: ana.get_feed(conversation)["post_count"] == 3, "setup: Ana still follows the conversation")
    require(not bo.get_feed(conversation).get("has_ended"), f"the revoked key's closure counts: {output}")
