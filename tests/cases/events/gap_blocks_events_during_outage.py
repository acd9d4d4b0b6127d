"""Without a relay, one post in a gap blocks the events of every feed if a download is pending.

Steps: the relays stop. A newcomer tries to download a file, which stays requested. A post under an epoch that raced
with the newcomer's grant then arrives in an export file. The newcomer publishes in another feed each second.
Expected: posts in a gap "hold up nothing else" (docs/specification/encryption.md, Gaps), so the other feed's events
arrive. With the bug: no event of any feed for 15 s. `--control` leaves out the download.
"""

import contextlib
import sys
import time

from event_streams import start_event_reader
from harness import ApiError, Network, require, run_command, wait_until

with Network(3) as network:
    owner, writer, removed, newcomer = (network.create_person(name) for name in ("owner", "writer", "old", "new"))
    feed, other_feed = owner.create_feed("garden"), newcomer.create_feed("notes")
    owner.add_members(feed, [removed])
    owner.add_members(feed, [writer], "admin")
    writer.set_online(False)
    writer.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
    post = writer.publish_post(feed, "under a new epoch")
    archive, photo = network.directory / "feed.export", network.directory / "photo.bin"
    run_command("tangle", "export", "--data-dir", writer.data_directory, archive)
    photo.write_bytes(bytes(500_000))
    run_command("tangle", "post", "--data-dir", owner.data_directory, feed, "--attach", photo, "--wait", "a photo")
    owner.add_members(feed, [newcomer])
    time.sleep(1)
    for relay in network.relays:
        relay.kill()
    wait_until(lambda: not newcomer.get_status()["is_connected"], "the newcomer notices the outage")
    if "--control" not in sys.argv:
        with contextlib.suppress(ApiError):
            newcomer.call("GET", f"/posts/{newcomer.read_post_ids(feed)[0]}/attachments/0")
    events = start_event_reader(newcomer, "now")
    run_command("tangle", "import", "--data-dir", newcomer.data_directory, archive)
    require(newcomer.call("GET", f"/posts/{post}")["state"] == "awaiting_key", "setup: the post is not in a gap")
    for index in range(15):
        newcomer.publish_post(other_feed, f"note {index}")
        time.sleep(1)
    event_count = sum(item["feed"] == other_feed for _, item, _ in events)
    require(event_count == 15, f"the stream sent {event_count} of another feed's 15 posts")
