"""A gap that closes through the identity log sends no event, so a client shows `awaiting_key` for good.

Steps: a person's offline laptop revokes an app, which starts a new identity epoch, and publishes a post. Meanwhile
the phone pairs a tablet, and is turned off. The tablet imports the laptop's export, and after 7 s its event stream
sends the post as `awaiting_key`. The laptop then connects, and gives the tablet the identity epoch.
Expected: a `key` event, or a `post_update` with the text (docs/guide/api.md, Events; docs/specification/encryption.md,
Gaps). With the bug: the timeline has the text, and the stream has sent nothing since `awaiting_key`. `--control` lets
another member answer the tablet's request in the feed, while the laptop stays offline.
"""

import sys
import time

from event_streams import start_event_reader
from harness import Network, require, run_command, wait_until

with Network(3) as network:
    phone, member = network.create_person("author"), network.create_person("member")
    laptop = network.link_device(phone)
    feed = phone.create_feed("garden")
    phone.add_members(feed, [member])
    wait_until(lambda: laptop.get_feed(feed)["digest"] == phone.get_feed(feed)["digest"], "the laptop has the feed")
    laptop.set_online(False)
    member.set_online(False)
    app = laptop.call("POST", "/apps", {"name": "bot", "feeds": [feed]})
    laptop.call("DELETE", f"/apps/{app['key']}")
    post = laptop.publish_post(feed, "from the laptop")
    archive = network.directory / "feed.export"
    run_command("tangle", "export", "--data-dir", laptop.data_directory, archive)
    tablet = network.link_device(phone)
    wait_until(lambda: tablet.get_feed(feed)["role"] and tablet.get_status()["is_current"], "the tablet is current")
    phone.kill()
    events = start_event_reader(tablet)
    run_command("tangle", "import", "--data-dir", tablet.data_directory, archive)
    time.sleep(8)
    # A commit wakes the stream, whether or not the end of the 7 s does.
    tablet.create_feed("notes")
    wait_until(lambda: any(item["id"] == post for _, item, _ in events), "the post's event", 15)
    states = [item["state"] for _, item, _ in events if item["id"] == post]
    require(states == ["awaiting_key"], f"setup: the post's events have the states {states}")
    event_count = len(events)
    (member if "--control" in sys.argv else laptop).set_online(True)
    wait_until(lambda: tablet.call("GET", f"/posts/{post}")["state"] == "original", "the gap closes", 15)
    time.sleep(5)
    tablet.create_feed("more notes")
    time.sleep(5)
    is_announced = any(name == "key" or item["id"] == post for name, item, _ in events[event_count:])
    require(is_announced, "the timeline has had the text for 10 s, but the post's last event is awaiting_key")
