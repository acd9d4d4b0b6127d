"""After `delete` and `delete --undo`, a post is reported as saved, but the author's device no longer has its file.

Steps: 2 relays, so that the three copies are exactly those of the promise. The author saves a post with a file of
300 kB, deletes it and restores it. The post is `original` and `is_saved`. 5 s later both relays lose their disks,
and start again empty. The author's device refills them.
Expected ("spares own posts"): the file survives the loss of two of the three copies.
With the bug: the text comes back, the post lists the attachment, and the file is on no machine: the download fails.
--control: no deletion and no restore.
"""

import http.client
import json
import os
import sys
import time
import urllib.parse

from harness import Device, Network, wait_until


def send_request(device: Device, method: str, path: str, body: bytes | None = None, headers: dict | None = None):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=60)
    connection.request(
        method, f"/v1{path}", body, {"Authorization": f"Bearer {device.api['token']}", **(headers or {})}
    )
    response = connection.getresponse()
    return response.status, response.read()


with Network(2) as network:
    author = network.create_person("Author")
    feed = author.create_feed("Garden")
    content = os.urandom(300_000)
    form = b'--B\r\nContent-Disposition: form-data; name="file"; filename="a.bin"\r\n\r\n' + content + b"\r\n--B--\r\n"
    headers = {"Content-Type": "multipart/form-data; boundary=B"}
    post_id = json.loads(send_request(author, "POST", f"/feeds/{feed}/posts/upload?wait=saved", form, headers)[1])["id"]
    if "--control" not in sys.argv:
        author.call("DELETE", f"/posts/{post_id}")
        wait_until(lambda: not author.get_status()["unsaved_count"], "the deletion is saved")
        author.call("POST", f"/posts/{post_id}/restorations")
    time.sleep(5)
    post = author.call("GET", f"/posts/{post_id}")
    print(f"before the loss: state {post['state']}, is_saved {post['is_saved']}, {len(post['attachments'])} attachment")

    for relay in network.relays:
        relay.wipe()
    for relay in network.relays:
        relay.start()
    wait_until(lambda: author.get_status()["is_current"], "the author is current again", 30)
    time.sleep(3)
    status, body = send_request(author, "GET", f"/posts/{post_id}/attachments/0")
    print(f"download: HTTP {status}, {len(body)} bytes; expected HTTP 200, {len(content)} bytes")
    sys.exit(body != content)
