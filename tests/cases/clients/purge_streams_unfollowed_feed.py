"""After a purge, the event stream goes on delivering the new posts of a feed that the admin has unfollowed.

Steps: the owner removes a spammer with `remove_posts`, unfollows the feed, and restarts. It opens an event stream. Another
member publishes a post.
Expected: no event, as in 5e1c89f8 and without the purge: the feed is not followed.
Actual: the stream has a `post` event with the text. The purge keeps the feed in sync for 30 days.
--control removes the spammer without a purge.
"""

import sys
import time

from devices import wait_until_saved
from event_streams import start_event_reader
from harness import Network, require
from purges import create_spammed_feed, remove_member

with Network(3) as network:
    feed, owner, admin, spammer = create_spammed_feed(network, 1)
    remove_member(owner, feed, spammer, remove_posts="--control" not in sys.argv)
    owner.call("DELETE", f"/feeds/{feed}/subscription")
    wait_until_saved(owner)
    time.sleep(2)
    owner.kill()
    owner.start()
    wait_until_saved(owner)
    time.sleep(2)
    events = start_event_reader(owner, "now")
    admin.publish_post(feed, "tomatoes", wait_saved=True)
    time.sleep(3)
    texts = [data["text"] for name, data, _ in events if name == "post"]
    require(not texts, f"the stream has events of an unfollowed feed: {texts}")
