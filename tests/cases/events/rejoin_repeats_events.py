"""A resumed event stream repeats every post of a feed after the person leaves it and joins again.

Steps: Wu's daemon streams three posts of Garden. Wu leaves Garden, the device deletes its copy, and Wu joins with a
new invite. The stream is resumed from its last event ID.
Expected: no `post` event for the three posts, which the stream has delivered already.
With the bug: a second `post` event for each, under new event IDs.
--control unfollows instead of leaving.
"""

import collections
import contextlib
import http.client
import json
import os
import sys
import time
import urllib.parse
from pathlib import Path

from harness import ApiError, Device, Network, require, run_command, wait_for_convergence, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def run_json(data_directory: Path, *arguments: object, stdin: str = "") -> dict:
    return json.loads(
        run_command("tangle", *arguments, "--data-dir", data_directory, "--json", stdin=stdin, timeout=120)
    )


def read_events(device: Device, query: str, idle_timeout: float = 2) -> list[dict]:
    """Returns the events of /v1/events?query that arrive before idle_timeout seconds pass without data."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=idle_timeout)
    connection.request("GET", f"/v1/events?{query}", headers={"Authorization": f"Bearer {device.api['token']}"})
    response, events, fields = connection.getresponse(), [], {}
    require(response.status == 200, f"/v1/events?{query} returned {response.status}")
    with contextlib.suppress(TimeoutError):
        for line in response:
            name, _, value = line.decode().partition(":")
            if line != b"\n":
                fields[name] = value.strip()
                continue
            if "event" in fields:
                events.append({**fields, "data": json.loads(fields["data"])})
            fields = {}
    connection.close()
    return events


def is_post_stored(device: Device, post_id: str) -> bool:
    try:
        device.call("GET", f"/posts/{post_id}")
    except ApiError as error:
        if error.status != 404:
            raise
        return False
    return True


def main() -> None:
    with Network(3) as network:
        owner, member = network.create_person("Zhao"), network.create_person("Wu")
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [member])
        post_ids = [owner.publish_post(feed, f"post {index}", wait_saved=True) for index in range(3)]
        wait_for_convergence(feed, [owner, member])
        events = read_events(member, f"feed={feed}")
        if IS_CONTROL:
            member.call("DELETE", f"/feeds/{feed}/subscription")
        else:
            member.call("POST", f"/feeds/{feed}/leave")
            wait_until(lambda: not is_post_stored(member, post_ids[0]), "the left feed is deleted")
        time.sleep(2)
        run_json(member.data_directory, "feed", "join", owner.call("POST", f"/feeds/{feed}/invites", {})["ticket"])
        wait_for_convergence(feed, [owner, member])
        events += read_events(member, f"feed={feed}&after={events[-1]['id']}")
        counts = collections.Counter(event["data"]["id"] for event in events if event["event"] == "post")
        event_counts = [counts[post_id] for post_id in post_ids]
        require(event_counts == [1, 1, 1], f"expected one `post` event for each post, got {event_counts}")


if __name__ == "__main__":
    main()
