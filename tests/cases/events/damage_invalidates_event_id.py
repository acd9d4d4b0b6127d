"""Damage to the record of a client's last event makes the daemon refuse that event's ID for ever.

Steps: a reader's client gets the event of a post. The daemon is killed, and that post's record is zeroed in its log.
The daemon starts, and fetches the post again. Another post arrives, and the client resumes from its last event ID.
Expected: the stream opens, and has the event of the later post. It does not repeat the `post` event of the damaged one.
With the bug: every attempt gets a 409, so the client gets no further event. With a later bug, the event repeats.
--control leaves the log intact.
"""

import http.client
import json
import os
import sys
import urllib.parse
from pathlib import Path

from harness import Device, Network, require, wait_for_convergence

ZEROED_BYTES = 512


def read_event_id(device: Device, cursor: str, post_id: str, delivered_id: str | None = None) -> str:
    """Reads the events after cursor, and returns the ID of the one for post_id. Fails at a `post` event for delivered_id."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=30)
    connection.request("GET", f"/v1/events?after={cursor}", headers={"Authorization": f"Bearer {device.api['token']}"})
    response, fields = connection.getresponse(), {}
    require(response.status != 409, f"the daemon refused an event ID that it had issued: {cursor}")
    for line in response:
        name, _, value = line.decode().partition(":")
        fields[name] = value.strip()
        if line == b"\n" and "data" in fields:
            event_post_id = json.loads(fields["data"])["id"]
            require((fields["event"], event_post_id) != ("post", delivered_id), f"the event of {delivered_id} repeats")
            if event_post_id == post_id:
                return fields["id"]
    sys.exit(f"the stream ended without an event for {post_id}")


def zero_record(data_directory: Path, marker: bytes) -> None:
    """Zeroes the ZEROED_BYTES of the log that end with marker."""
    paths = [path for path in (data_directory / "store").glob("*.log") if marker in path.read_bytes()]
    require(len(paths) == 1, f"{len(paths)} log segments have the marker, not 1")
    end_offset = paths[0].read_bytes().find(marker) + len(marker)
    with paths[0].open("r+b") as file:
        file.seek(max(0, end_offset - ZEROED_BYTES))
        file.write(bytes(min(end_offset, ZEROED_BYTES)))


def main() -> None:
    with Network(3) as network:
        author, reader = network.create_person("Author"), network.create_person("Reader")
        feed = author.create_feed("Garden", is_public=True)
        author.add_members(feed, [reader])
        author.publish_backlog(feed, 200)
        wait_for_convergence(feed, [author, reader])
        for index in range(5):
            author.publish_post(feed, f"post {index}", wait_saved=True)
        text = os.urandom(16).hex()
        damaged_id = author.publish_post(feed, text, wait_saved=True)
        cursor = read_event_id(reader, "0", damaged_id)
        reader.kill()
        if "--control" not in sys.argv:
            zero_record(reader.data_directory, text.encode())

        reader.start()
        later_id = author.publish_post(feed, "later", wait_saved=True)
        wait_for_convergence(feed, [author, reader])
        read_event_id(reader, cursor, later_id, damaged_id)


if __name__ == "__main__":
    main()
