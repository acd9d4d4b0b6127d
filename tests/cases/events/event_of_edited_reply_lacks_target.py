# Requires: root
"""During a feed's first download, the events of an edited reply have no `reply_to`, and no later event corrects that.

Steps: the public feed Garden has a question, an edited reply to it, and 2,000 later posts. Wu's daemon is behind a link
of 40 ms and 50 Mbit/s. A client opens its event stream, and Wu follows Garden.
Expected: the reply's last event has the same `reply_to` as a read of the post.
With the bug: all of its events have `state: "edited"` and `reply_to: null`.
--control does not edit the reply.
"""

import contextlib
import http.client
import json
import sys
import urllib.parse

from harness import Device, Network, require
from link import RELAY_HOST, Link


def open_event_stream(device: Device, idle_timeout: float = 5) -> http.client.HTTPResponse:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=idle_timeout)
    connection.request("GET", "/v1/events?after=now", headers={"Authorization": f"Bearer {device.api['token']}"})
    return connection.getresponse()


def read_event_posts(stream: http.client.HTTPResponse) -> list[dict]:
    """Returns the data of the events that arrive before the stream's idle timeout."""
    posts = []
    with contextlib.suppress(TimeoutError):
        for line in stream:
            if line.startswith(b"data:"):
                posts.append(json.loads(line.removeprefix(b"data:")))
    return posts


def main() -> None:
    link = Link()
    with Network(3, RELAY_HOST) as network:
        owner = network.create_person("Zhao")
        feed = owner.create_feed("Garden", is_public=True)
        question = owner.publish_post(feed, "Who has seeds?")
        text = "I have tomato, pepper and basil seeds, and can bring them to the garden on Saturday."
        reply = owner.call("POST", f"/feeds/{feed}/posts", {"text": text, "reply_to": question})["id"]
        if "--control" not in sys.argv:
            owner.call("PATCH", f"/posts/{reply}", {"text": text.replace("Saturday", "Sunday")})
        owner.publish_backlog(feed, 2000)
        owner.publish_post(feed, "last", wait_saved=True)
        with link.enter_device_namespace():
            reader = network.create_person("Wu")
            link.set_profile("good")
            stream = open_event_stream(reader)
            reader.follow_feed(feed)
            posts = read_event_posts(stream)
            require(len({post["id"] for post in posts}) == 2003, "the stream did not have all posts")
            require(reader.call("GET", f"/posts/{reply}")["reply_to"] == question, "a read lacks reply_to")
        reply_to = [post["reply_to"] for post in posts if post["id"] == reply][-1]
        require(reply_to == question, f"the last event of the edited reply has reply_to {reply_to}")


if __name__ == "__main__":
    main()
