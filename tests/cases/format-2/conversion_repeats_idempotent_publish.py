"""A publish that is repeated after the feed's conversion takes effect twice.

Steps: a member publishes with an `Idempotency-Key`. The owner converts the feed. The member repeats the request.
Expected: "All attempts with one `Idempotency-Key` return one post".
With the bug: the successor gets a second post.
--control leaves the conversion out.
"""

import json
import sys
import urllib.request

from conversions import convert_feed, create_format_1_feed
from harness import Device, Network, require


def publish_with_key(device: Device, feed: str) -> str:
    headers = {"Authorization": f"Bearer {device.api['token']}", "Idempotency-Key": "request-1"}
    request = urllib.request.Request(f"{device.api['url']}/v1/feeds/{feed}/posts", b'{"text": "once"}', headers)
    with urllib.request.urlopen(request, timeout=60) as response:
        return json.load(response)["id"]


with Network(3) as network:
    owner, member = network.create_person("Owner"), network.create_person("Member")
    feed = create_format_1_feed(owner, [member])
    first_post = publish_with_key(member, feed)
    if "--control" not in sys.argv:
        convert_feed(owner, feed, [member])
    require(publish_with_key(member, feed) == first_post, "the retry has published a second post")
