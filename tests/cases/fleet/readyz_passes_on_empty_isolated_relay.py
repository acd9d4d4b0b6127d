"""`/readyz` is 200 on a relay with an empty disk that reaches no other relay, and so can neither serve nor save a post.

Steps: 3 relays with a saved post. Relays 1 and 2 stop, so that their ports refuse connections, as behind a firewall
that rejects. Relay 0 starts on an empty directory. Request its `/readyz` after 8 s.
Expected: 503, since the relay is cut off and has not caught up.
With the bug: 200 "ready".
--control pauses relays 1 and 2 instead, so that connections to them time out.
"""

import sys
import time

from harness import Network, allocate_address, require, run_command
from relays import get_readiness_status

with Network(3) as network:
    author = network.create_person("Author")
    author.publish_post(author.create_feed("Garden"), "text", wait_saved=True)
    run_command("tangle", "network", "status", "--network-dir", network.directory / "config", "--wait", "30s")
    author.kill()
    relay = network.relays[0]
    relay.wipe()
    for other_relay in network.relays[1:]:
        if "--control" in sys.argv:
            other_relay.pause()
        else:
            other_relay.kill()
    metrics_address = allocate_address()
    relay.arguments += ["--metrics", metrics_address]
    relay.start()
    time.sleep(8)
    status = get_readiness_status(metrics_address)
    require(status == 503, f"/readyz is {status} on an empty relay that reaches no other relay, expected 503")
