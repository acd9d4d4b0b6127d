"""Without a followed shared feed, `tangle message` saves a message in an unfollowed conversation and sends no request.

Steps: Ana and Bo have a conversation. Bo unfollows the feed in which they met, and Ana unfollows the conversation. Bo
writes to her. --control leaves out Bo's unfollow.
Expected: Ana gets the message or a request for it, or the command fails.
Actual: it exits 0 and says that they "get a new message only if they accept it", but Ana has nothing to accept.
"""

import sys

from command_line import run_json, run_tangle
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

    if not IS_CONTROL:
        run_json(bo.data_directory, "feed", "unfollow", shared_feed)
    run_json(ana.data_directory, "feed", "unfollow", conversation)
    wait_until(lambda: bo.get_feed(conversation).get("has_ended"), "setup: Bo has the closure")
    result = run_tangle(bo, "message", ana.identity, "an important message")
    print(result.stdout, result.stderr, end="")
    if result.returncode and not IS_CONTROL:
        sys.exit(0)
    wait_until_saved(bo)
    wait_until(
        lambda: bool(ana.call("GET", "/requests")["requests"]) or ana.get_feed(conversation)["post_count"] > 2,
        "Ana has Bo's saved message or a request for it",
    )
