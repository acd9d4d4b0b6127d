# Requires: TANGLE_PREVIOUS_BINARY
"""The people of a network of the previous release count as vouched for, during and after a rolling upgrade.

Steps: 5 relays and 4 people of the previous release. The relays are upgraded one at a time, with a share of 1 byte for
strangers. After each, everybody posts in a new feed. One relay then gets an empty disk.
Expected: every post is saved, no relay refuses one of the four, and a stranger who comes 6 s later is refused.
"""

import time

from harness import Network, require, wait_until
from restores import use_previous_release

from admission import (
    read_metrics,
    restart_with_metrics,
    run_operator_command,
    set_limits,
    wait_for_refusal,
    wait_until_saved,
)

network = Network(5)
with use_previous_release():
    network.__enter__()
try:
    with use_previous_release():
        people = [network.create_stranger(f"Resident {index}") for index in range(4)]
    for person in people:
        wait_until_saved(person, "a resident")
    set_limits(network, all_strangers_storage_bytes=1)
    urls = []
    for relay in network.relays:
        run_operator_command(network, "status", "--wait", "60s")
        urls.append(restart_with_metrics(relay))
        for person in people:
            person.publish_post(person.create_feed(f"Feed {len(urls)}"), "text", wait_saved=True)
    refusal_counts = [read_metrics(url)["stranger_refusals_total"] for url in urls]
    require(not any(refusal_counts), f"the relays have refused residents {refusal_counts} times")
    network.relays[0].wipe()
    network.relays[0].start()
    wait_until(lambda: all(read_metrics(url)["sponsored_identities"] == 4 for url in urls), "all relays know the four")
    time.sleep(6)
    wait_for_refusal(network.create_stranger("Stranger"), "nobody has vouched")
finally:
    network.__exit__()
