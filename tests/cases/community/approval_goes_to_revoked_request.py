"""`feed approve` succeeds and admits nobody if the person's last request came from a device that is now revoked.

Steps: Bo asks to join with an invite that needs an approval, on his phone and then on his laptop. He retires the laptop.
The admin, whose list has one request of Bo, approves it. All live devices stay online. --control keeps the laptop.
Expected: the phone's request gets the role within 10 s of the approval.
Actual: the command prints "Approved 1 request. Still waiting: 0", and Bo gets no role. The admin's device keeps one
request for each person, refuses that of the revoked key, and forgets the approval. The phone's request returns to the
list only when the phone repeats it, after 5 s to 10 minutes, and then needs a second approval.
"""

import sys

from command_line import run_json
from harness import Network, require, wait_until

with Network(3) as network:
    admin, phone = network.create_person("Ana"), network.create_person("Bo")
    feed = admin.create_feed("Garden")
    ticket = run_json(admin.data_directory, "feed", "invite", feed, "--needs-approval")["ticket"]
    laptop = network.link_device(phone)
    for device in (phone, laptop):
        join = run_json(device.data_directory, "feed", "join", ticket)
        require(join["awaits_approval"], f"setup: the join is {join}")
    if "--control" not in sys.argv:
        run_json(phone.data_directory, "device", "revoke", laptop.key)
    laptop.kill()
    run_json(admin.data_directory, "feed", "approve", feed, phone.identity)

    wait_until(lambda: bool(phone.get_feed(feed)["role"]), "the approved person has no role", 15)
