"""Converts a feed to post format 2."""

from harness import Device, wait_for_convergence, wait_until


def create_format_1_feed(owner: Device, members: list[Device]) -> str:
    feed = owner.call("POST", "/feeds", {"name": "Garden", "format": 1})["id"]
    if members:
        owner.add_members(feed, members)
    return feed


def convert_feed(owner: Device, feed: str, members: list[Device]) -> str:
    """Returns the successor, once all members show it."""
    successor = owner.call("POST", f"/feeds/{feed}/conversion")["id"]
    wait_until(lambda: all(member.get_feed(feed)["id"] == successor for member in members), "members convert", 30)
    wait_for_convergence(successor, [owner, *members], 30)
    return successor
