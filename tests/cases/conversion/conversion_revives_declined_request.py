"""A declined conversation is requested again after its sender has converted it.

Steps: six members decline a conversation. The sender converts each, and writes again.
Expected: no member lists a request.
Actual: the new request names the successor if that has the lower ID, and the dismissal names only the predecessor.
--control leaves the conversion out.
"""

import sys
import time

from conversions import convert_feed
from devices import wait_until_saved
from harness import Network, require, wait_until

from community import run_tangle

with Network(3) as network:
    sender, members = network.create_person("Sender"), [network.create_person(f"Member {index}") for index in range(6)]
    sender.add_members(sender.create_feed("Garden"), members)
    for member in members:
        conversation = run_tangle(sender, "message", member.identity, "hello")["id"]
        wait_until(lambda: member.call("GET", "/requests")["requests"], "the request arrives", 30)
        member.call("DELETE", f"/requests/{member.call('GET', '/requests')['requests'][0]['id']}")
        if "--control" not in sys.argv:
            convert_feed(sender, conversation, [])
        run_tangle(sender, "message", member.identity, "again")
    wait_until_saved(sender)
    time.sleep(2)
    request_count = sum(len(member.call("GET", "/requests")["requests"]) for member in members)
    require(request_count == 0, f"{request_count} of 6 declined conversations are requested again")
