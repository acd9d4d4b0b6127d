"""An app of a feed's owner calls every route, with a token and then with its own key.

Steps: the owner has a shared feed with a member, a reaction, a report and an invite, and a feed outside the app's
scope. The routes come from the OpenAPI document, and each gets a valid body, for both feeds.
Expected: nothing that the owner or the member sees changes, and no answer has the other feed's name or text.
An app can still post, and set and clear a reaction of its own.
"""

import copy
import http.client
import json
import subprocess
import sys
import urllib.parse

from command_line import create_command
from devices import wait_until_saved
from harness import Device, Network, require, wait_for_convergence, wait_until

EMOJI, APP_EMOJI = map(urllib.parse.quote, "👍🌱")
QUERIES = {"/v1/search": "?q=diary", "/v1/feeds": "?include_unfollowed=true"}
# These create the app's own posts, or never end. Only the feed outside the scope gets them.
PUBLISHING_ROUTES = {"/v1/feeds/{feed}/posts", "/v1/feeds/{feed}/posts/batch", "/v1/feeds/{feed}/posts/upload"}
# These take their subject from a body that an app cannot have, or concern only the process that is called.
LOCAL_ROUTES = {
    "/v1/app-requests",
    "/v1/devices/links",
    "/v1/import",
    "/v1/network",
    "/v1/qr-codes",
    "/v1/repairs",
    "/v1/storage",
    "/v1/sync",
    "/v1/web-logins/redemptions",
}


def send_request(app: Device, method: str, path: str, body: dict | None = None) -> tuple[int, str]:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(app.api["url"]).netloc, timeout=60)
    headers = {"Authorization": f"Bearer {app.api['token']}", "Content-Type": "application/json"}
    connection.request(method, path, None if body is None else json.dumps(body), headers)
    response = connection.getresponse()
    return response.status, response.read().decode(errors="replace")


def create_bodies(feed: str, post: str) -> dict[str, dict]:
    person = {"identity": member.identity}
    return {
        "/v1/app-approvals": {"ticket": app_ticket, "feeds": [feed]},
        "/v1/apps": {"name": "second", "feeds": [feed]},
        "/v1/confirmations": {"ids": [post]},
        "/v1/conversations": person,
        "/v1/devices/invites": {},
        "/v1/feeds": {"name": "By the app"},
        "/v1/feeds/{feed}": {"name": "By the app", "is_muted": True},
        "/v1/feeds/{feed}/dismissals": {},
        "/v1/feeds/{feed}/grants": {"identities": [member.identity], "role": "admin"},
        "/v1/feeds/{feed}/invites": {},
        "/v1/feeds/{feed}/join-decisions": {"identities": [newcomer.identity], "is_approved": True},
        "/v1/feeds/{feed}/posts": {"text": "by the app"},
        "/v1/feeds/{feed}/posts/batch": {"posts": [{"text": "by the app"}]},
        "/v1/feeds/{feed}/posts/upload": {},
        "/v1/feeds/{feed}/reinstatements": person,
        "/v1/feeds/{feed}/restorations": {},
        "/v1/feeds/{feed}/revocations": {"identities": [member.identity], "remove_posts": True},
        "/v1/follow-requests": person,
        "/v1/joins": {"ticket": member_invite},
        "/v1/posts/{id}": {"text": "by the app"},
        "/v1/posts/{id}/reports": {"reason": "by the app"},
        "/v1/posts/{id}/visibility": {"is_hidden": True},
        "/v1/profile": {"name": "By the app"},
        "/v1/push-subscription": {},
        "/v1/reversals": {"ids": [post]},
    }


def call_every_route(app: Device) -> None:
    routes = [
        (method.upper(), template, "requestBody" in operation)
        for template, item in app.call("GET", "/openapi.json")["paths"].items()
        for method, operation in item.items()
        if template != "/v1/events" and (method == "get" or template not in LOCAL_ROUTES)
    ]
    # An app with its own directory may stop following, which would mask the other routes.
    routes.sort(key=lambda route: route[1].endswith(("/subscription", "/leave")))
    for method, template, has_body in routes:
        for feed, post in [(private_feed, private_post), (shared_feed, shared_post)]:
            if method == "POST" and template in PUBLISHING_ROUTES and feed == shared_feed:
                continue
            subject = {"invites": invite, "reports": report}.get(template.split("/")[-2], post)
            values = {"feed": feed, "id": subject, "index": 0, "emoji": EMOJI, "key": owner.key}
            path = template.format(identity=member.identity, **values) + QUERIES.get(template, "")
            body = create_bodies(feed, post)[template] if has_body else None
            _, text = send_request(app, method, path, body)
            require("diary" not in text.lower(), f"{method} {template} tells an app of another feed: {text[:200]}")


def read_state() -> dict:
    wait_until_saved(owner, member)
    wait_for_convergence(shared_feed, [owner, member])
    feed_paths = [f"/feeds/{feed}" for feed in (shared_feed, private_feed)]
    suffixes = ["posts", "members", "reports", "invites", "join-requests", "read-marker"]
    paths = [f"{path}/{suffix}" for path in feed_paths for suffix in suffixes] + ["/devices", "/apps", "/blocks"]
    state = {path: owner.call("GET", path) | {"event_cursor": None} for path in paths}
    fields = ("id", "name", "digest", "is_muted", "is_followed", "unread_count")
    state["feeds"] = [[feed[field] for field in fields] for feed in owner.call("GET", "/feeds")["feeds"]]
    return state | {"name": owner.get_status()["name"], "requests": member.call("GET", "/requests")}


with Network(3) as network:
    owner, member, newcomer = (network.create_person(name) for name in ("Owner", "Member", "Newcomer"))
    shared_feed, private_feed = owner.create_feed("Garden"), owner.create_feed("Diary")
    owner.add_members(shared_feed, [member])
    private_post = owner.publish_post(private_feed, "dear diary", wait_saved=True)
    owner.call("DELETE", f"/feeds/{owner.create_feed('Old diary')}/subscription")
    shared_post = owner.publish_post(shared_feed, "hello", wait_saved=True)
    owner.call("PUT", f"/posts/{shared_post}/reactions/{EMOJI}")
    wait_until(lambda: shared_post in member.read_post_ids(shared_feed), "the post arrives", 30)
    report = member.call("POST", f"/posts/{shared_post}/reports", {"reason": "diary"})["id"]
    member.publish_post(shared_feed, "unread", wait_saved=True)
    member_invite = member.call("POST", f"/feeds/{member.create_feed('Choir')}/invites", {})["ticket"]
    created_invite = owner.call("POST", f"/feeds/{shared_feed}/invites", {"needs_approval": True})
    invite = created_invite["id"]
    newcomer.call("POST", "/joins", {"ticket": created_invite["ticket"]})
    wait_until(lambda: owner.call("GET", f"/feeds/{shared_feed}/join-requests")["requests"], "the request arrives", 30)

    token_app = copy.copy(owner)
    token_app.api = owner.api | {"token": owner.call("POST", "/apps", {"name": "bot", "feeds": [shared_feed]})["token"]}
    directory = network.directory / "app"
    command = create_command(directory, "--json", "app", "request", "Rota", "--network", network.ticket)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
        try:
            app_ticket = json.loads(process.stdout.readline())["ticket"]
            owner.call("POST", "/app-approvals", {"ticket": app_ticket, "feeds": [shared_feed]})
            key_app = Device(directory, json.loads(process.stdout.readline()))
            process.wait(30)
        finally:
            process.kill()
    network.devices.append(key_app)
    key_app.start()

    for name, app in [("token", token_app), ("key", key_app)]:
        wait_for_convergence(shared_feed, [owner, app], 30)
        app.publish_post(shared_feed, f"by the app's {name}", wait_saved=True)
        for method, expected_count in [("PUT", 2), ("DELETE", 1)]:
            reactions = app.call(method, f"/posts/{shared_post}/reactions/{APP_EMOJI}")["reactions"]
            require(len(reactions) == expected_count, f"after {method} by the app's {name}: {reactions}")
        wait_until_saved(app)
        wait_for_convergence(shared_feed, [owner, app], 30)
        state_before = read_state()
        call_every_route(app)
        wait_until_saved(app)
        for device in (owner, member):
            device.set_online(False)
            device.set_online(True)
            device.call("GET", "/status?wait=current")
        changed = [path for path, value in read_state().items() if value != state_before[path]]
        if changed:
            sys.exit(f"the app's {name} has changed {changed}")
