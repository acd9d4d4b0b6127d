"""Unfollowing a conversation of post format 2 brings a request for it at once, although no message is new.

Steps: Bo converts his conversation with Ana, and writes 3,000 messages while she is offline. She downloads all of them, and
unfollows. With --control she is online while he writes.
Expected (docs/specification/annotations.md): no request, since her closure has seen all of his messages.
Actual: his device sends one. Her closure names the message that she downloaded last, and the newest page comes first.
"""

import sys

from command_line import run_json
from conversions import convert_feed
from devices import wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until
from lan import poll_until

with Network(3) as network:
    ana, bo = network.create_person("Ana"), network.create_person("Bo")
    bo.add_members(bo.create_feed("Garden"), [ana])
    conversation = run_json(bo.data_directory, "message", ana.identity, "hello")["id"]
    wait_until(lambda: bool(ana.call("GET", "/requests")["requests"]), "setup: the request arrives", 30)
    run_json(ana.data_directory, "message", bo.identity, "a reply")
    wait_for_convergence(conversation, [ana, bo], 30)
    conversation = convert_feed(bo, conversation, [ana])
    wait_until_saved(ana, bo)

    ana.set_online("--control" in sys.argv)
    bo.publish_backlog(conversation, 3000)
    wait_until_saved(bo)
    ana.set_online(True)
    wait_for_convergence(conversation, [ana, bo], 30)
    wait_until_saved(ana)
    run_json(ana.data_directory, "feed", "unfollow", conversation)
    wait_until(lambda: bo.get_feed(conversation).get("has_ended"), "setup: Bo has the closure", 30)
    delay = poll_until(lambda: bool(ana.call("GET", "/requests")["requests"]), 10)
    require(delay is None, "the unfollow has caused a request, although Ana had all messages")
