"""`GET /v1/notifications?after=` omits a mention whose text arrives after its header.

Steps: Ana mentions Bo. His device gets the post without its text, in a direct sync with a member who has evicted that.
A client lists the notifications, and keeps the cursor, as the web page does. The device connects, and gets the text.
With --control the direct sync is left out, so the header and the text arrive together.
Expected: the list after the cursor has the mention, since it skips only "feeds in which nothing has arrived since".
Actual: it is empty until another post arrives in that feed, so an open page shows no notification.
"""

import sys
import time

from devices import get_post, wait_until_saved
from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    ana, bo, carrier = (network.create_person(name) for name in ("Ana", "Bo", "Cy"))
    feed = ana.create_feed("Garden")
    ana.add_members(feed, [bo, carrier])
    wait_until_saved(ana, bo, carrier)
    bo.set_online(False)
    mention = ana.publish_post(feed, "@Bo " + "please water the tomatoes. " * 10)
    ana.publish_backlog(feed, 110)
    wait_for_convergence(feed, [ana, carrier])
    wait_until_saved(ana)
    carrier.call("PATCH", "/storage", {"budget_bytes": 1})
    time.sleep(2)
    wait_until(lambda: not carrier.call("GET", "/storage")["is_evicting"], "the eviction ends")
    carrier.set_online(False)
    if "--control" not in sys.argv:
        bo.sync_with(carrier)
        require(get_post(bo, mention)["state"] == "missing", "setup: the carrier has not evicted the text")

    cursor = bo.call("GET", "/notifications")["cursor"]
    bo.set_online(True)
    wait_until(lambda: get_post(bo, mention).get("state") == "original", "the text arrives")
    time.sleep(1)
    counts = [len(bo.call("GET", f"/notifications?after={after}")["notifications"]) for after in (cursor, 0)]
    require(
        counts == [1, 1], f"the list after the cursor has {counts[0]} notifications, and the whole list has {counts[1]}"
    )
