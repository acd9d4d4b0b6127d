# Variants: --copy --both
"""Damage to one copy of an unsaved post hides that post and the intact posts that follow it.

Steps: a device without a network publishes five posts in a public feed, and stops. 200 bytes of the second post are
overwritten in its log. The device starts again.
Expected: all five posts are shown.
--copy damages the second copy instead, and the log after the next run.
--both damages both copies at once. The header's copy still releases the later posts.
--control overwrites nothing.
"""

import sys

from harness import ApiError, Device, Network, require, wait_until
from repair import run_repair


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
    damaged_files = [{"--copy": "copies", "--both": "*"}.get(sys.argv[-1], "*.log")]
    for pattern in damaged_files + ["*.log"] * ("--copy" in sys.argv):
        device.process.terminate()
        device.process.wait()
        paths = [path for path in (device.data_directory / "store").glob(pattern) if b"1" * 1000 in path.read_bytes()]
        require(bool(paths), f"setup: no file {pattern} has the second post")
        for path in paths if "--control" not in sys.argv else []:
            path.write_bytes(path.read_bytes().replace(b"1" * 1000, b"x" * 200 + b"1" * 800))
        device.start()
        device.call("GET", "/doctor")
        wait_until(lambda: is_repaired(device, feed), "the repair of the feed has ended")
    wait_until(lambda: device.read_post_ids(feed) == posts, "all posts are shown")
    expected_texts = [str(index) * 1000 * (index != 1 or "--both" not in sys.argv) for index in range(5)]
    require([post["text"] for post in device.read_timeline(feed)] == expected_texts, "a text is lost")
    require(not run_repair(device.data_directory)["drafts"], "a post is stranded")
