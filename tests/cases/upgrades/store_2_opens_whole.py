# Requires: root
# Variants: --format-3 --format-4 --format-5 --released
"""The directories, backups and export file of store format 2 and encryption format 1 open whole.

The fixture has an encrypted and a public feed with a reply, edits, an attachment, a retained copy of a deleted post, a
revoked device, an unsaved post and held posts. Its roster names fixed ports, so this needs a private network namespace.

Steps, first with the relays' directories and then with their backups:
1. `relay check` counts the recorded posts. Each device starts offline, and shows what it showed before.
2. The relays start. A member who has never synced reads both feeds and the attachment, with the authors stopped.
3. The phone, which signed the deletion and has no copy, restores the post from the relays.
Without relays, the laptop restores it from its own copy, the member imports the export, and the held posts are released.

`--format-3` to `--format-5` take the fixtures of those store formats, and `--released` that of 5e1c89f8.
`--write DIRECTORY` writes a fixture with the present build, and needs cc.
"""

import json
import os
import shutil
import sys
import tempfile
import urllib.request
from pathlib import Path
from typing import Any

from export_file import HEADER_BYTES, read_records, write_export
from harness import Device, Network, Node, require, run_command, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
STORE_VERSION = next((version for version in (3, 4, 5) if f"--format-{version}" in sys.argv), 2)
FIXTURE_NAME = "version-5/5e1c89f8" if "--released" in sys.argv else f"version-{STORE_VERSION}"
FIXTURE_DIRECTORY = Path(__file__).resolve().parents[3] / "crates/tangle/tests/fixtures" / FIXTURE_NAME
POST_FIELDS = ("id", "identity", "key", "timestamp", "text", "state", "reply_to", "concurrent_with_revocation")
FILE_CONTENT = bytes(range(256)) * 300
RETENTION_S = 100 * 365 * 86_400


def run_json(device: Device, *arguments: Any) -> Any:
    return json.loads(run_command("tangle", *arguments, "--data-dir", device.data_directory, "--json"))


def describe_feed(device: Device, feed: str) -> dict[str, Any]:
    summary = device.get_feed(feed)
    if summary["digest"] is None:
        return {}
    posts = device.call("GET", f"/feeds/{feed}/posts?limit=1000")["posts"]
    members = device.call("GET", f"/feeds/{feed}/members")["members"]
    return {field: summary[field] for field in ("name", "digest", "held_count")} | {
        "members": {member["identity"]: member["role"] for member in members},
        "posts": [{field: post[field] for field in POST_FIELDS} for post in posts],
    }


def describe_device(device: Device) -> dict[str, Any]:
    status = device.get_status()
    return {field: status[field] for field in ("identity", "key", "unsaved_count")} | {
        "keys": {entry["key"]: entry["is_revoked"] for entry in device.call("GET", "/devices")["devices"]},
        "feeds": {feed["id"]: describe_feed(device, feed["id"]) for feed in device.call("GET", "/feeds")["feeds"]},
    }


def download_file(device: Device, post: str) -> bytes:
    url, headers = (
        f"{device.api['url']}/v1/posts/{post}/attachments/0",
        {"Authorization": f"Bearer {device.api['token']}"},
    )
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=60) as response:
        return response.read()


def count_relay_posts(data_directory: Path) -> int:
    return json.loads(run_command("tangle", "relay", "check", "--data-dir", data_directory, "--json"))["post_count"]


def stop_node(node: Node) -> None:
    node.process.terminate()
    node.process.wait()


def write_held_posts(network: Network, reader: Device, output_directory: Path) -> str:
    """Gives the reader a feed without its last record but one, and writes that record as an export. Returns the feed."""
    author = network.start_device("--name", "Archivist")
    feed = author.create_feed("Archive", is_public=True)
    for index in range(10):
        author.publish_post(feed, str(index) * 65_000)
    path = network.directory / "archive"
    run_json(author, "export", path, "--feed", feed)
    content = path.read_bytes()
    records = read_records(content)
    write_export(output_directory / "ancestors.tangle", content[:HEADER_BYTES], [records.pop(-2)])
    reader.follow_feed(feed)
    run_json(reader, "import", write_export(path, content[:HEADER_BYTES], records))
    require(reader.get_feed(feed)["held_count"] > 0, "setup: the reader holds no post")
    return feed


def write_fixture(output_directory: Path) -> None:
    output_directory.mkdir()
    with Network(2) as network:
        for relay in network.relays:
            stop_node(relay)
            with Path(relay.arguments[-1]).open("a") as config:
                config.write(f"\n[limits]\nretention_seconds = {RETENTION_S}\n")
            relay.start()
        phone, writer, newcomer = (network.create_person(name) for name in ("Wu Lin", "Zhao Min", "Newcomer"))
        laptop, tablet = network.link_device(phone), network.link_device(phone)
        laptop.call("PATCH", "/storage", {"retention_s": RETENTION_S})
        feed, public_feed = phone.create_feed("Garden"), phone.create_feed("Notices", is_public=True)
        phone.grant_role(feed, [newcomer], "reader")
        wait_until(lambda: newcomer.get_status()["unsaved_count"] == 0, "the newcomer's posts are saved")
        stop_node(newcomer)
        phone.add_members(feed, [writer])
        path = network.directory / "photo.bin"
        path.write_bytes(FILE_CONTENT)
        file_post = run_json(phone, "post", feed, "你好\r\n", "--attach", path, "--wait")["id"]
        deleted_post = run_json(phone, "post", feed, "deleted", "--attach", path, "--wait")["id"]
        phone.call("PATCH", f"/posts/{deleted_post}", {"text": "edited and deleted"})
        phone.call("PATCH", f"/posts/{phone.publish_post(public_feed, 'draft')}", {"text": "public edit"})
        wait_until(lambda: writer.get_feed(feed)["post_count"] == 2, "the writer has the posts")
        reply = run_json(writer, "post", feed, "reply", "--reply-to", file_post)["id"]
        writer.call("PATCH", f"/posts/{reply}", {"text": "edited reply"})
        phone.call("DELETE", f"/devices/{tablet.key}")
        phone.publish_post(feed, "under a second epoch", wait_saved=True)
        wait_until(lambda: describe_feed(laptop, feed) == describe_feed(phone, feed), "the laptop has the edits")
        require(download_file(laptop, deleted_post) == FILE_CONTENT, "setup: the laptop lacks the file")
        phone.call("DELETE", f"/posts/{deleted_post}")
        for device in (phone, writer, laptop):
            run_json(device, "sync")
        run_command("tangle", "network", "status", "--network-dir", network.directory / "config", "--wait", "1m")
        wait_until(lambda: describe_feed(laptop, feed) == describe_feed(phone, feed), "the laptop has the deletion")
        run_json(phone, "export", output_directory / "export.tangle")
        expected = {
            "saved_feeds": {saved_feed: describe_feed(phone, saved_feed) for saved_feed in (feed, public_feed)},
            "file_post": file_post,
            "deleted_post": deleted_post,
        }
        for device in (phone, laptop):
            device.set_online(False)
        expected["held_feed"] = write_held_posts(network, laptop, output_directory)
        phone.publish_post(feed, "unsaved")
        expected["devices"] = {"phone": describe_device(phone), "laptop": describe_device(laptop)}
        phone.kill()
        stop_node(laptop)
        ignore_files = shutil.ignore_patterns("api.json", "listen-port", "*.run")
        for name, device in (("phone", phone), ("laptop", laptop), ("newcomer", newcomer)):
            shutil.copytree(device.data_directory, output_directory / name, ignore=ignore_files)
        for index, relay in enumerate(network.relays):
            backup_directory = output_directory / f"backup-{index}"
            run_command(
                "tangle", "relay", "backup", "--data-dir", relay.data_directory, "--output-dir", backup_directory
            )
        for index, relay in enumerate(network.relays):
            stop_node(relay) if index else relay.kill()
            shutil.copytree(relay.data_directory, output_directory / f"relay-{index}")
        expected["relay_post_count"] = count_relay_posts(network.relays[0].data_directory)
        shutil.copytree(network.directory / "config", output_directory / "network", ignore=ignore_files)
    (output_directory / "expected.json").write_text(json.dumps(expected, ensure_ascii=False))


class Fixture:
    """A writable copy of the fixture, and the processes that run on it."""

    def __enter__(self) -> "Fixture":
        self.temporary_directory, self.nodes = tempfile.TemporaryDirectory(), []
        self.directory = shutil.copytree(FIXTURE_DIRECTORY, Path(self.temporary_directory.name) / "fixture")
        self.expected = json.loads((self.directory / "expected.json").read_text())
        return self

    def __exit__(self, *_: Any) -> None:
        for node in self.nodes:
            node.kill()
        self.temporary_directory.cleanup()

    def start_node(self, node: Node) -> None:
        self.nodes.append(node)
        node.start()

    def start_device(self, name: str) -> Device:
        device = Device(self.directory / name, {"identity": None, "key": None})
        device.arguments.append("--offline")
        self.start_node(device)
        if expected := self.expected["devices"].get(name):
            require(describe_device(device) == expected, f"the {name} shows other feeds, keys or posts than before")
        return device

    def check_saved_feeds(self, device: Device) -> None:
        for feed, expected in self.expected["saved_feeds"].items():
            device.follow_feed(feed)
            wait_until(lambda: describe_feed(device, feed) == expected, f"the newcomer shows {expected['name']}", 30)
        require(download_file(device, self.expected["file_post"]) == FILE_CONTENT, "the attachment differs")

    def check_restore(self, device: Device) -> None:
        post = self.expected["deleted_post"]
        device.call("POST", f"/posts/{post}/restorations")
        wait_until(lambda: device.call("GET", f"/posts/{post}")["text"] == "edited and deleted", "the text returns", 30)
        require(download_file(device, post) == FILE_CONTENT, "the restored attachment differs")


def check_relays(prefix: str) -> None:
    with Fixture() as fixture:
        for index in range(2):
            data_directory = fixture.directory / f"{prefix}-{index}"
            post_count = count_relay_posts(shutil.copytree(data_directory, fixture.directory / f"check-{index}"))
            require(post_count == fixture.expected["relay_post_count"], f"{prefix}-{index} has {post_count} posts")
            config = fixture.directory / "network" / f"relay-{index}.toml"
            fixture.start_node(Node(data_directory, ["relay", "--config", str(config)]))
        newcomer = fixture.start_device("newcomer")
        newcomer.set_online(True)
        fixture.check_saved_feeds(newcomer)
        phone = fixture.start_device("phone")
        phone.set_online(True)
        fixture.check_restore(phone)
        wait_until(lambda: phone.get_status()["unsaved_count"] == 0, "the phone's posts are saved", 30)


def check_devices() -> None:
    with Fixture() as fixture:
        require(download_file(fixture.start_device("phone"), fixture.expected["file_post"]) == FILE_CONTENT, "no file")
        laptop, newcomer = fixture.start_device("laptop"), fixture.start_device("newcomer")
        fixture.check_restore(laptop)
        run_json(laptop, "import", fixture.directory / "ancestors.tangle")
        summary = laptop.get_feed(fixture.expected["held_feed"])
        require((summary["post_count"], summary["held_count"]) == (10, 0), f"the held posts are not shown: {summary}")
        run_json(newcomer, "import", fixture.directory / "export.tangle")
        fixture.check_saved_feeds(newcomer)


if "--write" in sys.argv:
    write_fixture(Path(sys.argv[-1]))
else:
    check_devices()
    check_relays("relay")
    check_relays("backup")
