"""A text that a page showed as `missing` arrives without a `post_update` event.

Steps: a new member follows a feed of 20,000 posts, which a home sends headers first. The client reads the first
page, whose posts are `missing`, and follows the events from that page's `event_cursor`, as docs/guide/api.md Events
describes.
Expected: an event with the text for each of those posts, so that `event_cursor` leaves no gap. The page must be
read during the download, so up to 10 members try.
With the bug: no event for any of them, although a later page has the texts.
--control reads the page once the feed is current.
"""

import os
import sys
import time

from event_streams import read_events
from harness import Device, Network, require, wait_until

IS_CONTROL = "--control" in sys.argv
os.environ.update(TANGLE_NO_DISCOVERY="1", TANGLE_LISTEN="127.0.0.1:0")


def read_first_page(member: Device, feed: str) -> dict:
    """Follows feed, and returns the first page that has posts."""
    member.follow_feed(feed)
    if IS_CONTROL:
        wait_until(lambda: member.get_feed(feed)["is_current"], "the feed is current", 60)
    deadline = time.monotonic() + 30
    while not (page := member.call("GET", f"/feeds/{feed}/posts?limit=100"))["posts"]:
        require(time.monotonic() < deadline, "no post has arrived within 30 s")
    return page


def main() -> None:
    with Network(3) as network:
        owner = network.create_person("Wu")
        feed = owner.create_feed("Garden")
        owner.publish_backlog(feed, 20_000)
        for index in range(10):
            member = network.create_person(f"member-{index}")
            owner.grant_role(feed, [member])
            wait_until(lambda: owner.get_status()["unsaved_count"] == 0, "the owner's posts are saved", 60)
            page = read_first_page(member, feed)
            missing_ids = {post["id"] for post in page["posts"] if post["state"] == "missing"}
            if missing_ids:
                break
            member.kill()
        else:
            return
        events = read_events(member, f"feed={feed}&after={page['event_cursor']}", idle_timeout=3)
        posts = member.call("GET", f"/feeds/{feed}/posts?limit=100")["posts"]
        require(all(post["text"] for post in posts), "the texts have not arrived")
        unannounced_ids = missing_ids - {event["data"]["id"] for event in events if event["data"]["text"]}
        require(
            not unannounced_ids, f"{len(unannounced_ids)} of {len(missing_ids)} missing texts arrived without an event"
        )


if __name__ == "__main__":
    main()
