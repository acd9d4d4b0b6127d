"""One feed of post format 2 keeps the check between the steps of a rolling upgrade from ever passing.

Steps: 3 relays of the previous release, of which two are upgraded. An upgraded device saves a post in a new feed of
format 2 (--control: format 1). The operator runs `network status --wait`, as the upgrade steps require.
Expected: it passes, or `is_awaiting_upgrade` and the text say that the next relay may be upgraded.
Actual: it fails for good, with `is_awaiting_upgrade` false and "Keep all relays running". Only restarting the last
relay, which that forbids, ends it. Any user can cause this, and the operator cannot tell it from a missing copy.
"""

# Requires: TANGLE_PREVIOUS_BINARY
# Expected failure: the check neither passes nor permits the upgrade of the last relay

import json
import sys
import time

from harness import Network, require
from releases import use_previous_release
from roster_forks import require_success, run_network_command

with use_previous_release():
    network = Network(3).__enter__()
try:
    directory = network.directory / "config"
    author = network.create_stranger("Author")
    author.publish_post(author.create_feed("Garden"), "first", wait_saved=True)
    for relay in network.relays[:2]:
        relay.kill()
        relay.start()
        require_success(directory, "status", "--wait", "30s")
    feed = author.call("POST", "/feeds", {"name": "News", "format": 1 if "--control" in sys.argv else 2})["id"]
    author.publish_post(feed, "second", wait_saved=True)
    # The status does not count what arrived in the last half second.
    time.sleep(2)
    result = run_network_command(directory, "status", "--wait", "12s")
    print(result.stderr.strip())
    require(
        result.returncode == 0 or json.loads(result.stdout)["is_awaiting_upgrade"],
        "the check neither passes nor permits the upgrade of the last relay",
    )
finally:
    network.__exit__()
