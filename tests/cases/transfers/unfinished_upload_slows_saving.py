# Requires: root
"""One member's unfinished attachment upload makes every other member's backlog take one round trip per 256 posts to
save.

Steps: three relays behind a link with a round trip of 100 ms at 100 Mbit/s. A member posts a file of 20 MiB, and
its daemon stops before the upload ends. Another member, offline, publishes 40,000 posts (8 MB of text), and goes
online.
Expected: `unsaved_count` is 0 within 10 s.
With the bug: about 20 s, although the relays have all posts after about 3 s. `--control` leaves the file out.
"""

import http.client
import os
import sys
import time
import urllib.parse

from harness import Network, wait_until
from link import RELAY_HOST, Link

link = Link()
with Network(3, RELAY_HOST) as network, link.enter_device_namespace():
    author, uploader = network.create_person("author"), network.create_person("uploader")
    feed = author.create_feed("garden")
    author.add_members(feed, [uploader])
    if "--control" not in sys.argv:
        link.set_profile("busy")
        content = (
            b'--B0UNDARY-1\r\nContent-Disposition: form-data; name="file"; filename="f.bin"\r\n\r\n'
            + os.urandom(20 << 20)
            + b"\r\n--B0UNDARY-1--\r\n"
        )
        headers = {
            "Authorization": f"Bearer {uploader.api['token']}",
            "Content-Type": "multipart/form-data; boundary=B0UNDARY-1",
        }
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(uploader.api["url"]).netloc)
        connection.request("POST", f"/v1/feeds/{feed}/posts/upload", content, headers)
        connection.getresponse().read()
        wait_until(lambda: author.get_feed(feed)["post_count"] == 1, "the post arrives ahead of its file", 20)
    uploader.kill()
    link.settings[:] = (100, 100, 0)
    author.set_online(False)
    author.publish_backlog(feed, 40_000)
    author.set_online(True)
    start_time = time.monotonic()
    while author.get_status()["unsaved_count"] and time.monotonic() < start_time + 120:
        time.sleep(0.2)
    elapsed_s = time.monotonic() - start_time
    print(f"unsaved_count was {author.get_status()['unsaved_count']} after {elapsed_s:.1f} s")
    sys.exit(elapsed_s > 10)
