"""The event stream announces a restored post as `missing`, and never announces its text.

Steps: three relays, an author and three members with open event streams. The author publishes 240 posts, and
deletes and restores each after it is saved. A batch in another feed precedes each restore. No fault is injected.
Expected: `post_update` announces a post "once its missing text has arrived", so the last event of every post has
its text.
With the bug: for some posts the last event has `state: "missing"`, although the timeline of that device has the
text. `--control` edits the posts instead.
"""

import http.client
import json
import os
import sys
import threading
import time
import urllib.parse

from harness import Network, wait_until

POST_COUNT = int(os.environ.get("POST_COUNT", 240))


def follow_events(device, last_events):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc)
    connection.request("GET", "/v1/events", headers={"Authorization": f"Bearer {device.api['token']}"})
    try:
        for line in connection.getresponse():
            if line.startswith(b"data:"):
                post = json.loads(line[5:])
                last_events[post["id"]] = post
    except (OSError, http.client.HTTPException):
        pass


with Network(3) as network:
    author, *members = [network.create_person(f"person {index}") for index in range(4)]
    feed = author.create_feed("garden")
    author.add_members(feed, members)
    busy_feed = author.create_feed("news")
    author.add_members(busy_feed, members)
    last_events = {device: {} for device in members}
    for device in members:
        threading.Thread(target=follow_events, args=(device, last_events[device]), daemon=True).start()
    for index in range(POST_COUNT):
        post = author.publish_post(feed, f"post {index} " + "x" * 200, wait_saved=True)
        if "--control" in sys.argv:
            author.call("PATCH", f"/posts/{post}", {"text": f"edit {index} " + "x" * 200})
            continue
        author.call("DELETE", f"/posts/{post}")
        wait_until(lambda: author.get_status()["unsaved_count"] == 0, "the deletion is saved")
        author.publish_backlog(busy_feed, [100, 200, 400][index % 3])
        author.call("POST", f"/posts/{post}/restorations")
    time.sleep(10)
    stale_count = 0
    for device in members:
        posts = device.read_timeline(feed)
        stale = [
            last_events[device][post["id"]]["state"]
            for post in posts
            if last_events[device][post["id"]]["text"] != post["text"]
        ]
        print(
            f"{sum(bool(post['text']) for post in posts)} of {len(posts)} posts have their text; {len(stale)} last events lack it: {set(stale)}"
        )
        stale_count += len(stale)
    sys.exit(stale_count > 0)
