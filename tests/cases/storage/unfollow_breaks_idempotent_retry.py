"""A repeated `Idempotency-Key` is refused after an unfollow, although its post is saved.

Steps: a client posts with a key. The person's other device unfollows the feed. The client repeats its request.
Expected: the first request's post (docs/guide/api.md).
With the bug: a 4xx, from which the client concludes that nothing was published.
--control leaves the unfollow out.
"""

import http.client
import json
import sys
import urllib.parse

from harness import Device, Network, require, wait_until

IS_CONTROL = "--control" in sys.argv


def publish_with_key(device: Device, feed: str) -> tuple[int, dict]:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=60)
    headers = {"Authorization": f"Bearer {device.api['token']}", "Idempotency-Key": "request-1"}
    connection.request("POST", f"/v1/feeds/{feed}/posts?wait=saved", json.dumps({"text": "Tomatoes"}), headers)
    response = connection.getresponse()
    return response.status, json.loads(response.read())


def is_followed(device: Device, feed: str) -> bool:
    return any(entry["id"] == feed for entry in device.call("GET", "/feeds")["feeds"])


with Network(3) as network:
    laptop = network.create_person("Wu")
    feed = laptop.create_feed("Garden")
    phone = network.link_device(laptop)
    wait_until(lambda: is_followed(phone, feed), "setup: the phone follows the feed")
    status, post = publish_with_key(laptop, feed)
    require(status == 200 and post["is_saved"], "setup: the post is saved")
    if not IS_CONTROL:
        phone.call("DELETE", f"/feeds/{feed}/subscription")
        wait_until(lambda: not is_followed(laptop, feed), "setup: the unfollow reaches the laptop")
    status, result = publish_with_key(laptop, feed)
    require(result.get("id") == post["id"], f"the retry of a saved post got HTTP {status}: {result.get('detail')}")
