# Variants: --released --index-2
"""A search index that release 0.2 built finds the same posts.

A change to the segments' layout or to the splitting of texts would omit matches without an error. The fixture is a device
with an indexed feed. A device builds no index below 10,000 posts, so it also had a large feed, which it has left.

`--released` takes the fixture that 5e1c89f8 wrote. That and the default have an index of version 1, which the device
erases. `--index-2` takes the present version. `--write DIRECTORY` writes a fixture with the present build.
"""

import base64
import shutil
import sys
import tempfile
import urllib.parse
from pathlib import Path

from harness import Device, Network, require, wait_for_convergence, wait_until

FIXTURE_NAMES = {"--released": "5e1c89f8/search", "--index-2": "search-2"}
FIXTURE_NAME = next((name for flag, name in FIXTURE_NAMES.items() if flag in sys.argv), "search")
FIXTURE_DIRECTORY = Path(__file__).resolve().parents[3] / "crates/tangle/tests/fixtures/version-5" / FIXTURE_NAME
TEXTS = ["The Tomatoes are in", "借一下梯子", "Café \uff21\uff22\uff23 42", "停水通知 at 9:30", "ΣΊΣΥΦΟΣ 👍"]
REPEAT_COUNT = 30
# The number of TEXTS that each query matches.
MATCH_COUNTS = {"tomatoes": 1, "梯子": 1, "梯": 1, "café": 1, "abc": 1, "通知 9": 1, "σίσυφος": 1, "梯子 tomatoes": 0}


def count_matches(device: Device, query: str) -> int:
    page = device.call("GET", f"/search?limit=100&q={urllib.parse.quote(query)}")
    require(page["is_complete"], f"the search for {query} is incomplete")
    return len(page["posts"])


def has_index(data_directory: Path, feed: str) -> bool:
    return b"search/2/" + base64.b32decode(feed.upper() + "====") in (data_directory / "store/unsynced").read_bytes()


def write_fixture(output_directory: Path) -> None:
    with Network(3) as network:
        device, author = network.create_person("Reader"), network.create_person("Author")
        large_feed = author.create_feed("Large")
        author.add_members(large_feed, [device])
        author.publish_backlog(large_feed, 10_000)
        wait_for_convergence(large_feed, [author, device], 60)
        feed = device.create_feed("Garden")
        device.call("POST", f"/feeds/{feed}/posts/batch", {"posts": [{"text": text} for text in TEXTS] * REPEAT_COUNT})
        wait_until(lambda: has_index(device.data_directory, feed), "the feed has an index", 60)
        device.call("POST", f"/feeds/{large_feed}/leave")
        wait_until(lambda: device.call("GET", "/storage")["disk_bytes"] < 500_000, "the large feed is deleted", 60)
        device.process.terminate()
        device.process.wait()
        shutil.copytree(
            device.data_directory, output_directory, ignore=shutil.ignore_patterns("api.json", "listen-port")
        )
    require(has_index(output_directory, feed), "the fixture has no index")


def check_fixture() -> None:
    with tempfile.TemporaryDirectory() as directory:
        device = Device(shutil.copytree(FIXTURE_DIRECTORY, Path(directory) / "device"), {"identity": None, "key": None})
        device.arguments.append("--offline")
        device.start()
        try:
            counts = {query: count_matches(device, query) for query in MATCH_COUNTS}
        finally:
            device.kill()
    expected = {query: count * REPEAT_COUNT for query, count in MATCH_COUNTS.items()}
    require(counts == expected, f"the searches find {counts}, expected {expected}")


if "--write" in sys.argv:
    write_fixture(Path(sys.argv[-1]))
else:
    check_fixture()
