# Expected failure: an unrelated post lists the mention
"""After a feed is unmuted, an unrelated post notifies of a mention that arrived while it was muted.

Steps: a member mutes a feed, is mentioned in it, and unmutes it. An unrelated post arrives. After each step the member
polls `GET /v1/notifications` with the previous response's cursor, as the page does.
Expected: no poll lists a notification.
Actual: the last poll lists the mention, so the page shows "Ann mentioned you".
With --control, the feed stays muted.
"""

import sys

from devices import get_post
from harness import Network, require, wait_until


def deliver_post(text: str) -> None:
    post_id = author.publish_post(feed, text)
    wait_until(lambda: get_post(member, post_id).get("text"), "setup: the post arrives", 60)


def poll_notifications(cursor: int) -> dict:
    return member.call("GET", f"/notifications?after={cursor}")


with Network(3) as network:
    author, member = network.create_person("Ann"), network.create_person("Bob")
    feed = author.create_feed("Garden")
    author.add_members(feed, [member])
    member.call("PATCH", f"/feeds/{feed}", {"is_muted": True})
    deliver_post("@Bob hello")
    response = poll_notifications(0)
    require(not response["notifications"], "setup: the muted feed has a notification")
    member.call("PATCH", f"/feeds/{feed}", {"is_muted": "--control" in sys.argv})
    response = poll_notifications(response["cursor"])
    notifications = response["notifications"]
    deliver_post("Tomatoes are in")
    notifications += poll_notifications(response["cursor"])["notifications"]
    require(not notifications, "the poll after an unrelated post lists the mention from the muted period")
