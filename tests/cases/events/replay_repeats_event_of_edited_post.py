"""A replay by one client makes the stream of another client repeat a `post` event.

Steps: a client follows events, and gets a post. An edit of it arrives before its key. A second client replays the
events from 0. The key then arrives.
Expected: the first client has one `post` event for the post, and the edit as a `post_update`.
With the bug: it has two `post` events.
--control leaves out the second client.
"""

import http.client
import json
import os
import sys
import threading
import time
import urllib.parse

from harness import Device, Network, require, run_command, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def follow_events(device: Device) -> list[tuple[str, dict]]:
    """Returns a list to which a thread appends the name and the post of each event from the start of the history."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc)
    connection.request("GET", "/v1/events?after=0", headers={"Authorization": f"Bearer {device.api['token']}"})
    response, events = connection.getresponse(), []

    def read_events() -> None:
        name = ""
        try:
            for line in response:
                field, _, value = line.decode().partition(":")
                if field == "event":
                    name = value.strip()
                elif field == "data":
                    events.append((name, json.loads(value)))
        except (OSError, http.client.HTTPException):
            pass

    threading.Thread(target=read_events, daemon=True).start()
    return events


def main() -> None:
    with Network(3) as network:
        owner, writer, leaver, reader = (network.create_person(name) for name in ("Wu", "Zhao", "Li", "Chen"))
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [writer, leaver])
        post = writer.publish_post(feed, "original text", wait_saved=True)
        wait_for_convergence(feed, [owner, writer])
        owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [leaver.identity]})
        wait_for_convergence(feed, [owner, writer])
        writer.set_online(False)
        owner.add_members(feed, [reader])
        events = follow_events(reader)
        wait_until(lambda: any(data["text"] == "original text" for _, data in events), "the event of the post")
        owner.kill()
        writer.call("PATCH", f"/posts/{post}", {"text": "edited text"})
        export_file = network.directory / "garden.tangle"
        run_command("tangle", "export", export_file, "--feed", feed, "--data-dir", writer.data_directory)
        run_command("tangle", "import", export_file, "--data-dir", reader.data_directory)
        if not IS_CONTROL:
            follow_events(reader)
        time.sleep(2)
        writer.set_online(True)
        wait_until(lambda: reader.read_timeline(feed)[0]["text"] == "edited text", "the reader shows the edit", 20)
        # A deferred event is released after 7 s, and sent with the next commit.
        time.sleep(8)
        reader.publish_post(feed, "later text")
        wait_until(lambda: any(data["text"] == "later text" for _, data in events), "the event of a later post")
        event_count = sum(name == "post" and data["id"] == post for name, data in events)
        require(event_count == 1, f"the stream has {event_count} `post` events for one post")


if __name__ == "__main__":
    main()
