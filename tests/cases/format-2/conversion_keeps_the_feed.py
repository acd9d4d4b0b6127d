# Requires: TANGLE_PREVIOUS_BINARY
"""A converted feed keeps its members, history, read markers and invites, also beside a device of the previous release.

Steps: an owner converts a feed with one command. An admin has the previous release: it posts, removes a member, and is then
upgraded. A newcomer uses an invite from before the conversion, and a member who was removed before it is reinstated.
Expected: upgraded devices list one feed with all posts, under both IDs. The earlier release stays current, is told to upgrade,
and its post and removal take effect for all. After its upgrade it shows the same feed.
"""

import os

import harness
from harness import Device, Network, require, run_command, wait_for_convergence, wait_until

os.environ.update(TANGLE_LISTEN="127.0.0.1:0", TANGLE_NO_DISCOVERY="true")


def list_texts(device: Device, feed: str) -> list[str]:
    return [post["text"] for post in device.call("GET", f"/feeds/{feed}/posts?before=end")["posts"]]


def list_roles(device: Device, feed: str) -> dict[str, str]:
    return {member["name"]: member["role"] for member in device.call("GET", f"/feeds/{feed}/members")["members"]}


with Network(3) as network:
    owner, writer, removed, newcomer = (network.create_person(name) for name in ("Wu", "Zhao", "Qian", "Sun"))
    find_binary, harness.find_binary = harness.find_binary, lambda _: os.environ["TANGLE_PREVIOUS_BINARY"]
    admin = network.create_person("Li")
    harness.find_binary = find_binary
    feed = owner.call("POST", "/feeds", {"name": "Garden", "format": 1})["id"]
    owner.add_members(feed, [writer, removed])
    owner.add_members(feed, [admin], "admin")
    ticket = owner.call("POST", f"/feeds/{feed}/invites", {})["ticket"]
    former = network.create_person("Zhou")
    owner.add_members(feed, [former])
    owner.call("POST", f"/feeds/{feed}/revocations", {"identities": [former.identity]})
    first_id = owner.publish_post(feed, "earlier", wait_saved=True)
    wait_for_convergence(feed, [owner, writer, removed, admin])
    writer.call("PUT", f"/feeds/{feed}/read-marker", {})
    roles = list_roles(owner, feed)

    run_command("tangle", "feed", "convert", "Garden", "--data-dir", owner.data_directory)
    summary = owner.get_feed(feed)
    successor = summary["id"]
    require((summary["format"], summary["predecessor"]) == (2, feed), f"the feed is {summary}")
    require(list_roles(owner, feed) == roles, f"the roles are {list_roles(owner, feed)}, not {roles}")
    wait_until(lambda: any("upgrade" in text for text in list_texts(admin, feed)), "the admin is told to upgrade")
    owner.call("POST", f"/feeds/{feed}/posts", {"text": "later", "reply_to": first_id})
    wait_until(lambda: list_texts(writer, feed)[-1:] == ["later"], "the writer shows the later post")
    names = [other["name"] for other in writer.call("GET", "/feeds")["feeds"]]
    require(names.count("Garden") == 1 and "" not in names, f"the writer lists {names}")
    require(writer.get_feed(successor)["unread_count"] == 2, f"the writer has {writer.get_feed(successor)}")

    admin.call("POST", f"/feeds/{feed}/revocations", {"identities": [removed.identity]})
    admin.publish_post(feed, "from the previous release", wait_saved=True)
    wait_until(lambda: "Qian" not in list_roles(owner, successor), "the removal reaches the successor")
    owner.publish_post(feed, "after the removal", wait_saved=True)
    wait_until(lambda: admin.get_status()["is_current"], "the previous release is current")
    newcomer.call("POST", "/joins", {"ticket": ticket})
    admin.kill()
    admin.start()

    texts = list_texts(owner, feed)
    require(
        [texts[0], *texts[2:]] == ["earlier", "from the previous release", "later", "after the removal"], str(texts)
    )
    names = [member["name"] for member in owner.call("GET", f"/feeds/{feed}/removed-members")["members"]]
    require(names == ["Qian", "Zhou"], f"the removed members are {names}")
    owner.call("POST", f"/feeds/{feed}/reinstatements", {"identity": "Zhou"})
    for device in (writer, newcomer, admin, former):
        wait_until(lambda: list_texts(device, feed) == texts, "each member shows all posts")
    require("after the removal" not in list_texts(removed, feed), "the removed member reads a later post")
    require(writer.call("GET", "/search?q=earlier")["posts"][0]["id"] == first_id, "the search lacks the history")
    require(not owner.get_status()["access_warnings"], f"the owner has {owner.get_status()['access_warnings']}")
