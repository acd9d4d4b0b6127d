"""A revoked key's post in an unfollowed conversation makes the other person's later messages reach nobody.

Steps: Ana has unfollowed her conversation with Bo. She revokes her stolen laptop, which is offline. The thief then
writes to Bo, and connects. Bo writes to Ana. --control leaves out the thief's message.
Expected: Ana gets Bo's saved message, or a request for it.
Actual: she gets neither. The thief's message lifts her closure, while the follow that comes with it is ignored.
"""

import sys
import time

from command_line import run_json
from devices import wait_until_saved
from harness import Network, wait_for_convergence, wait_until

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
    run_json(ana.data_directory, "feed", "unfollow", conversation)
    wait_until(lambda: not laptop.get_feed(conversation)["role"], "setup: the laptop has the unfollow")
    time.sleep(2)
    laptop.set_online(False)
    run_json(ana.data_directory, "device", "revoke", laptop.key)
    wait_until_saved(ana)
    if not IS_CONTROL:
        run_json(laptop.data_directory, "message", bo.identity, "send me money")
    laptop.set_online(True)
    time.sleep(4)
    run_json(bo.data_directory, "message", ana.identity, "was that you?")
    wait_until_saved(bo)
    wait_until(
        lambda: bool(ana.call("GET", "/requests")["requests"]) or ana.get_feed(conversation)["post_count"] > 2,
        "Ana has Bo's saved message or a request for it",
    )
