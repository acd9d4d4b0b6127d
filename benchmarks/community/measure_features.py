"""Times the feature that the argument names, with 10 and with 5,000 items, on the build in CARGO_TARGET_DIR/release."""

import sys
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parents[2] / "tests/cases/lib"))
sys.path.insert(0, str(Path(__file__).parents[2] / "tests/cases/community"))
from harness import Device, Network, wait_for_convergence, wait_until  # noqa: E402
from push_beside_previous_release import PRIVATE_KEY, PUBLIC_KEY, PushService  # noqa: E402


def time_call(label: str, call: Callable[[], Any]) -> Any:
    start_time = time.monotonic()
    result = call()
    print(f"{label}: {(time.monotonic() - start_time) * 1000:.0f} ms", flush=True)
    return result


def create_feed(network: Network, post_format: int) -> tuple[str, list[Device]]:
    devices = [network.create_person(name) for name in ("Owner", "Author", "Member")]
    feed = devices[0].call("POST", "/feeds", {"name": "Garden", "format": post_format})["id"]
    devices[0].add_members(feed, devices[1:])
    return feed, devices


def measure_purge(network: Network, post_format: int, post_count: int) -> None:
    feed, devices = create_feed(network, post_format)
    (owner, spammer, member), path, label = devices, f"/feeds/{feed}", f"format {post_format}, {post_count} posts"
    spammer.publish_backlog(feed, post_count)
    wait_for_convergence(feed, devices, 120)
    request = {"identities": ["Author"], "remove_posts": True}
    change = time_call(f"{label}, purge", lambda: owner.call("POST", f"{path}/revocations", request))
    assert change["removed_post_count"] == post_count, change
    time_call(f"{label}, until a member has it", lambda: wait_for_convergence(feed, [owner, member], 120))
    for name in "first", "second":
        page = time_call(
            f"{label}, {name} page", lambda: member.call("GET", f"{path}/posts?before=end&omit_purged=true")
        )
        assert page["posts"] == [], page
    result = time_call(f"{label}, undo", lambda: owner.call("POST", f"{path}/reinstatements", {"identity": "Author"}))
    assert result == {"restored_post_count": post_count, "missing_post_count": 0}, result
    wait_until(lambda: member.call("GET", f"{path}/posts?limit=1")["posts"][0]["state"] == "original", "the texts", 120)


def measure_reports(network: Network, post_format: int, report_count: int) -> None:
    feed, devices = create_feed(network, post_format)
    (owner, author, member), label = devices, f"format {post_format}, {report_count} reports"
    post = author.publish_post(feed, "text")
    wait_for_convergence(feed, devices)
    time_call(f"{label}, all", lambda: [member.call("POST", f"/posts/{post}/reports", {}) for _ in range(report_count)])
    wait_for_convergence(feed, devices, 120)
    for name in "first", "second":
        reports = time_call(f"{label}, {name} list", lambda: owner.call("GET", f"/feeds/{feed}/reports"))["reports"]
        assert len(reports) == min(report_count, 20), reports


def measure_requests(network: Network, post_format: int, request_count: int) -> None:
    feed, devices = create_feed(network, post_format)
    (owner, sender, recipient), label = devices, f"format {post_format}, {request_count} requests"
    for _ in range(request_count):
        sender.call("POST", "/follow-requests", {"identity": "Owner", "feed": feed})
    wait_for_convergence(feed, devices, 120)
    for name in "first", "second":
        requests = time_call(f"{label}, {name} list of another member", lambda: recipient.call("GET", "/requests"))
        assert requests == {"requests": []}, requests
    time_call(f"{label}, start", lambda: sender.call("POST", "/conversations", {"identity": "Member"}))
    has_request = lambda: len(recipient.call("GET", "/requests")["requests"]) == 1  # noqa: E731
    time_call(f"{label}, until its recipient lists it", lambda: wait_until(has_request, "the request"))
    assert len(owner.call("GET", "/requests")["requests"]) == 1


def measure_push(network: Network, post_format: int, feed_count: int) -> None:
    service, feed_count = PushService(), min(feed_count, 1000)
    for index, relay in enumerate(network.relays):
        path = network.directory / f"config/relay-{index}.toml"
        path.write_text(f'push_origins = ["{service.origin}"]\n' + path.read_text())
        relay.kill()
        relay.start()
    feed, devices = create_feed(network, post_format)
    (_, author, member), label = devices, f"format {post_format}, {feed_count} feeds"
    for index in range(feed_count - 2):
        member.create_feed(f"Feed {index}")
    subscription = {
        "endpoint": f"{service.origin}/member",
        "keys": {"p256dh": PUBLIC_KEY, "auth": "A" * 22},
        "vapid_keys": {"public_key": PUBLIC_KEY, "private_key": PRIVATE_KEY},
    }
    time_call(f"{label}, subscribe", lambda: member.call("PUT", "/push-subscription", subscription))
    time.sleep(10)

    def mention_member() -> None:
        author.call("POST", f"/feeds/{feed}/posts", {"text": "@Member"})
        wait_until(lambda: service.paths, "the push request")

    time_call(f"{label}, from a mention to the push request", mention_member)
    time_call(f"{label}, list", lambda: member.call("GET", "/notifications"))


def measure_reactions(network: Network, post_format: int, reaction_count: int) -> None:
    feed, devices = create_feed(network, post_format)
    (_, author, member), label = devices, f"format {post_format}, {reaction_count} reactions"
    author.publish_backlog(feed, 100)
    wait_for_convergence(feed, devices)
    emoji = [urllib.parse.quote(chr(0x1F600 + index)) for index in range(50)]
    paths = [f"/posts/{post}/reactions/{name}" for name in emoji for post in author.read_post_ids(feed)]
    time_call(f"{label}, all", lambda: [author.call("PUT", path) for path in paths[:reaction_count]])
    wait_for_convergence(feed, devices, 120)
    for name in "first", "second":
        page = time_call(f"{label}, {name} page of 100", lambda: member.call("GET", f"/feeds/{feed}/posts?limit=100"))
        posts = page["posts"]
        assert sum(len(post["reactions"]) for post in posts) == min(reaction_count, 20 * 100), posts
    time_call(f"{label}, pin", lambda: devices[0].call("PUT", f"/posts/{posts[0]['id']}/pin"))
    time_call(f"{label}, rename", lambda: devices[0].call("PATCH", f"/feeds/{feed}", {"name": "New"}))


MEASUREMENTS = {
    "purge": measure_purge,
    "reports": measure_reports,
    "requests": measure_requests,
    "push": measure_push,
    "reactions": measure_reactions,
}

if __name__ == "__main__":
    for post_format in 1, 2:
        for count in 10, 5000:
            with Network(3) as network:
                MEASUREMENTS[sys.argv[1]](network, post_format, count)
