# Racy: the failure depends on timing
"""A post that is deleted during its upload and then restored counts as saved, although no copy of its file is complete.

Steps: post a file of 60 MiB, delete the post as soon as a member sees it, and run `tangle delete --undo`.
Expected: the file can be downloaded, or the post does not present it as saved and available.
With the bug: the post is `original` and `is_saved`, and lists the file. Each download stalls for 30 s and fails.
--control waits until the post is saved before the deletion.
"""

import http.client
import json
import os
import sys
import time
import urllib.parse

from command_line import run_tangle
from devices import get_post
from harness import Network, require, wait_until

IS_CONTROL = "--control" in sys.argv


def upload_file(device, feed, path, wait_saved):
    boundary = os.urandom(16).hex()
    start = f'--{boundary}\r\nContent-Disposition: form-data; name="file"; filename="{path.name}"\r\n\r\n'
    form = start.encode() + path.read_bytes() + f"\r\n--{boundary}--\r\n".encode()
    media_type = f"multipart/form-data; boundary={boundary}"
    headers = {"Authorization": f"Bearer {device.api['token']}", "Content-Type": media_type}
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=90)
    connection.request("POST", f"/v1/feeds/{feed}/posts/upload" + "?wait=saved" * wait_saved, form, headers)
    return json.loads(connection.getresponse().read())["id"]


with Network(3) as network:
    author, reader = network.create_person("Author"), network.create_person("Reader")
    feed = author.create_feed("Garden")
    author.add_members(feed, [reader])
    path = network.directory / "video.mp4"
    path.write_bytes(os.urandom(60 << 20))
    post_id = upload_file(author, feed, path, wait_saved=IS_CONTROL)
    wait_until(lambda: get_post(reader, post_id).get("attachments"), "setup: the reader has the post")
    require(get_post(author, post_id)["is_saved"] == IS_CONTROL, "setup: the upload ended before the deletion")
    author.call("DELETE", f"/posts/{post_id}")
    wait_until(lambda: get_post(reader, post_id)["state"] == "deleted", "setup: the reader has the deletion")
    run_tangle(author, "delete", post_id, "--undo")
    time.sleep(10)
    post = get_post(author, post_id)
    if post["is_saved"] and post["state"] == "original" and post.get("attachments"):
        result = run_tangle(reader, "download", post_id, "--output", network.directory / "download")
        require(result.returncode == 0, f"is_saved is true, but download exited {result.returncode}")
