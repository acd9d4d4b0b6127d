# Requires: root nft
# Variants: --daemon
"""After a recovery with an unreachable network, `sync PEER_TICKET` keeps failing for lack of the phrase that it was given.

Steps: the uplink fails. A person runs `init --recover --network TICKET`, and then `sync PEER_TICKET` with a member four
times, 4 s apart, each with the 24 words on stdin.
Expected: each exits 0.
With the bug: each exits 1 with "some feeds stay encrypted until a sync is given the recovery phrase".
--daemon runs a daemon on the recovered device. --control recovers without --network.
"""

import sys
import time

from harness import require, wait_until
from lan import Lan

with Lan() as lan:
    (member, lost_device), (feed,) = lan.provision_people(2, [[0, 1]])
    member.start()
    lost_device.run_json("post", feed, "before the loss", "--wait")
    wait_until(lambda: member.read_texts(feed) == ["before the loss"], "setup: the member has the post")
    lan.cut_uplink()
    phrase = lost_device.created["recovery_phrase"]
    network_arguments = [] if "--control" in sys.argv else ["--network", lan.ticket]
    device = lan.create_host().initialize_identity("--recover", *network_arguments, stdin=phrase)
    if "--daemon" in sys.argv:
        device.start()
    exit_codes = []
    for _ in range(4):
        result = device.run_cli("sync", member.get_status()["peer_ticket"], "--json", stdin=phrase)
        exit_codes.append(result.returncode)
        time.sleep(4)
    print(result.stderr, [post["state"] for post in device.run_json("log", feed)["posts"]])
    print("after `log`:", device.run_cli("sync", member.get_status()["peer_ticket"], stdin=phrase).returncode)
    require(not any(exit_codes), f"the exit codes are {exit_codes}")
