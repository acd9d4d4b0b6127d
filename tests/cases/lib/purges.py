"""Sets up a feed with a spammer, and purges and reinstates that person."""

from collections import Counter
from typing import Any

from harness import Device, Network, wait_for_convergence


def create_spammed_feed(network: Network, post_count: int) -> tuple[str, Device, Device, Device]:
    """Returns the feed, its owner, an admin and the spammer. All three have the spammer's post_count posts."""
    owner, admin, spammer = (network.create_person(name) for name in ("Owner", "Admin", "Spammer"))
    feed = owner.create_feed("Garden")
    owner.add_members(feed, [admin], "admin")
    owner.add_members(feed, [spammer])
    for _ in range(post_count):
        spammer.publish_post(feed, "spam", wait_saved=True)
    wait_for_convergence(feed, [owner, admin, spammer], 30)
    return feed, owner, admin, spammer


def remove_member(admin: Device, feed: str, member: Device, remove_posts: bool) -> None:
    admin.call("POST", f"/feeds/{feed}/revocations", {"identities": [member.identity], "remove_posts": remove_posts})


def reinstate_member(admin: Device, feed: str, member: Device) -> Any:
    return admin.call("POST", f"/feeds/{feed}/reinstatements", {"identity": member.identity})


def count_states(device: Device, feed: str) -> dict[str, int]:
    """Counts the states of the first 1,000 posts."""
    return dict(Counter(post["state"] for post in device.call("GET", f"/feeds/{feed}/posts?limit=1000")["posts"]))
