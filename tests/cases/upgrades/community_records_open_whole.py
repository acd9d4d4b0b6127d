# Requires: root faketime
# Variants: --released
"""The records that release 0.2 added open whole, on the devices, on the relays and in the operator's directory.

The fixture has feeds of post format 2, a converted feed, reactions, a pin, a renamed feed, read markers, muting, a
report, a purge, a request for an approval, a conversation, a block, typed data, a search index and a push subscription.
Its three relays have a roster of format 2 with a weight and a replaced operator key, and policy decisions.
The roster names fixed ports, so this needs a private network namespace. Invites and push registrations expire, so the
processes run with the clock at which the fixture was written.

Steps:
1. Each device starts offline, and repeats its recorded responses. A response may have gained fields.
2. The relays start. They repeat the recorded output of the operator's commands. A copied directory counts as a
   restored one and starts a new fleet log, so the tests of tangle-fleet pin that format.
3. A mention notifies a stopped device, and a device that has never synced reads the feeds with their authors stopped.

`--released` takes the fixture that 5e1c89f8 wrote. `--write DIRECTORY` writes a fixture with the present build.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.parse
from pathlib import Path
from typing import Any

from conversions import convert_feed, create_format_1_feed
from harness import Device, Network, Node, require, run_command, wait_for_convergence, wait_until
from push_service import PushService

from admission import wait_until_saved

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")
FIXTURE_NAME = "5e1c89f8/community" if "--released" in sys.argv else "community"
FIXTURE_DIRECTORY = Path(__file__).resolve().parents[3] / "crates/tangle/tests/fixtures/version-5" / FIXTURE_NAME
RELAY_COUNT = 3
PUSH_PORT = 19_000
DEVICE_PATHS = ["/feeds", "/devices", "/apps", "/requests", "/blocks", "/notifications", "/joins", "/push-subscription"]
SEARCH_PATHS = [f"/search?q={urllib.parse.quote(query)}" for query in ("tomatoes", "梯子", "pills")]
FEED_ROUTES = ["posts", "members", "read-marker"]
ADMIN_ROUTES = ["invites", "join-requests", "removed-members", "reports"]
# These depend on the connection or on the process, and not on the directory.
VOLATILE_FIELDS = {"awaits_approval", "is_current", "event_cursor"}


def remove_volatile_fields(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: remove_volatile_fields(item) for name, item in value.items() if name not in VOLATILE_FIELDS}
    return [remove_volatile_fields(item) for item in value] if isinstance(value, list) else value


def list_differences(actual: Any, expected: Any, location: str) -> list[str]:
    """Ignores the fields that only `actual` has."""
    if isinstance(actual, dict) and isinstance(expected, dict):
        items = [(actual.get(name, "absent"), item, f"{location}.{name}") for name, item in expected.items()]
    elif isinstance(actual, list) and isinstance(expected, list) and len(actual) == len(expected):
        items = [(actual[index], item, f"{location}[{index}]") for index, item in enumerate(expected)]
    else:
        return [] if actual == expected else [f"{location} is {actual!r:.300}, expected {expected!r:.300}"]
    return [difference for item in items for difference in list_differences(*item)]


def require_match(actual: Any, expected: Any, location: str) -> None:
    differences = list_differences(actual, expected, location)
    require(not differences, "\n".join(differences))


def read_responses(device: Device) -> dict[str, Any]:
    paths = DEVICE_PATHS + SEARCH_PATHS
    for feed in device.call("GET", "/feeds")["feeds"]:
        routes = FEED_ROUTES + ADMIN_ROUTES * (feed["role"] == "owner")
        paths += [f"/feeds/{feed['id']}/{route}" for route in routes]
    return {path: remove_volatile_fields(device.call("GET", path)) for path in paths}


def read_feed_state(device: Device, feed: str) -> dict[str, Any]:
    """Returns what all members agree on."""
    summary = device.get_feed(feed)
    posts = device.call("GET", f"/feeds/{feed}/posts")["posts"] if summary["digest"] else []
    return {field: summary.get(field) for field in ("name", "description", "pinned_posts", "format", "digest")} | {
        "posts": [[post["id"], post["state"], post["text"], post.get("data")] for post in posts],
        "reactions": [[entry["emoji"], entry["count"]] for post in posts for entry in post.get("reactions", [])],
    }


def run_network_command(network_directory: Path, *arguments: Any) -> Any:
    return json.loads(run_command("tangle", "network", *arguments, "--network-dir", network_directory, "--json"))


def read_network_state(network_directory: Path, identity: str) -> dict[str, Any]:
    status = run_network_command(network_directory, "status", "--wait", "1m")
    return {
        "roster_version": status["roster_version"],
        "relays": [[report[field] for field in ("key", "address", "weight")] for report in status["relays"]],
        "keys": run_network_command(network_directory, "keys"),
        "policy": run_network_command(network_directory, "policy"),
        "sponsors": [
            link["identity"] for link in run_network_command(network_directory, "sponsors", identity)["chain"]
        ],
    }


def stop_node(node: Node) -> None:
    node.process.terminate()
    node.process.wait()


def configure_network(network: Network, push_origin: str) -> Path:
    """Returns the directory of the new operator key."""
    for relay in network.relays:
        stop_node(relay)
        path = Path(relay.arguments[-1])
        path.write_text(f'push_origins = ["{push_origin}"]\n{path.read_text()}')
        relay.start()
    directory, operator_directory = network.directory / "config", network.directory / "operator"
    address = run_network_command(directory, "status", "--wait", "1m")["relays"][0]["address"]
    run_network_command(directory, "set-weight", address, 4000)
    run_network_command(directory, "create-key", "status", "--output-dir", network.directory / "status-key")
    run_network_command(directory, "create-key", "operator", "--output-dir", operator_directory)
    return operator_directory


def write_feed_records(owner: Device, member: Device, spammer: Device, feed: str) -> None:
    post = owner.publish_post(feed, "The tomatoes are in")
    owner.call("POST", f"/feeds/{feed}/posts", {"text": "Wednesday", "type": "rota.shift", "data": {"day": 3}})
    spam_posts = [spammer.publish_post(feed, text) for text in ("cheap pills", "more pills")]
    wait_until(lambda: all(len(device.read_timeline(feed)) == 4 for device in (owner, member)), "the posts arrive")
    member.call("PUT", f"/feeds/{feed}/read-marker")
    member.call("PUT", f"/posts/{post}/reactions/{urllib.parse.quote('👍')}")
    member.call("POST", f"/feeds/{feed}/posts", {"text": "借一下梯子", "reply_to": post})
    for reported_post in (post, spam_posts[0]):
        member.call("POST", f"/posts/{reported_post}/reports", {"reason": "advertising"})
    owner.call("PUT", f"/posts/{post}/pin")
    owner.call("PATCH", f"/feeds/{feed}", {"name": f"Feed {feed[:4]}", "description": "No advertising"})
    owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [spammer.identity], "remove_posts": True})
    owner.publish_post(feed, "@Member this is unread")


def write_fixture(output_directory: Path) -> None:
    service = PushService(PUSH_PORT)
    with Network(RELAY_COUNT) as network:
        operator_directory = configure_network(network, service.origin)
        names = ("Owner", "Member", "Spammer", "Reader")
        owner, member, spammer, reader = (network.create_stranger(name) for name in names)
        run_network_command(operator_directory, "vouch", owner.identity)
        wait_until_saved(reader, "the reader")
        contact = reader.get_status()["contact"]
        stop_node(reader)
        options = [{"format": 1}, {"format": 2}, {"format": 2, "is_public": True}]
        feeds = [owner.call("POST", "/feeds", {"name": "Garden"} | option)["id"] for option in options]
        for feed in feeds:
            owner.add_members(feed, [member, spammer])
            write_feed_records(owner, member, spammer, feed)
        converted_feed = create_format_1_feed(owner, [member, spammer])
        owner.publish_post(converted_feed, "tomatoes before the conversion", wait_saved=True)
        feeds.append(convert_feed(owner, converted_feed, [member, spammer]))
        member.publish_post(feeds[-1], "tomatoes after the conversion")
        for feed in feeds:
            owner.call("POST", f"/feeds/{feed}/grants", {"identities": [contact], "role": "reader"})

        conversation = owner.call("POST", "/conversations", {"identity": member.identity})["id"]
        owner.publish_post(conversation, "a private message")
        member.call("POST", "/follow-requests", {"identity": owner.identity})
        member.call("PUT", f"/blocks/{spammer.identity}")
        member.call("PATCH", f"/feeds/{feeds[2]}", {"is_muted": True})
        member.call("PUT", "/push-subscription", service.create_subscription("/member"))
        invite = {"needs_approval": True, "expires_in_s": 86_400}
        applicant = network.create_stranger("Applicant")
        applicant.call("POST", "/joins", {"ticket": owner.call("POST", f"/feeds/{feeds[0]}/invites", invite)["ticket"]})
        wait_until(lambda: owner.call("GET", f"/feeds/{feeds[0]}/join-requests")["requests"], "the request arrives")
        devices = {"owner": owner, "member": member, "applicant": applicant}
        for name, device in devices.items():
            wait_until_saved(device, name)
        for device in (owner, member):
            wait_until(lambda device=device: device.call("GET", "/requests")["requests"], "the request arrives")
        for feed in feeds:
            wait_for_convergence(feed, [owner, member])
        run_network_command(operator_directory, "block", "identity", spammer.identity)

        expected = {"member": member.identity, "devices": {}}
        for name, device in devices.items():
            run_command("tangle", "sync", "--data-dir", device.data_directory)
            device.set_online(False)
            wait_until(
                lambda device=device: device.call("GET", SEARCH_PATHS[0])["is_complete"], "the index is complete"
            )
            expected["devices"][name] = read_responses(device)
        expected["feeds"] = {feed: read_feed_state(owner, feed) for feed in feeds}
        expected["network"] = read_network_state(operator_directory, member.identity)
        for node in [*devices.values(), *network.relays]:
            stop_node(node)
        directories = {name: device.data_directory for name, device in (devices | {"reader": reader}).items()}
        directories |= {f"relay-{index}": relay.data_directory for index, relay in enumerate(network.relays)}
        directories |= {"network": network.directory / "config", "operator": operator_directory}
        for name, directory in directories.items():
            shutil.copytree(
                directory, output_directory / name, ignore=shutil.ignore_patterns("api.json", "listen-port")
            )
    expected["unix_time_s"] = int(time.time())
    (output_directory / "expected.json").write_text(json.dumps(expected, ensure_ascii=False))


def set_child_clock(unix_time_s: int) -> None:
    """Makes the wall clock of all later child processes continue from `unix_time_s`."""
    library = subprocess.check_output(["faketime", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    offset = f"{unix_time_s - int(time.time()):+d}"
    os.environ.update(LD_PRELOAD=library, FAKETIME=offset, FAKETIME_DONT_FAKE_MONOTONIC="1")


def check_fixture(stack: contextlib.ExitStack) -> None:
    directory = shutil.copytree(FIXTURE_DIRECTORY, Path(stack.enter_context(tempfile.TemporaryDirectory())) / "fixture")
    expected = json.loads((directory / "expected.json").read_text())
    set_child_clock(expected["unix_time_s"] + 60)

    def start_node(node: Node) -> None:
        stack.callback(node.kill)
        node.start()

    def start_device(name: str) -> Device:
        device = Device(directory / name, {"identity": None, "key": None})
        device.arguments.append("--offline")
        start_node(device)
        return device

    for name, responses in expected["devices"].items():
        device = start_device(name)
        wait_until(lambda device=device: device.call("GET", SEARCH_PATHS[0])["is_complete"], "the index is complete")
        require_match(read_responses(device), responses, name)
        device.kill()

    service = PushService(PUSH_PORT)
    for index in range(RELAY_COUNT):
        config = directory / "network" / f"relay-{index}.toml"
        start_node(Node(directory / f"relay-{index}", ["relay", "--config", str(config)]))
    state = read_network_state(directory / "operator", expected["member"])
    require_match(state, expected["network"], "network")

    reader = start_device("reader")
    reader.set_online(True)
    for feed, feed_state in expected["feeds"].items():
        reader.follow_feed(feed)
        wait_until(lambda: read_feed_state(reader, feed) == feed_state, f"the reader shows {feed_state}", 30)

    owner = start_device("owner")
    owner.set_online(True)
    owner.publish_post(next(iter(expected["feeds"])), "@Member hello", wait_saved=True)
    wait_until(lambda: "/member" in service.paths, "the stored push registration is used", 20)


if "--write" in sys.argv:
    write_fixture(Path(sys.argv[-1]))
else:
    with contextlib.ExitStack() as exit_stack:
        check_fixture(exit_stack)
