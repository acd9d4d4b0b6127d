"""After a gap of more than 256 posts, a second event stream lacks `post` events, and the first one repeats some.

Steps: an offline writer removes a member, which starts a new epoch, and publishes 300 posts. Meanwhile the owner
grants a newcomer. The writer's posts reach the newcomer in an export file while the other members' devices are off,
so they are `awaiting_key`. The newcomer has one event stream open. 9 s later it opens a second one from the start.
Expected: each stream has exactly one `post` event for each post (docs/guide/api.md, Events).
With the bug: the second stream has no `post` event for 44 posts, and the first one gets 44 `post` events again.
`--control` publishes 200 posts.
"""

import sys
import time
from collections import Counter

from event_streams import start_event_reader
from harness import Network, require, run_command, wait_until

post_count = 200 if "--control" in sys.argv else 300
with Network(3) as network:
    owner, writer, removed, newcomer = (network.create_person(name) for name in ("owner", "writer", "old", "new"))
    feed = owner.create_feed("garden")
    owner.add_members(feed, [removed])
    owner.add_members(feed, [writer], "admin")
    writer.set_online(False)
    writer.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
    writer.publish_backlog(feed, post_count)
    archive = network.directory / "feed.export"
    run_command("tangle", "export", "--data-dir", writer.data_directory, archive)
    owner.add_members(feed, [newcomer])
    for device in (owner, writer, removed):
        device.kill()
    first_events = start_event_reader(newcomer)
    run_command("tangle", "import", "--data-dir", newcomer.data_directory, archive)
    ids = set(newcomer.read_post_ids(feed))
    require(len(ids) == post_count, f"setup: the newcomer has {len(ids)} of {post_count} posts")
    time.sleep(8)
    # A commit wakes the stream, whether or not the end of the 7 s does.
    newcomer.create_feed("notes")
    wait_until(
        lambda: sum(name == "post" for name, _, _ in first_events) == post_count, "the first stream has all posts"
    )
    second_events = start_event_reader(newcomer)
    time.sleep(2)
    owner.start()
    wait_until(lambda: all(post["text"] for post in newcomer.read_timeline(feed)), "the gap closes", 15)
    time.sleep(2)
    problems = []
    for label, events in (("first", first_events), ("second", second_events)):
        counts = Counter(post["id"] for name, post, _ in events if name == "post")
        missing_count, repeated_count = len(ids - set(counts)), sum(count > 1 for count in counts.values())
        if missing_count or repeated_count:
            problems.append(f"the {label} stream lacks {missing_count} post events and repeats {repeated_count}")
    require(not problems, "; ".join(problems))
