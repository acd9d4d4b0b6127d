# Requires: TANGLE_OLD_BINARY TANGLE_PREVIOUS_BINARY TANGLE_RELEASED_BINARY
# Variants: --previous --released
"""Data written by release 0.1.1, with --previous by 90e0eba8, or with --released by 5e1c89f8, must open whole.

Steps: that release runs four relays and eight devices. They write members-only and public feeds with replies, edits,
deletions, hidings, a large text, a batch, an app, a revoked device with concurrent changes, a removed member, a
left and an unfollowed feed, unsaved posts and changes, held posts, invites, a pending request to join, idempotency
keys, cursors, an export and a relay backup. All processes are killed. The new binary then runs on the same
directories, and its first starts are killed too.
Expected: every device answers as before; unsaved posts get saved; tokens, cursors, tickets, the recovery phrase,
the export and the backup work; and new devices read everything while the authors are down.
With the bug: prints each difference, and exits 1 if there is any.
--control restarts that release instead of the new binary. It leaves out the cases that have their own scripts:
upgraded_edit_never_saved, restore_drops_upgraded_edit, upgrade_ignores_pending_join and
import_erases_restored_text.
"""

import http.client
import json
import os
import select
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.parse
from pathlib import Path

from harness import ApiError, Device, Node, allocate_address, find_binary, require, wait_for_convergence, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")

RELEASE_NAME = next((name for name in ("previous", "released") if f"--{name}" in sys.argv), "old")
IS_PREVIOUS_RELEASE = RELEASE_NAME != "old"
OLD_BINARY = os.environ[f"TANGLE_{RELEASE_NAME.upper()}_BINARY"]
NEW_BINARY = OLD_BINARY if "--control" in sys.argv else find_binary("tangle")
POST_FIELDS = (
    "id",
    "identity",
    "key",
    "timestamp",
    "text",
    "state",
    "reply_to",
    "author_name",
    "concurrent_with_revocation",
)


class Cluster:
    """Runs relays and devices with the executable in `binary`."""

    def __init__(self, relay_count):
        self.binary, self.relay_count, self.relays, self.devices = OLD_BINARY, relay_count, [], {}

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="tangle-upgrade-"))
        addresses = [allocate_address() for _ in range(self.relay_count)]
        self.config_directory = self.directory / "config"
        self.ticket = self.run_command("network", "init", "--output-dir", self.config_directory, *addresses)["network"]
        for index in range(self.relay_count):
            config_path = self.config_directory / f"relay-{index}.toml"
            config_path.write_text(config_path.read_text() + "\n[limits]\ndrain_window_seconds = 1800\n")
            self.relays.append(Node(self.directory / f"relay-{index}", ["relay", "--config", str(config_path)]))
        return self

    def __exit__(self, *_):
        self.kill_nodes()
        shutil.rmtree(self.directory, ignore_errors=True)

    def kill_nodes(self):
        for node in [*self.devices.values(), *self.relays]:
            node.kill()

    def run_command(self, *arguments, stdin=""):
        command = [self.binary, *map(str, arguments), "--json"]
        result = subprocess.run(command, input=stdin, capture_output=True, text=True, timeout=120)
        require(result.returncode == 0, f"{arguments[:2]} exited {result.returncode}: {result.stderr[-300:]}")
        return json.loads(result.stdout.splitlines()[0])

    def start_node(self, node):
        command = [self.binary, *node.arguments, "--data-dir", str(node.data_directory), "--json"]
        with open(f"{node.data_directory}.log", "a") as log_file:
            node.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log_file, text=True)
        is_ready = select.select([node.process.stdout], [], [], 60)[0] and node.process.stdout.readline()
        require(bool(is_ready), f"{node.data_directory.name} printed no ready line")
        if isinstance(node, Device):
            node.api = json.loads((node.data_directory / "api.json").read_text())

    def interrupt_first_starts(self, node):
        """Kills the node three times during its start, which migrates its store."""
        for delay_s in (0.005, 0.012, 0.025):
            command = [self.binary, *node.arguments, "--data-dir", str(node.data_directory)]
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(delay_s)
            process.kill()
            process.wait()

    def start_relays(self):
        for relay in self.relays:
            self.start_node(relay)
        self.wait_for_replication()

    def wait_for_replication(self):
        self.run_command("network", "status", "--network-dir", self.config_directory, "--wait", "30s")

    def create_device(self, label, *init_arguments, stdin=""):
        created = self.run_command("init", *init_arguments, "--data-dir", self.directory / label, stdin=stdin)
        device = self.devices[label] = Device(self.directory / label, created)
        device.recovery_phrase = created.get("recovery_phrase")
        self.start_node(device)
        return device

    def create_person(self, name):
        return self.create_device(name.lower(), "--name", name, "--network", self.ticket)

    def link_device(self, label, inviter):
        return self.create_device(label, "--link", inviter.call("POST", "/devices/invites", {})["ticket"])


def open_request(device, method, path, body=None, headers=None, timeout=30):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(device.api["url"]).netloc, timeout=timeout)
    all_headers = {
        "Authorization": f"Bearer {device.api['token']}",
        "Content-Type": "application/json",
        **(headers or {}),
    }
    connection.request(method, f"/v1{path}", None if body is None else json.dumps(body), all_headers)
    return connection.getresponse()


def publish_as_app(device, token, feed, idempotency_key):
    headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": idempotency_key}
    response = open_request(device, "POST", f"/feeds/{feed}/posts", {"text": "from the app"}, headers)
    return json.loads(response.read())["id"] if response.status < 400 else f"HTTP {response.status}"


def read_event_post_ids(device, query):
    """Returns the post IDs of the `post` events that arrive before 1 s of silence."""
    response, post_ids, event_name = open_request(device, "GET", f"/events?{query}", timeout=1), [], None
    if response.status >= 400:
        return f"HTTP {response.status}"
    try:
        for line in response:
            name, _, value = line.decode().strip().partition(":")
            event_name = value.strip() if name == "event" else event_name
            if name == "data" and event_name == "post":
                post_ids.append(json.loads(value)["id"])
    except TimeoutError:
        pass
    return post_ids


def read_posts(device, feed, cursor=""):
    posts = []
    while cursor is not None:
        page = device.call(
            "GET", f"/feeds/{feed}/posts?limit=1000" + (cursor and f"&after={urllib.parse.quote(cursor)}")
        )
        posts, cursor = posts + page["posts"], page["next"]
    return [{field: post[field] for field in POST_FIELDS} for post in posts]


def select_fields(rows, *fields):
    return sorted(([row.get(field) for field in fields] for row in rows), key=repr)


def read_snapshot(device):
    status, feeds = device.get_status(), device.call("GET", "/feeds")["feeds"]
    snapshot = {
        "status": [status.get(field) for field in ("identity", "key", "name", "is_revoked")],
        "feeds": select_fields(feeds, "id", "name", "role", "is_public", "post_count", "unread_count", "held_count"),
        "devices": select_fields(device.call("GET", "/devices")["devices"], "key", "level", "name", "is_revoked"),
        "apps": select_fields(device.call("GET", "/apps")["apps"], "key", "name", "feeds", "is_revoked"),
    }
    for feed in feeds:
        snapshot[f"posts of {feed['name']}"] = read_posts(device, feed["id"])
        members = device.call("GET", f"/feeds/{feed['id']}/members")["members"]
        snapshot[f"members of {feed['name']}"] = select_fields(members, "identity", "role", "name")
    return snapshot


def subtract_concealed_posts(snapshot, read_feed):
    """The old release counts deleted and hidden posts as unread. In read_feed, they precede the read marker."""
    for row in (row for row in snapshot["feeds"] if row[0] != read_feed):
        posts = [post for post in snapshot[f"posts of {row[1]}"] if post["identity"] != snapshot["status"][0]]
        row[5] -= sum(post["state"] in ("deleted", "hidden") for post in posts)


def compare(description, read_actual, expected, timeout=10):
    """Records a difference unless read_actual returns expected within timeout."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            actual = read_actual()
        except ApiError as error:
            actual = str(error)
        if actual == expected:
            return
        if time.monotonic() > deadline:
            break
        time.sleep(0.1)
    if isinstance(actual, list) and isinstance(expected, list):
        actual, expected = (
            [row for row in actual if row not in expected],
            [row for row in expected if row not in actual],
        )
    differences.append(f"{description}: got {str(actual)[:700]}, expected {str(expected)[:700]}")


def create_held_posts(cluster, device, feed, text):
    """Damages the post with `text` in the device's log, so that it holds the descendants until it next syncs."""
    device.process.terminate()
    device.process.wait()
    segment_path = device.data_directory / "store" / "00000001.log"
    content = segment_path.read_bytes()
    require(text.encode() in content, f"{segment_path.name} does not contain the text to damage")
    segment_path.write_bytes(content.replace(text.encode(), bytes(len(text.encode()))))
    device.arguments.append("--offline")
    cluster.start_node(device)
    device.arguments.pop()
    wait_until(
        lambda: open_request(device, "GET", f"/feeds/{feed}/posts?limit=1000").status == 200, "the feed is repaired"
    )
    wait_until(lambda: device.get_feed(feed)["held_count"] > 0, "the descendants are held")


def wait_until_saved(*devices):
    wait_until(lambda: all(device.get_status()["unsaved_count"] == 0 for device in devices), "all posts are saved", 20)


differences = []
with Cluster(4) as cluster:
    cluster.start_relays()
    alice, bob, carol, dave = map(cluster.create_person, ("Alice", "Bob", "Carol", "Dave"))
    garden, news = alice.create_feed("Garden 花园"), alice.create_feed("News", is_public=True)
    left_feed, unfollowed_feed = alice.create_feed("Left"), alice.create_feed("Unfollowed")
    laptop, stolen = cluster.link_device("laptop", alice), cluster.link_device("stolen", alice)
    for feed in (garden, news):
        alice.add_members(feed, [bob], "admin")
        alice.add_members(feed, [carol, dave])
    for feed in (left_feed, unfollowed_feed):
        alice.add_members(feed, [carol])
        carol.publish_post(feed, "before Carol went", wait_saved=True)
    carol.call("POST", f"/feeds/{left_feed}/leave")
    carol.call("DELETE", f"/feeds/{unfollowed_feed}/subscription")
    carol.call("PUT", "/profile", {"name": "Carol 陈"})
    app_token = alice.call("POST", "/apps", {"name": "bot", "feeds": [garden]})["token"]
    revoked_app = alice.call("POST", "/apps", {"name": "revoked bot", "feeds": [garden]})
    app_post_id = publish_as_app(alice, app_token, garden, "first key")
    publish_as_app(alice, revoked_app["token"], garden, "second key")
    alice.call("DELETE", f"/apps/{revoked_app['key']}")

    own_post_ids, carol_post_ids = {}, {}
    for feed in (garden, news):
        post_ids = own_post_ids[feed] = [alice.publish_post(feed, f"post {index} " + "é" * 90) for index in range(8)]
        carol_ids = carol_post_ids[feed] = [
            carol.publish_post(feed, f"by Carol {index} " + "c" * 90) for index in range(6)
        ]
        alice.publish_post(feed, "x" * 65_536)
        alice.publish_backlog(feed, 1500)
        dave.publish_post(feed, "by Dave")
        wait_for_convergence(feed, [alice, laptop, stolen, bob, carol, dave])
        bob.call("POST", f"/feeds/{feed}/posts", {"text": "a reply", "reply_to": post_ids[0]})
        for text in ("first edit " * 20, "second edit " * 20):
            alice.call("PATCH", f"/posts/{post_ids[0]}", {"text": text})
        laptop.call("PATCH", f"/posts/{post_ids[1]}", {"text": "ok"})
        alice.call("PATCH", f"/posts/{post_ids[2]}", {"text": "edited, then deleted " * 10})
        alice.call("DELETE", f"/posts/{post_ids[2]}")
        laptop.call("DELETE", f"/posts/{post_ids[3]}")
        for post_id, is_hidden in ((carol_ids[0], True), (carol_ids[1], True), (carol_ids[1], False)):
            bob.call("PUT", f"/posts/{post_id}/visibility", {"is_hidden": is_hidden})
    bob.call("PUT", f"/feeds/{garden}/read-marker")
    page = alice.call("GET", f"/feeds/{garden}/posts?limit=5")
    event_cursor, page_cursor = page["event_cursor"], page["next"]

    wait_until_saved(alice, laptop, bob, carol, dave)
    stolen.set_online(False)
    for feed in (garden, news):
        stolen.publish_post(feed, "by the thief")
        stolen.call("PATCH", f"/posts/{own_post_ids[feed][4]}", {"text": "edited by the thief"})
        stolen.call("DELETE", f"/posts/{own_post_ids[feed][5]}")
        bob.call("POST", f"/feeds/{feed}/revocations", {"identities": [dave.identity]})
    alice.call("DELETE", f"/devices/{stolen.key}")
    wait_until_saved(alice, bob)
    time.sleep(1)
    stolen.set_online(True)
    wait_until(
        lambda: all(any(post["text"] == "by the thief" for post in read_posts(bob, feed)) for feed in (garden, news)),
        "late posts arrive",
    )
    for feed in (garden, news):
        wait_for_convergence(feed, [alice, laptop, bob, carol])

    invite_ticket = alice.call("POST", f"/feeds/{garden}/invites", {"max_use_count": 2})["ticket"]
    withdrawn_invite = alice.call("POST", f"/feeds/{garden}/invites", {})
    alice.call("DELETE", f"/feeds/{garden}/invites/{withdrawn_invite['id']}")
    alice.set_online(False)
    erin = cluster.create_person("Erin")
    cluster.run_command("feed", "join", invite_ticket, "--data-dir", erin.data_directory)
    export_path = cluster.directory / "bob.tangle"
    cluster.run_command("export", export_path, "--data-dir", bob.data_directory)
    exported_posts = {feed: read_posts(bob, feed) for feed in (garden, news)}
    cluster.wait_for_replication()
    backup_directory = cluster.directory / "backup"
    cluster.run_command(
        "relay", "backup", "--data-dir", cluster.relays[0].data_directory, "--output-dir", backup_directory
    )

    tablet = cluster.link_device("tablet", bob)
    for feed in (garden, news):
        wait_for_convergence(feed, [bob, tablet])
    # In the previous release a damaged text may cost only that body. store_2_opens_whole has its held posts.
    if not IS_PREVIOUS_RELEASE:
        create_held_posts(cluster, tablet, garden, "by Carol 5 " + "c" * 90)
    carol.set_online(False)
    for feed in (garden, news):
        carol.publish_post(feed, "unsaved " * 20)
        carol.call("PATCH", f"/posts/{carol_post_ids[feed][2]}", {"text": "unsaved edit " * 20})
        carol.call("DELETE", f"/posts/{carol_post_ids[feed][3]}")
        unsaved_post_id = carol.publish_post(feed, "unsaved and deleted " * 20)
        carol.call("DELETE", f"/posts/{unsaved_post_id}")
    offline_feed = carol.create_feed("Created offline")
    carol.publish_post(offline_feed, "only on this device")
    snapshots = {label: read_snapshot(device) for label, device in cluster.devices.items()}
    for label, snapshot in snapshots.items():
        if RELEASE_NAME != "released":
            subtract_concealed_posts(snapshot, read_feed=garden if label == "bob" else None)
    # In the previous release, Bob's device has admitted Erin. Posts from before a member's grant are no longer unread.
    for row in (row for row in snapshots["erin"]["feeds"] if row[0] == garden):
        row[5] = 0
    unsaved_counts = {label: device.get_status()["unsaved_count"] for label, device in cluster.devices.items()}
    event_post_ids = read_event_post_ids(alice, f"feed={garden}&after={event_cursor}")
    paged_posts = read_posts(alice, garden, page_cursor)
    cluster.kill_nodes()

    cluster.binary = NEW_BINARY
    for node in [*cluster.devices.values(), *cluster.relays]:
        cluster.interrupt_first_starts(node)
    for label, device in cluster.devices.items():
        cluster.start_node(device)
        for name, expected in snapshots[label].items():
            compare(f"{label}: {name}", lambda: read_snapshot(device).get(name), expected, timeout=0)
        actual_count = device.get_status()["unsaved_count"]
        compare(
            f"{label}: unsaved_count {actual_count} covers {unsaved_counts[label]}",
            lambda: actual_count >= unsaved_counts[label],
            True,
            0,
        )
    compare(
        "events after a cursor",
        lambda: read_event_post_ids(alice, f"feed={garden}&after={event_cursor}"),
        event_post_ids,
        0,
    )
    compare("posts after a page cursor", lambda: read_posts(alice, garden, page_cursor), paged_posts, 0)
    compare("a repeated Idempotency-Key", lambda: publish_as_app(alice, app_token, garden, "first key"), app_post_id, 0)
    compare(
        "a revoked app's token", lambda: publish_as_app(alice, revoked_app["token"], garden, "third key"), "HTTP 403", 0
    )
    for device in cluster.devices.values():
        device.kill()

    cluster.run_command("relay", "check", "--data-dir", backup_directory)
    cluster.relays[0].wipe()
    cluster.run_command(
        "relay", "backup", "--data-dir", backup_directory, "--output-dir", cluster.relays[0].data_directory
    )
    cluster.start_relays()
    visitor = cluster.create_person("Visitor")
    visitor.follow_feed(news)
    compare("a new follower with the authors down", lambda: read_posts(visitor, news), exported_posts[news])
    for device in (alice, laptop, stolen, bob, tablet, carol, dave, erin):
        cluster.start_node(device)
    for label in ("alice", "laptop", "bob", "carol", "erin"):
        compare(f"{label}: unsaved_count", lambda: cluster.devices[label].get_status()["unsaved_count"], 0)
        compare(f"{label}: is_current", lambda: cluster.devices[label].get_status()["is_current"], True)
    compare("the pending request to join", lambda: erin.get_feed(garden)["role"], "writer")
    frank, grace = cluster.create_person("Frank"), cluster.create_person("Grace")
    for device, ticket, expected_role in (
        (grace, withdrawn_invite["ticket"], None),
        (frank, invite_ticket, "writer"),
        (grace, invite_ticket, None),
    ):
        try:
            device.call("POST", "/joins", {"ticket": ticket, "timeout_s": 10})
        except ApiError:
            pass
        compare(f"the role of {device.data_directory.name}", lambda: device.get_feed(garden)["role"], expected_role)

    compare(
        "a new post by the app",
        lambda: publish_as_app(alice, app_token, garden, "fourth key").startswith("HTTP"),
        False,
        0,
    )
    for feed in (garden, news):
        bob.publish_post(feed, "after the upgrade", wait_saved=True)
        alice.call("PATCH", f"/posts/{own_post_ids[feed][0]}", {"text": "edited after the upgrade"})
        bob.call("PUT", f"/posts/{carol_post_ids[feed][0]}/visibility", {"is_hidden": False})
    wait_until_saved(alice, bob)
    time.sleep(2)
    expected_posts = {feed: read_posts(alice, feed) for feed in (garden, news)}
    for feed, posts in expected_posts.items():
        unsaved_posts = snapshots["carol"][f"posts of {alice.get_feed(feed)['name']}"]
        changed_ids = (own_post_ids[feed][0], carol_post_ids[feed][0])
        compare(
            "posts that changed",
            lambda: [post for post in unsaved_posts if post not in posts and post["id"] not in changed_ids],
            [],
            0,
        )
        for device in (laptop, bob, tablet, carol, *((erin, frank) if feed == garden else (visitor,))):
            compare(f"{device.data_directory.name} agrees", lambda: read_posts(device, feed), posts)
    for device in (stolen, dave):
        compare(
            "a revoked reader",
            lambda: any(post["text"] == "after the upgrade" for post in read_posts(device, garden)),
            False,
            0,
        )
    expected_feeds = select_fields(carol.call("GET", "/feeds")["feeds"], "id", "name", "role", "post_count")
    for device in cluster.devices.values():
        device.kill()

    arguments = ("--recover", "--network", cluster.ticket)
    recovered = cluster.create_device("recovered", *arguments, stdin=carol.recovery_phrase)
    compare(
        "recovered feeds",
        lambda: select_fields(recovered.call("GET", "/feeds")["feeds"], "id", "name", "role", "post_count"),
        expected_feeds,
    )
    for feed, posts in expected_posts.items():
        compare("a recovered device with the authors down", lambda: read_posts(recovered, feed), posts)
    importer = cluster.create_device("importer", "--name", "Importer")
    cluster.run_command("import", export_path, "--data-dir", importer.data_directory)
    for feed, posts in exported_posts.items():
        importer.follow_feed(feed)
        if IS_PREVIOUS_RELEASE and feed == garden:
            # The importer has no key. In store_2_opens_whole, a member imports an encrypted feed.
            compare("the encrypted export", lambda: importer.read_post_ids(feed), [post["id"] for post in posts])
        else:
            compare("the export", lambda: read_posts(importer, feed), posts)

print("\n".join(differences) or "no differences")
sys.exit(bool(differences))
