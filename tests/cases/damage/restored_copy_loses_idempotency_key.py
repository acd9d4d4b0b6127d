"""A post that is restored from its second copy has lost its Idempotency-Key, so a retry publishes it again.

Steps: an offline device publishes a post with an Idempotency-Key, and is killed. Its log loses the end of that commit,
from the text on. The device starts, shows the post again, and the client repeats the request.
Expected: the retry returns the first post, and a reader has the text once.
With the bug: the retry returns a new post, and all members have the text twice.
--control leaves the log intact.
"""

import http.client
import json
import os
import sys
import urllib.parse
from pathlib import Path

from harness import Device, Network, require, wait_for_convergence, wait_until


def publish_with_key(device: Device, feed: str, text: str) -> str:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=60)
    headers = {"Authorization": f"Bearer {device.api['token']}", "Idempotency-Key": "first-request"}
    connection.request("POST", f"/v1/feeds/{feed}/posts", json.dumps({"text": text}), headers)
    response = connection.getresponse()
    require(response.status < 300, f"the publish returned {response.status}")
    return json.loads(response.read())["id"]


def truncate_log(data_directory: Path, marker: bytes) -> None:
    """Truncates the log at the start of marker."""
    paths = [path for path in (data_directory / "store").glob("*.log") if marker in path.read_bytes()]
    require(len(paths) == 1, f"{len(paths)} log segments have the marker, not 1")
    os.truncate(paths[0], paths[0].read_bytes().find(marker))


def main() -> None:
    with Network(3) as network:
        author, reader = network.create_person("Author"), network.create_person("Reader")
        feed = author.create_feed("Garden", is_public=True)
        author.add_members(feed, [reader])
        author.publish_post(feed, "saved", wait_saved=True)
        author.set_online(False)
        text = os.urandom(16).hex()
        post_id = publish_with_key(author, feed, text)
        author.kill()
        if "--control" not in sys.argv:
            truncate_log(author.data_directory, text.encode())

        author.start()
        author.set_online(True)
        wait_until(lambda: post_id in author.read_post_ids(feed), "the author shows the post again")
        retry_id = publish_with_key(author, feed, text)
        wait_for_convergence(feed, [author, reader])
        text_count = [post["text"] for post in reader.read_timeline(feed)].count(text)
        require(retry_id == post_id, f"the retry published a second post: the reader has the text {text_count} times")
        require(text_count == 1, f"the reader has the text {text_count} times, not once")


if __name__ == "__main__":
    main()
