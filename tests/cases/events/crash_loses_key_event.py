"""After a crash during a gap, a resumed event stream never announces the key.

Steps: an offline admin removes a member, which starts a new epoch, and publishes a post. Meanwhile the owner grants
a newcomer. The post reaches the newcomer in an export file while the other members' devices are off, and its event
has `awaiting_key`. The newcomer's daemon is killed and started, and the client resumes its stream. The owner then
connects, and closes the gap.
Expected: a `key` event, or a `post_update` with the text (docs/guide/api.md, Events; docs/specification/encryption.md,
Gaps). With the bug: the timeline has the text, and the stream sends nothing. `--control` leaves out the crash.
"""

import sys
import time

from event_streams import start_event_reader
from harness import Network, require, run_command, wait_until

with Network(3) as network:
    owner, writer, removed, newcomer = (network.create_person(name) for name in ("owner", "writer", "old", "new"))
    feed = owner.create_feed("garden")
    owner.add_members(feed, [removed])
    owner.add_members(feed, [writer], "admin")
    writer.set_online(False)
    writer.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
    post = writer.publish_post(feed, "under a new epoch")
    archive = network.directory / "feed.export"
    run_command("tangle", "export", "--data-dir", writer.data_directory, archive)
    owner.add_members(feed, [newcomer])
    for device in (owner, writer, removed):
        device.kill()
    events = start_event_reader(newcomer)
    run_command("tangle", "import", "--data-dir", newcomer.data_directory, archive)
    time.sleep(8)
    # A commit wakes the stream, whether or not the end of the 7 s does.
    newcomer.create_feed("notes")
    wait_until(lambda: any(item["id"] == post for _, item, _ in events), "the post's event")
    require(events[-1][1]["state"] == "awaiting_key", "setup: the post is not in a gap")
    time.sleep(3)
    if "--control" not in sys.argv:
        newcomer.kill()
        newcomer.start()
    events = start_event_reader(newcomer, events[-1][2])
    owner.start()
    wait_until(lambda: newcomer.get_feed(feed)["digest"] == owner.get_feed(feed)["digest"], "equal digests")
    time.sleep(10)
    require(newcomer.call("GET", f"/posts/{post}")["state"] == "original", "setup: the gap has not closed")
    is_announced = any(name == "key" or item["id"] == post for name, item, _ in events)
    require(is_announced, "the timeline has the text, but the post's last event is awaiting_key")
