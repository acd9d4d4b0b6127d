"""A private message reaches nobody if its sender unfollows before getting the recipient's concurrent unfollow.

Steps: Bo is offline. Ana unfollows their conversation. Bo writes to her, unfollows it too, and connects.
--control leaves out Bo's unfollow.
Expected: Ana gets the saved message, or a request for it.
Actual: she gets neither, and Bo is told that all of his posts are saved.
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

    bo.set_online(False)
    run_json(ana.data_directory, "feed", "unfollow", conversation)
    wait_until_saved(ana)
    run_json(bo.data_directory, "message", ana.identity, "an important message")
    if not IS_CONTROL:
        run_json(bo.data_directory, "feed", "unfollow", conversation)
    bo.set_online(True)
    wait_until_saved(bo)
    wait_until(
        lambda: bool(ana.call("GET", "/requests")["requests"]) or ana.get_feed(conversation)["post_count"] > 2,
        "Ana has Bo's saved message or a request for it",
    )
