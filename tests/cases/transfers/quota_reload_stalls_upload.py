"""After SIGHUP raises identity_storage_bytes, a refused post stays unsaved for the rest of the 60 s retry time.

Steps: run 3 relays with identity_storage_bytes = 50,000. Publish a post of 60,000 bytes, which they refuse.
Raise the limit in each configuration file, and send SIGHUP.

Expected: the post is saved within 10 s of the reload.
With the bug: it is saved after about 59 s.
--control restarts the relays instead of sending SIGHUP.
"""

import os
import signal
import sys
import time
from pathlib import Path

from harness import Network, require, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
LOW_LIMIT, HIGH_LIMIT = "identity_storage_bytes = 50000", "identity_storage_bytes = 50000000"

with Network(3) as network:
    for relay in network.relays:
        relay.kill()
        with open(relay.arguments[-1], "a") as config_file:
            config_file.write(f"\n[limits]\n{LOW_LIMIT}\n")
        relay.start()
    owner = network.create_person("Owner")
    feed = owner.create_feed("Garden")
    owner.publish_post(feed, "small", wait_saved=True)
    post_id = owner.publish_post(feed, os.urandom(30_000).hex())
    time.sleep(2)
    require(not owner.call("GET", f"/posts/{post_id}")["is_saved"], "the post is saved although it exceeds the limit")
    for relay in network.relays:
        config_path = Path(relay.arguments[-1])
        config_path.write_text(config_path.read_text().replace(LOW_LIMIT, HIGH_LIMIT))
        if "--control" in sys.argv:
            relay.kill()
            relay.start()
        else:
            relay.process.send_signal(signal.SIGHUP)
    elapsed_s = wait_until(lambda: owner.call("GET", f"/posts/{post_id}")["is_saved"], "the post is saved", 90)
    print(f"the post was saved {elapsed_s:.1f} s after the limit rose")
    require(elapsed_s <= 10, f"saving took {elapsed_s:.1f} s, expected at most 10 s")
