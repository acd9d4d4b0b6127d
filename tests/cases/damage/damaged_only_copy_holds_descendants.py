# Expected failure: intact posts are no longer shown
"""Damage that destroys the only copy of a post hides the intact posts that follow it.

Steps: a device without a network publishes five posts in a public feed, and stops. 200 bytes of the second post are
overwritten in its log. The device starts again.
Expected: the four intact posts are shown. With the bug the last three are held, until `doctor --repair` signs them again.
--control overwrites nothing.
"""

import sys

from harness import ApiError, Device, Network, require, wait_until


def is_repaired(device: Device, feed: str) -> bool:
    try:
        device.read_post_ids(feed)
    except ApiError as error:
        if '"cause":"repairing"' not in str(error):
            raise
        return False
    return True


with Network(1) as network:
    device = network.start_device("--name", "Author")
    feed = device.create_feed("Notes", is_public=True)
    posts = [device.publish_post(feed, str(index) * 1000) for index in range(5)]
    device.process.terminate()
    device.process.wait()
    paths = [path for path in (device.data_directory / "store").iterdir() if b"1" * 1000 in path.read_bytes()]
    require(bool(paths), "setup: no file has the second post")
    for path in paths if "--control" not in sys.argv else []:
        path.write_bytes(path.read_bytes().replace(b"1" * 1000, b"x" * 200 + b"1" * 800))
    device.start()
    device.call("GET", "/doctor")
    wait_until(lambda: is_repaired(device, feed), "the repair of the feed has ended")
    hidden_posts = set(posts) - {posts[1]} - set(device.read_post_ids(feed))
    require(not hidden_posts, f"{len(hidden_posts)} intact posts are no longer shown")
