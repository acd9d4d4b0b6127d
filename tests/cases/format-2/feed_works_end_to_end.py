"""An encrypted feed of post format 2 supports what one of format 1 does.

Steps: two people join by one invite. They post, reply, edit, delete, restore and attach a file. A member is removed and a
device is revoked, each with a post that the revocation has not seen. Two devices then sync directly, and a new
member imports an export.
Expected: all members show the same posts, and exactly the two late posts are labelled. A newcomer then gets the
newest page and the history, and shares a read marker with a second device.
"""

import json
import os
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import ApiError, Device, Network, require, run_command, wait_for_convergence, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
FILE_CONTENT = os.urandom(300_000)


def run_json(device: Device, *arguments: Any) -> Any:
    return json.loads(run_command("tangle", *arguments, "--data-dir", device.data_directory, "--json"))


def list_texts(device: Device, feed: str) -> list[str]:
    return [post["text"] for post in device.read_timeline(feed)]


def download_file(device: Device, post: str) -> bytes:
    headers = {"Authorization": f"Bearer {device.api['token']}"}
    request = urllib.request.Request(f"{device.api['url']}/v1/posts/{post}/attachments/0", headers=headers)
    with urllib.request.urlopen(request, timeout=30) as response:
        return response.read()


with Network(3) as network:
    owner, writer, leaver, reader = (network.create_person(name) for name in ("Wu", "Zhao", "Li", "Chen"))
    laptop = network.link_device(owner)
    try:
        owner.call("POST", "/feeds", {"name": "Other", "format": 3})
        require(False, "format 3 was accepted")
    except ApiError as error:
        require(error.status == 400, f"format 3 gave {error}")
    feed = run_json(owner, "feed", "create", "Garden", "--format", "2")["id"]
    first_post = owner.publish_post(feed, "draft", wait_saved=True)
    ticket = owner.call("POST", f"/feeds/{feed}/invites", {"role": "writer", "max_use_count": 2})["ticket"]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda device: device.call("POST", "/joins", {"ticket": ticket}), (writer, leaver)))
    members = [owner, laptop, writer, leaver]
    wait_until(lambda: all(device.get_feed(feed)["role"] for device in members), "both have joined", 30)
    wait_until(lambda: list_texts(writer, feed) == ["draft"], "the writer reads the history")
    require(writer.get_feed(feed)["name"] == "Garden", "the writer lacks the feed's name")

    path = network.directory / "photo.bin"
    path.write_bytes(FILE_CONTENT)
    file_post = run_json(writer, "post", feed, "photo", "--attach", path, "--reply-to", first_post, "--wait")["id"]
    for text in ("second draft", "final"):
        owner.call("PATCH", f"/posts/{first_post}", {"text": text})
    for device, text in ((leaver, "seen by the removal"), (laptop, "seen by the notice"), (writer, "deleted")):
        wait_for_convergence(feed, members)
        last_post = device.publish_post(feed, text, wait_saved=True)
    for method, post, suffix in (
        ("DELETE", last_post, ""),
        ("DELETE", file_post, ""),
        ("POST", file_post, "/restorations"),
    ):
        writer.call(method, f"/posts/{post}{suffix}")
    wait_for_convergence(feed, members)

    late_posts = []
    for device in (leaver, laptop):
        device.set_online(False)
        late_posts.append(device.publish_post(feed, "late"))
    run_json(owner, "feed", "revoke", feed, leaver.identity)
    owner.call("DELETE", f"/devices/{laptop.key}")
    owner.publish_post(feed, "after the revocations", wait_saved=True)
    for device in (leaver, laptop):
        device.set_online(True)
    wait_until(lambda: set(late_posts) <= set(writer.read_post_ids(feed)), "the late posts arrive", 30)
    wait_until(lambda: leaver.get_feed(feed)["is_removed"], "the removed member learns of it")
    require(leaver.is_publish_refused(feed), "the removed member can still post")
    require("after the revocations" not in list_texts(leaver, feed), "the removed member reads a later post")

    owner.grant_role(feed, [reader], "reader")
    wait_for_convergence(feed, [owner, writer])
    require(download_file(owner, file_post) == FILE_CONTENT, "the owner's copy of the restored file differs")
    for device in (owner, writer, reader):
        device.set_online(False)
    writer.publish_backlog(feed, 1500)
    owner.publish_post(feed, "concurrent")
    for relay in network.relays:
        relay.kill()
    for device in (owner, writer):
        device.set_online(True)
    owner.sync_with(writer)
    run_json(owner, "export", network.directory / "export", "--feed", feed)
    run_json(reader, "import", network.directory / "export")

    timeline = owner.read_timeline(feed)
    expected_texts = ["final", "photo", "seen by the removal", "seen by the notice", "", "late", "late"]
    require([post["text"] for post in timeline[:7]] == expected_texts, f"the first posts are {timeline[:7]}")
    require(len(timeline) == 1509, f"the feed has {len(timeline)} posts")
    labelled = [post["id"] for post in timeline if post["concurrent_with_revocation"]]
    require(labelled == late_posts, f"{labelled} are labelled, and not {late_posts}")
    for device in (writer, reader):
        require(device.read_timeline(feed) == timeline, "two members show different posts")
        require(download_file(device, file_post) == FILE_CONTENT, "the restored file differs")
    for relay in network.relays:
        relay.start()
    wait_until(lambda: not any(d.get_status()["unsaved_count"] for d in (owner, writer)), "all posts are saved", 60)

    newcomer = network.create_person("Sun")
    owner.add_members(feed, [newcomer])
    wait_until(lambda: newcomer.get_feed(feed)["has_newest_page"], "the newcomer has the newest page", 30)
    wait_until(lambda: newcomer.read_timeline(feed) == timeline, "the newcomer has the history", 30)
    summary = newcomer.get_feed(feed)
    require((summary["format"], summary["unread_count"]) == (2, 0), f"the history is unread: {summary}")
    tablet = network.link_device(newcomer)
    writer.publish_post(feed, "read")
    wait_for_convergence(feed, [writer, newcomer, tablet], 30)
    require(tablet.get_feed(feed)["unread_count"] == 1, "the new post is not the only unread one")
    newcomer.call("PUT", f"/feeds/{feed}/read-marker")
    unread_post = writer.publish_post(feed, "unread")
    path = f"/feeds/{feed}/read-marker"
    wait_until(lambda: tablet.call("GET", path)["ids"] == [unread_post], "the marker reaches the tablet", 30)
