"""A client that was disconnected during two gaps gets no `post` event for posts of the first.

Steps: 200 posts arrive in a gap. Client A reads past them, since their events are deferred, and disconnects. Client
B stays connected. The key arrives. A second gap defers 200 more posts. Client A resumes from its last event ID.
Expected: client A has one `post` event for each post.
With the bug: 144 posts have only a `post_update`. --control has 20 posts in each gap.
"""

import sys
import time

from event_streams import start_event_reader
from harness import Network, require, run_command, wait_until

POST_COUNT = 20 if "--control" in sys.argv else 200

with Network(3) as network:
    owner, writer, first, second, newcomer = (network.create_person(f"person-{index}") for index in range(5))
    feed = owner.create_feed("garden")
    owner.add_members(feed, [first, second])
    owner.add_members(feed, [writer], "admin")
    other_writer = network.create_person("other")
    owner.add_members(feed, [other_writer], "admin")
    archives = []
    for author, removed in ((writer, first), (other_writer, second)):
        author.set_online(False)
        author.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
        author.publish_backlog(feed, POST_COUNT)
        archives.append(network.directory / f"{len(archives)}.export")
        run_command("tangle", "export", "--data-dir", author.data_directory, archives[-1])
    owner.add_members(feed, [newcomer])
    for device in (owner, first, second):
        device.kill()
    live_events = start_event_reader(newcomer)
    run_command("tangle", "import", "--data-dir", newcomer.data_directory, archives[0])
    note = newcomer.publish_post(newcomer.create_feed("notes"), "a note")
    wait_until(lambda: any(item["id"] == note for _, item, _ in live_events), "setup: the note's event")
    events = list(live_events)
    for author, archive in zip((writer, other_writer), archives):
        run_command("tangle", "import", "--data-dir", newcomer.data_directory, archive)
        time.sleep(1)
        author.set_online(True)
        wait_until(lambda: all(post["text"] for post in newcomer.read_timeline(feed)), "setup: the gap closes", 20)
        author.kill()
        time.sleep(1)
    resumed_events = start_event_reader(newcomer, events[-1][2])
    later_post = newcomer.publish_post(feed, "later text")
    wait_until(lambda: any(item["id"] == later_post for _, item, _ in resumed_events), "the event of a later post")
    announced_ids = {item["id"] for name, item, _ in events + resumed_events if name == "post"}
    lost_ids = set(newcomer.read_post_ids(feed)) - announced_ids
    require(not lost_ids, f"{len(lost_ids)} of {2 * POST_COUNT} shown posts have no `post` event")
