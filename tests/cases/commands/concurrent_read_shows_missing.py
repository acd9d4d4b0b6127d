"""Of two overlapping reads of evicted texts on an online device, the second returns `missing` without waiting.

Steps: 3 relays. A member with a budget of 1 MB has evicted most of 6,000 texts. Four clients page through the feed
at once.
Expected (evicted texts return on a read, and are `missing` only offline): each client gets all texts.
With the bug: whole pages with `state: "missing"` and empty texts, on a current device that had shown those texts.
--control: the four clients read one after another.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Network, wait_for_convergence, wait_until

with Network(3) as network:
    owner, member = network.create_person("Owner"), network.create_person("Member")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [member])
    owner.publish_backlog(feed, 6000)
    wait_for_convergence(feed, [owner, member])
    member.call("PATCH", "/storage", {"budget_bytes": 1_000_000})
    time.sleep(2)
    wait_until(lambda: not member.call("GET", "/storage")["is_evicting"], "the eviction ends", 30)

    with ThreadPoolExecutor(1 if "--control" in sys.argv else 4) as executor:
        timelines = list(executor.map(member.read_timeline, [feed] * 4))
    missing_counts = [sum(not post["text"] for post in timeline) for timeline in timelines]
    print(f"posts without a text, by client: {missing_counts}; expected none")
    sys.exit(any(missing_counts))
