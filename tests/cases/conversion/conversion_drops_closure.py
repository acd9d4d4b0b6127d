"""After the conversion of a conversation that its recipient has unfollowed, messages reach nobody.

Steps: Ana unfollows her conversation with Bo. He converts it to post format 2, and writes to her. --control leaves out
the conversion.
Expected: Ana gets the saved message, or a request for it.
Actual: she gets neither, also for later messages, and Bo's device no longer shows the conversation as ended.
"""

import sys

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

    run_json(ana.data_directory, "feed", "unfollow", conversation)
    wait_until(lambda: bo.get_feed(conversation).get("has_ended"), "setup: Bo has the closure")
    if not IS_CONTROL:
        bo.call("POST", f"/feeds/{conversation}/conversion")
        wait_until_saved(bo)
    run_json(bo.data_directory, "message", ana.identity, "an important message")
    wait_until_saved(bo)
    wait_until(
        lambda: bool(ana.call("GET", "/requests")["requests"]) or ana.get_feed(conversation)["post_count"] > 2,
        "Ana has Bo's saved message or a request for it",
    )
