# Variants: --late-cursor
"""A resumed event stream loses `post_update` events, or refuses its own event ID, after many texts arrive late.

Steps: Garden has 36,000 posts, short and long in turn. Wu's storage budget evicts the long texts, and a client gets
their `post` events as `missing`. While that client is disconnected, another one pages through Garden, which fetches the
texts. The first client resumes from its last event ID.
Expected: a `post_update` with the text of each post that was `missing`.
With the bug: only the last 16,384 updates come, and no error tells the client that it has missed some.
--late-cursor disconnects after one `post_update`. With the bug, resuming from that event's ID gets a 409.
--control has 4,000 posts.
"""

import contextlib
import http.client
import json
import os
import sys
import time
import urllib.parse

from harness import Device, Network, require, wait_for_convergence

POST_COUNT = 4_000 if "--control" in sys.argv else 36_000


def read_events(device: Device, cursor: str, idle_timeout: float = 3) -> list[dict]:
    """Returns the events after cursor that arrive before idle_timeout seconds pass without data."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=idle_timeout)
    connection.request("GET", f"/v1/events?after={cursor}", headers={"Authorization": f"Bearer {device.api['token']}"})
    response, events, fields = connection.getresponse(), [], {}
    require(response.status != 409, f"the daemon refused an event ID that it had issued: {cursor}")
    require(response.status == 200, f"/v1/events?after={cursor} returned {response.status}")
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


def count_missing_posts(events: list[dict]) -> int:
    states = {event["data"]["id"]: event["data"]["state"] for event in events}
    return sum(state == "missing" for state in states.values())


def main() -> None:
    with Network(3) as network:
        owner, member = network.create_person("Zhao"), network.create_person("Wu")
        feed = owner.create_feed("Garden")
        owner.add_members(feed, [member])
        for _ in range(POST_COUNT // 1000):
            posts = [{"text": os.urandom(100 if index % 2 else 4).hex()} for index in range(1000)]
            owner.call("POST", f"/feeds/{feed}/posts/batch?wait=saved", {"posts": posts})
        wait_for_convergence(feed, [owner, member], 30)
        member.call("GET", "/status?wait=current")
        member.call("PATCH", "/storage", {"budget_bytes": 1000})
        deadline, events = time.monotonic() + 90, []
        while count_missing_posts(events) < POST_COUNT // 2 - 100:
            require(time.monotonic() < deadline, "the budget did not evict the long texts")
            time.sleep(3)
            events = read_events(member, "0")
        member.call("PATCH", "/storage", {"budget_bytes": 10**10})
        if "--late-cursor" in sys.argv:
            member.call("GET", f"/feeds/{feed}/posts?limit=2")
            events += read_events(member, events[-1]["id"])
            require(events[-1]["event"] == "post_update", "a fetched text had no event")
        require(all(post["text"] for post in member.read_timeline(feed)), "a read did not fetch all texts")
        events += read_events(member, events[-1]["id"])
        missing_count = count_missing_posts(events)
        require(missing_count == 0, f"{missing_count} posts stay `missing` in the resumed stream, but have their texts")


if __name__ == "__main__":
    main()
