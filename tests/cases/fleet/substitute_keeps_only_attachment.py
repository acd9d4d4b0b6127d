# Requires: root
"""Homes that return take a saved post from its substitute without its attachment, so nobody can download the file.

Steps: four relays in a private network namespace. Two of a feed's three homes are stopped. The author posts a file
of 20 MiB, which the third home and the substitute save. The author's device and the third home are then lost. The
two stopped homes start again, and 15 s later a member downloads the file.
Expected: the post survives the loss of two of its three copies, so the member gets the file.
With the bug: the member is current and shows the post, but the download never ends. The two homes never fetch the
file from the substitute, which has the only copy. `--control` lets the third home run until the two others have
returned, and loses it 5 s later.
"""

import hashlib
import http.client
import json
import os
import subprocess
import sys
import time
import urllib.parse

from harness import Network, run_command, wait_until
from link import CLONE_NEWNET, LIBC, check_result

FILE_BYTES = 20 << 20
DOWNLOAD_TIMEOUT_S = int(os.environ.get("DOWNLOAD_TIMEOUT_S", 45))


def send_request(device, method, path, content=None, headers=None, timeout=120):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=timeout)
    connection.request(
        method, f"/v1{path}", content, {"Authorization": f"Bearer {device.api['token']}", **(headers or {})}
    )
    return connection.getresponse().read()


def upload_file(device, feed, data):
    content = (
        b'--B0UNDARY-1\r\nContent-Disposition: form-data; name="file"; filename="f.bin"\r\n\r\n'
        + data
        + b"\r\n--B0UNDARY-1--\r\n"
    )
    headers = {"Content-Type": "multipart/form-data; boundary=B0UNDARY-1"}
    post = json.loads(send_request(device, "POST", f"/feeds/{feed}/posts/upload?wait=saved", content, headers))
    assert post["is_saved"], post
    return post["id"]


def download_file(device, post):
    deadline = time.monotonic() + DOWNLOAD_TIMEOUT_S
    while time.monotonic() < deadline:
        try:
            data = send_request(device, "GET", f"/posts/{post}/attachments/0", timeout=5)
            if len(data) == FILE_BYTES:
                return data
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.5)
    return b""


def get_directory_mib(node):
    return (
        int(subprocess.run(["du", "-sb", node.data_directory], capture_output=True, text=True).stdout.split()[0])
        / 2**20
    )


check_result(LIBC.unshare(CLONE_NEWNET))
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
with Network(4) as network:
    config = network.directory / "config"
    author, reader = network.create_person("author"), network.create_person("reader")
    feed = author.create_feed("photos")
    author.add_members(feed, [reader], "reader")
    status = json.loads(run_command("tangle", "network", "status", "--network-dir", config, "--wait", "1m", "--json"))
    relays = {entry["address"]: relay for entry, relay in zip(status["relays"], network.relays)}
    homes = [
        relays[home["address"]]
        for home in json.loads(run_command("tangle", "network", "homes", "--network-dir", config, feed, "--json"))[
            "homes"
        ]
    ]
    substitute = next(relay for relay in network.relays if relay not in homes)
    for home in homes[:2]:
        home.kill()
    data = os.urandom(FILE_BYTES)
    post = upload_file(author, feed, data)
    author.kill()
    if "--control" not in sys.argv:
        homes[2].wipe()
    for home in homes[:2]:
        home.start()
    time.sleep(5)
    homes[2].wipe()
    time.sleep(10)
    wait_until(lambda: post in reader.read_post_ids(feed), "the reader shows the post")
    is_intact = hashlib.sha256(download_file(reader, post)).digest() == hashlib.sha256(data).digest()
    print(f"download intact: {is_intact}; reader is_current: {reader.get_feed(feed)['is_current']}")
    print(
        f"MiB on the homes: {[round(get_directory_mib(home), 1) for home in homes[:2]]}, on the substitute: {get_directory_mib(substitute):.1f}"
    )
    sys.exit(not is_intact)
