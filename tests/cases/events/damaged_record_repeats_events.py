"""The repair of an old damaged post must not repeat events that an app has already read.

Steps: save 100 posts, read their events, and stop the daemon with SIGTERM. Flip one bit in each of two adjacent
bytes of the fourth post's stored ID. Start the daemon, read the feed so that it finds and repairs the damage,
publish one more post, and resume the stream from the last event ID. --control omits the damage.
Expected: 1 event.
With the bug: 101 events. With one damaged byte, which the store corrects from its checksum, there is 1.
"""

import base64
import json
import os
import socket
import sys
import urllib.parse

from harness import ApiError, Device, Network, require, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

POST_COUNT = 100
DAMAGED_POST_INDEX = 3
IDLE_TIMEOUT_SECONDS = 2


def read_post_events(device: Device, after: str | None = None) -> list[dict[str, str]]:
    """Returns the fields of each `post` event that arrives before the stream is idle for IDLE_TIMEOUT_SECONDS."""
    url = urllib.parse.urlsplit(device.api["url"])
    query = f"?after={urllib.parse.quote(after)}" if after else ""
    response = b""
    with socket.create_connection((url.hostname, url.port), timeout=IDLE_TIMEOUT_SECONDS) as stream:
        headers = f"Host: {url.netloc}\r\nAuthorization: Bearer {device.api['token']}\r\n"
        stream.sendall(f"GET /v1/events{query} HTTP/1.0\r\n{headers}\r\n".encode())
        try:
            while data := stream.recv(1 << 20):
                response += data
        except TimeoutError:
            pass
    head, _, body = response.decode().partition("\r\n\r\n")
    require(head.split()[1] == "200", f"GET /v1/events{query} returned {head.splitlines()[0]}")
    events = [dict(line.split(": ", 1) for line in block.splitlines() if ": " in line) for block in body.split("\n\n")]
    return [event for event in events if event.get("event") == "post"]


def damage_post_id(device: Device, post_id: str) -> None:
    id_prefix = base64.b32decode(post_id.upper() + "====")[:8]
    store_directory = device.data_directory / "store"
    for path in [*store_directory.glob("*.pack"), *store_directory.glob("*.log")]:
        content = bytearray(path.read_bytes())
        if (offset := content.find(id_prefix)) >= 0:
            content[offset] ^= 1
            content[offset + 1] ^= 1
            path.write_bytes(content)
            return
    sys.exit(f"no pack or segment contains the ID {post_id}")


def has_all_posts(device: Device, feed: str) -> bool:
    try:
        return len(device.read_timeline(feed)) == POST_COUNT
    except ApiError:
        return False


with Network(3) as network:
    device = network.create_person("Owner")
    feed = device.create_feed("Garden")
    post_ids = [device.publish_post(feed, f"post {index}", wait_saved=True) for index in range(POST_COUNT)]
    events = read_post_events(device)
    require(len(events) == POST_COUNT, f"{len(events)} events before the damage, expected {POST_COUNT}")
    device.process.terminate()
    device.process.wait()
    if "--control" not in sys.argv:
        damage_post_id(device, post_ids[DAMAGED_POST_INDEX])
    device.start()
    wait_until(lambda: has_all_posts(device, feed), f"the feed has {POST_COUNT} posts after the restart", 30)
    device.publish_post(feed, "new", wait_saved=True)
    texts = [json.loads(event["data"])["text"] for event in read_post_events(device, events[-1]["id"])]
    require(texts == ["new"], f"{len(texts)} events after the cursor, expected 1; the first are {texts[:3]}")
