# Requires: TANGLE_PREVIOUS_BINARY
# Racy: the failure depends on timing
"""A post that was once removed is reported as saved although no relay has its file.

Steps: 3 relays. The author posts a file of 90 MB offline. The owner takes the post in a direct sync, which carries
no file, removes it, and undoes the removal. The author connects. As soon as its status has `unsaved_count: 0` and
the post has `is_saved: true`, its device is lost. No relay fails.
Expected: saved only once two homes have all files, so the owner can download the file.
With the bug: the post is saved at once; the download ends after a fraction of the file, which no machine has.
--control: no removal.
"""

import http.client
import json
import os
import sys
import time
import urllib.parse

from harness import Device, Network, wait_until
from restores import use_previous_release


def send_request(device: Device, method: str, path: str, body: bytes | None = None, headers: dict | None = None):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=60)
    connection.request(
        method, f"/v1{path}", body, {"Authorization": f"Bearer {device.api['token']}", **(headers or {})}
    )
    try:
        return connection.getresponse().read()
    except http.client.IncompleteRead as error:
        return error.partial


with Network(3) as network:
    # This release undoes no removal without the file.
    with use_previous_release():
        owner = network.create_person("Owner")
    author = network.create_person("Author")
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [author])
    author.set_online(False)
    content = os.urandom(90_000_000)
    form = b'--B\r\nContent-Disposition: form-data; name="file"; filename="a.bin"\r\n\r\n' + content + b"\r\n--B--\r\n"
    headers = {"Content-Type": "multipart/form-data; boundary=B"}
    post_id = json.loads(send_request(author, "POST", f"/feeds/{feed}/posts/upload", form, headers))["id"]
    owner.sync_with(author)
    time.sleep(1)
    if "--control" not in sys.argv:
        owner.call("POST", f"/posts/{post_id}/removals")
        wait_until(lambda: not owner.get_status()["unsaved_count"], "the removal is saved")
        owner.call("PUT", f"/posts/{post_id}/visibility", {"is_hidden": False})
        # Its undoing stays unsaved without the file. The text comes from a relay that has the undoing.
        wait_until(lambda: owner.call("GET", f"/posts/{post_id}")["state"] == "original", "the text is back")

    def is_saved() -> bool:
        return author.call("GET", f"/posts/{post_id}")["is_saved"] and not author.get_status()["unsaved_count"]

    author.set_online(True)
    duration = wait_until(is_saved, "the post is saved", 60)
    author.wipe()
    downloaded = send_request(owner, "GET", f"/posts/{post_id}/attachments/0")
    print(f"saved after {duration:.2f} s; downloaded {len(downloaded)} bytes, expected {len(content)}")
    sys.exit(downloaded != content)
