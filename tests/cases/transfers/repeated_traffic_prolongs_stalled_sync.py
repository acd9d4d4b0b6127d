"""`tangle sync` counts any traffic as progress, so it does not fail while a feed cannot become current.

Steps: two of three relays stop. A member runs `sync`, while the owner publishes a post each second.
Expected: `sync` fails after 15 s without progress.
With the bug: it runs for as long as posts arrive.
--control publishes nothing.
"""

import subprocess
import sys
import time

from harness import Network, find_binary, require, wait_for_convergence

with Network(3) as network:
    owner, member = network.create_person("Owner"), network.create_person("Member")
    feed = owner.create_feed("Garden", is_public=True)
    owner.add_members(feed, [member])
    wait_for_convergence(feed, [owner, member])
    command = [find_binary("tangle"), "sync", "--data-dir", member.data_directory]
    subprocess.run(command, check=True, capture_output=True)
    member.set_online(False)
    for relay in network.relays[1:]:
        relay.kill()
    member.set_online(True)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        deadline = time.monotonic() + 30
        while (exit_code := process.poll()) is None and time.monotonic() < deadline:
            if "--control" not in sys.argv:
                owner.publish_post(feed, "live post")
            time.sleep(1)
        process.kill()
    require(exit_code is not None, "sync still runs after 30 s")
    require(exit_code == 1, f"sync exited {exit_code} with two of three relays down")
