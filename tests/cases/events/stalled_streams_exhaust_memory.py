"""Each event stream whose client reads nothing takes a megabyte of the daemon's memory.

Steps: a feed has 200 posts of 64 KiB. 300 clients open its event stream, and read nothing. One of them then reads.
Expected: at most 300 kB for each stream, and that client gets every post in order.
With the bug: about 1 MB for each.
--control has the clients close their streams.
"""

import http.client
import json
import re
import socket
import sys
import time
import urllib.parse
from pathlib import Path

from harness import Device, Network, require

STREAM_COUNT, POST_COUNT = 300, 200


def read_anonymous_bytes(device: Device) -> int:
    return 1024 * int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{device.process.pid}/status").read_text())[1])


def open_stream(device: Device) -> http.client.HTTPResponse:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=60)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
    connection.request("GET", "/v1/events", headers={"Authorization": f"Bearer {device.api['token']}"})
    return connection.getresponse()


with Network(3) as network:
    author = network.create_person("Author")
    author.set_online(False)
    feed = author.create_feed("Garden", is_public=True)
    posts = [{"text": "x" * 65536}] * POST_COUNT
    expected_ids = author.call("POST", f"/feeds/{feed}/posts/batch", {"posts": posts})["ids"]
    author.process.terminate()
    author.process.wait()
    author.start()
    initial_bytes = read_anonymous_bytes(author)
    streams = [open_stream(author) for _ in range(STREAM_COUNT)]
    if "--control" in sys.argv:
        for stream in streams[1:]:
            stream.close()
    time.sleep(5)
    bytes_per_stream = (read_anonymous_bytes(author) - initial_bytes) / STREAM_COUNT
    print(f"{bytes_per_stream:.0f} bytes for each stream")
    require(bytes_per_stream <= 300_000, f"expected at most 300 kB for each stream, got {bytes_per_stream:.0f} bytes")
    data_lines = (line for line in streams[0] if line.startswith(b"data:"))
    actual_ids = [json.loads(next(data_lines)[5:])["id"] for _ in range(POST_COUNT)]
    require(actual_ids == expected_ids, "a stream that resumed lacks posts, or has them in another order")
