"""In a public feed of post format 2, the first download marks no post as read that was published after the follow.

Steps: a feed has 300 posts. A reader follows it while offline, the owner posts three more, and the reader connects.
Expected: exactly those three are unread, although the download brings the newest posts first.
"""

import time

from devices import wait_until_saved
from harness import Network, require, wait_for_convergence

with Network(3) as network:
    owner, reader = network.create_person("Owner"), network.create_person("Reader")
    feed = owner.call("POST", "/feeds", {"name": "Garden", "is_public": True, "format": 2})["id"]
    owner.publish_backlog(feed, 300)
    wait_until_saved(owner, reader)
    reader.set_online(False)
    time.sleep(0.5)
    reader.follow_feed(feed)
    time.sleep(0.5)
    expected = [owner.publish_post(feed, f"new post {index}", wait_saved=True) for index in range(3)]
    reader.set_online(True)
    wait_for_convergence(feed, [owner, reader], 30)
    wait_until_saved(reader)
    time.sleep(1)
    actual = reader.call("GET", f"/feeds/{feed}/read-marker")["ids"]
    require(sorted(actual) == sorted(expected), f"{len(actual)} posts are unread, not the 3 since the follow")
