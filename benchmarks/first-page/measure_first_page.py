"""Measures a new member's first page of an encrypted feed on the busy link, in both post formats. Requires root.

    PYTHONPATH=tests/cases/lib python3 benchmarks/first-page/measure_first_page.py MEMBER_COUNT POST_COUNT...

Each member has one device and no revocation, and the owner signs all posts. The time runs from the newcomer's
connection attempt until its newest 50 posts are the owner's, with their texts. Prints one JSON line for each run.
POST_FORMATS=2 selects one format.
"""

import json
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Device, Network, run_command, wait_until
from link import RELAY_HOST, Link

RUN_COUNT = 3
TIMEOUT_S = 1200
os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")


def create_contact(network: Network, index: int) -> str:
    directory = network.directory / f"member-{index}"
    options = ["--offline", "--json", "--data-dir", directory]
    run_command("tangle", "init", "--name", f"Member {index}", *options)
    contact = json.loads(run_command("tangle", "status", *options))["contact"]
    shutil.rmtree(directory)
    return contact


def read_newest_page(device: Device, feed: str) -> list[tuple[str, str]]:
    if not device.get_feed(feed)["post_count"]:
        return []
    return [(post["id"], post["text"]) for post in device.call("GET", f"/feeds/{feed}/posts?limit=50&before=end")["posts"]]


def has_page_headers(device: Device, feed: str, post_count: int) -> bool:
    time.sleep(0.05)
    summary = device.get_feed(feed)
    return summary["post_count"] > 0 and (summary["has_newest_page"] or summary["post_count"] == post_count)


def measure_newcomer(link: Link, network: Network, owner: Device, feed: str, post_count: int) -> dict[str, float]:
    with link.enter_device_namespace():
        newcomer = network.create_person("Newcomer")
        newcomer.set_online(False)
        newcomer.follow_feed(feed)
        contact = newcomer.get_status()["contact"]
    owner.call("POST", f"/feeds/{feed}/grants", {"identities": [contact], "role": "reader"})
    wait_until(lambda: not owner.get_status()["unsaved_count"], "the posts are saved", TIMEOUT_S)
    expected = read_newest_page(owner, feed)
    link.set_profile("busy")
    with link.enter_device_namespace():
        start_time, start_bytes = time.monotonic(), link.get_traffic()[1]
        newcomer.set_online(True)
        # Listing a page during a download of format 1 would fetch bodies that are not on the last one.
        wait_until(lambda: has_page_headers(newcomer, feed, post_count), "the headers arrive", TIMEOUT_S)
        wait_until(lambda: read_newest_page(newcomer, feed) == expected, "the page is shown", TIMEOUT_S)
        result = {"seconds": time.monotonic() - start_time, "megabytes": (link.get_traffic()[1] - start_bytes) / 1e6}
    newcomer.wipe()
    link.set_profile("ideal")
    return {name: round(value, 2) for name, value in result.items()}


member_count, *post_counts = map(int, sys.argv[1:])
link = Link()
with Network(2, host=RELAY_HOST) as network:
    with ThreadPoolExecutor(4) as pool:
        contacts = list(pool.map(lambda index: create_contact(network, index), range(member_count)))
    owner = network.create_person("Owner")
    for post_format in map(int, os.environ.get("POST_FORMATS", "2 1").split()):
        feed = owner.call("POST", "/feeds", {"name": f"Format {post_format}", "format": post_format})["id"]
        for start in range(0, member_count, 250):
            owner.call("POST", f"/feeds/{feed}/grants", {"identities": contacts[start : start + 250], "role": "writer"})
        for post_count in post_counts:
            owner.publish_backlog(feed, post_count - owner.get_feed(feed)["post_count"])
            for _ in range(RUN_COUNT):
                result = measure_newcomer(link, network, owner, feed, post_count)
                print(json.dumps({"format": post_format, "post_count": post_count} | result), flush=True)
