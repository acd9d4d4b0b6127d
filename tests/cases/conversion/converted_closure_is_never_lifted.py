"""In a converted conversation, a message does not lift its author's closure, so the conversation stays shown as ended.

Steps: Bo converts his conversation with Ana to post format 2. She unfollows it, and later writes to him again.
--control leaves out the conversion.
Expected (docs/specification/annotations.md: "A later message of that person lifts it"; FMT-1): `has_ended` ends.
Actual: it stays true, and `tangle message` tells Bo "They have ended it" while both write and read there.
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

    if not IS_CONTROL:
        conversation = bo.call("POST", f"/feeds/{conversation}/conversion")["id"]
        wait_for_convergence(conversation, [ana, bo])
        wait_until_saved(ana, bo)
    run_json(ana.data_directory, "feed", "unfollow", conversation)
    wait_until(lambda: bo.get_feed(conversation).get("has_ended"), "setup: Bo has the closure")
    run_json(ana.data_directory, "message", bo.identity, "I am back")
    wait_until(lambda: "I am back" in run_tangle(bo, "log", conversation).stdout, "setup: Bo has the message")
    time.sleep(2)
    require(not bo.get_feed(conversation).get("has_ended"), "has_ended stays true after Ana's later message")
