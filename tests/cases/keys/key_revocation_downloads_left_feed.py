"""Revoking any key downloads a feed that the person has left, and repeats all of its events.

Steps: a member leaves a feed of 300 long posts, and its device deletes the feed. The member then revokes an app that
has nothing to do with that feed.
Expected: the feed stays deleted (docs/specification/devices.md, The feed list), and no post gets a second event.
With the bug: the device downloads its 3 MB again, and the event stream sends all 300 posts again.
`--control` adds the app and does not revoke it.
"""

import os
import sys
import time

from event_streams import start_event_reader
from harness import Network, require, wait_for_convergence, wait_until

with Network(3) as network:
    owner, member = network.create_person("owner"), network.create_person("member")
    feed = owner.create_feed("garden")
    owner.add_members(feed, [member])
    events = start_event_reader(member)
    owner.call("POST", f"/feeds/{feed}/posts/batch", {"posts": [{"text": os.urandom(5000).hex()} for _ in range(300)]})
    wait_for_convergence(feed, [owner, member])
    wait_until(lambda: len(events) >= 300, "the stream has all posts")
    member.call("POST", f"/feeds/{feed}/leave")
    wait_until(lambda: member.call("GET", "/storage")["disk_bytes"] < 500_000, "the feed is deleted", 20)
    app = member.call("POST", "/apps", {"name": "bot", "feeds": [member.get_status()["personal_feed"]]})
    start_bytes = member.get_status()["bytes_received"]
    if "--control" not in sys.argv:
        member.call("DELETE", f"/apps/{app['key']}")
    time.sleep(10)
    received_bytes = member.get_status()["bytes_received"] - start_bytes
    repeated_count = sum(name == "post" for name, _, _ in events) - 300
    require(
        received_bytes < 500_000 and repeated_count == 0,
        f"the device downloaded {received_bytes} bytes after leaving, and repeated {repeated_count} post events",
    )
