"""A replay by one client makes the stream of another client repeat the `post` event of a post that was hidden.

Steps: a post in a gap arrives together with its hiding, and a client gets its `post` event. It is shown again,
and now awaits its key. A second client replays the events from 0. The key then arrives.
Expected: the first client has one `post` event for the post.
With the bug: it has two. --control leaves out the second client.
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
    owner.add_members(feed, [newcomer])
    owner.kill()
    removed.kill()

    def transfer_posts(name):
        run_command("tangle", "export", "--data-dir", writer.data_directory, network.directory / name)
        run_command("tangle", "import", "--data-dir", newcomer.data_directory, network.directory / name)

    events = start_event_reader(newcomer)
    writer.call("PUT", f"/posts/{post}/visibility", {"is_hidden": True})
    transfer_posts("first.export")
    wait_until(lambda: any(item["id"] == post for _, item, _ in events), "setup: the post's event")
    writer.call("PUT", f"/posts/{post}/visibility", {"is_hidden": False})
    transfer_posts("second.export")
    require(newcomer.call("GET", f"/posts/{post}")["state"] == "awaiting_key", "setup: the post is not in a gap")
    if "--control" not in sys.argv:
        start_event_reader(newcomer)
    time.sleep(2)
    writer.set_online(True)
    wait_until(lambda: newcomer.call("GET", f"/posts/{post}")["text"], "setup: the gap closes", 20)
    time.sleep(2)
    later_post = newcomer.publish_post(feed, "later text")
    wait_until(lambda: any(item["id"] == later_post for _, item, _ in events), "the event of a later post")
    history = [(name, item["state"]) for name, item, _ in events if item["id"] == post]
    require([name for name, _ in history].count("post") == 1, f"expected one `post` event, got {history}")
