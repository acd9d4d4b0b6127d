"""The event of a post in a gap is not sent after 7 s, but only at the device's next unrelated commit.

Steps: an offline admin removes a member, which starts a new epoch, and publishes a post. Meanwhile the owner grants
a newcomer. The post reaches the newcomer in an export file while the other members' devices are off, so it is
`awaiting_key`. The newcomer has an event stream open.
Expected: "After 7 s they are sent without the text" (docs/specification/encryption.md, Gaps).
With the bug: no event in 25 s, while the timeline shows the post. `--control` creates an unrelated feed after 9 s,
which wakes the stream.
"""

import sys
import time

from event_streams import start_event_reader
from harness import Network, require, run_command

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
    require(newcomer.call("GET", f"/posts/{post}")["state"] == "awaiting_key", "setup: the post is not in a gap")
    time.sleep(9)
    if "--control" in sys.argv:
        newcomer.create_feed("notes")
    time.sleep(16)
    require(
        any(item["id"] == post for _, item, _ in events), "the timeline has had the post for 25 s, and no event has"
    )
