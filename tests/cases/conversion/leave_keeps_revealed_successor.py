"""`feed leave` leaves only the predecessor if its own catch-up reveals the feed's conversion.

Steps: a writer's device is offline while the owner converts the feed and publishes. It reconnects to relays that hang for 0.5 s,
and the writer leaves the feed at once.
Expected: the feed is unfollowed and deleted ("Following, unfollowing and leaving apply to both tangles").
Actual: the request succeeds, but the device goes on listing the feed and keeps its later posts.
--control leaves the conversion out.
"""

import sys
import threading
import time

from conversions import convert_feed, create_format_1_feed
from devices import list_member_names
from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    owner, writer = network.create_person("Wu"), network.create_person("Li")
    feed = create_format_1_feed(owner, [writer])
    wait_for_convergence(feed, [owner, writer])
    writer.set_online(False)
    if "--control" not in sys.argv:
        convert_feed(owner, feed, [])
    owner.publish_post(feed, "tomatoes", wait_saved=True)

    for relay in network.relays:
        relay.pause()
        threading.Timer(0.5, relay.resume).start()
    writer.set_online(True)
    writer.call("POST", f"/feeds/{feed}/leave")
    wait_until(lambda: "Li" not in list_member_names(owner, feed), "setup: the owner has the departure", 20)
    time.sleep(10)
    feeds = [row for row in writer.call("GET", "/feeds")["feeds"] if row["role"] != "owner"]
    rows = [(row["name"], row["role"], [post["text"] for post in writer.read_timeline(row["id"])]) for row in feeds]
    require(not rows, f"the leaver still lists {rows}")
