"""Epochs. An announcement is a dense control_merge, which content names by a reference and not as a parent."""

from citation import View
from posts import REVOCATION_KINDS, Post
from replica import Replica


def list_held_revocations(view: View) -> list[Post]:
    """Returns the held revocations of the feed and of its members' keys."""
    posts = (post for tangle in (view.feed, *view.list_members()) for post in view.list_posts(tangle))
    return [post for post in posts if post.kind in REVOCATION_KINDS]


def is_epoch_usable(view: View, epoch: Post) -> bool:
    """Whether the device may encrypt under epoch. What it holds decides, and not the past of its post."""
    if epoch.id not in view.held:
        return False
    past = view.authority.get_past(epoch)
    return all(revocation.id in past for revocation in list_held_revocations(view))


def list_recipient_keys(replica: Replica, epoch: Post) -> set[str]:
    """Returns the live keys of the members in the past of epoch, as in format 1."""
    authority, past = replica.authority, replica.authority.get_past(epoch)
    members = {name for tangle, name in authority.grants if tangle == epoch.tangle}
    members = {name for name in members if authority.get_rank(epoch.tangle, name, past)}
    return {key for name, key in authority.grants if name in members and authority.get_rank(name, key, past)}
