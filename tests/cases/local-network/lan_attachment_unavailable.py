# Requires: root nft
"""Without relays, a member cannot download a file although its author runs on the same LAN.

Steps: 8 members of one feed run default daemons on one bridge, and the uplink is cut. One member posts a 300 kB
file. All members show the post. 3 s later another member downloads the file. This is repeated for up to three pairs
of members.
Expected: the file arrives within 10 s, as it does between two members.
With the bug: HTTP 503 `attachment_unavailable` after 30 s, unless the reader is the author's neighbor in the feed's
tree, or a random anti-entropy sync happens to pair the two.
--control runs only the author and the reader of each pair. Requires root.
"""

import base64
import http.client
import json
import os
import sys
import time
import urllib.parse

from harness import require
from lan import Lan, LanDevice, count_digest_groups, poll_until

MEMBER_COUNT = 8


def send_request(
    device: LanDevice, method: str, path: str, body: bytes | None = None, content_type: str = ""
) -> tuple[int, bytes]:
    with device.namespace.enter():
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=60)
        headers = {
            "Authorization": f"Bearer {device.api['token']}",
            **({"Content-Type": content_type} if content_type else {}),
        }
        connection.request(method, f"/v1{path}", body, headers)
        response = connection.getresponse()
        return response.status, response.read()


def upload_file(device: LanDevice, feed: str, contents: bytes) -> str:
    boundary = os.urandom(16).hex()
    head = f'--{boundary}\r\nContent-Disposition: form-data; name="text"\r\n\r\nThe map\r\n'
    head += f'--{boundary}\r\nContent-Disposition: form-data; name="file"; filename="map.bin"\r\n\r\n'
    body = head.encode() + contents + f"\r\n--{boundary}--\r\n".encode()
    status, answer = send_request(
        device, "POST", f"/feeds/{feed}/posts/upload", body, f"multipart/form-data; boundary={boundary}"
    )
    require(status < 300, f"the upload got HTTP {status}")
    return json.loads(answer)["id"]


def main() -> None:
    os.environ.pop("TANGLE_NO_DISCOVERY", None)
    with Lan(3) as lan:
        devices, (feed,) = lan.provision_people(MEMBER_COUNT, [list(range(MEMBER_COUNT))])
        devices.sort(key=lambda device: base64.b32decode(device.key.upper() + "===="))
        lan.cut_uplink()
        for author_index, reader_index in ((7, 6), (7, 5), (6, 4)):
            author, reader = devices[author_index], devices[reader_index]
            running = [author, reader] if "--control" in sys.argv else devices
            for device in devices:
                if device not in running:
                    device.kill()
                elif not device.process:
                    device.start()
            time.sleep(6)
            contents = os.urandom(300_000)
            post = upload_file(author, feed, contents)
            require(
                poll_until(lambda: len(count_digest_groups(feed, running)) == 1, 10) is not None,
                "the members did not converge",
            )
            time.sleep(3)
            start_time = time.monotonic()
            status, answer = send_request(reader, "GET", f"/posts/{post}/attachments/0")
            duration_s = time.monotonic() - start_time
            print(f"member {reader_index} downloads from member {author_index}: HTTP {status} after {duration_s:.1f} s")
            if answer != contents or duration_s > 10:
                sys.exit(1)


if __name__ == "__main__":
    main()
