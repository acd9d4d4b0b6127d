"""Epochs. An announcement is a control_merge, which content names by a reference and not as a parent."""

from citation import View
from posts import REVOCATION_KINDS, Post
from replica import Replica


def list_held_revocations(view: View) -> list[Post]:
    """Returns the held revocations of the feed and of its current members' keys."""
    members = [name for name in view.list_members() if view.authority.get_rank(view.feed, name, view.held)]
    posts = (post for tangle in (view.feed, *members) for post in view.list_posts(tangle))
    return [post for post in posts if post.kind in REVOCATION_KINDS]


def is_epoch_verified(view: View, epoch_id: str) -> bool:
    """Whether view.held has the dense post that delivered the secret, and so each revocation that its sender held.

    The check of a share against the commitment is taken as done.
    """
    if epoch_id not in view.held:
        return False
    is_shared = any(post.kind == "control_merge" and post.epoch == epoch_id for post in view.list_posts(view.feed))
    return is_shared or not view.replica.posts[epoch_id].is_private


def may_seal_to_members(view: View) -> bool:
    """Whether the device may use, announce or share an epoch that other keys have. Otherwise it uses a private one."""
    epoch_ids = {post.epoch for post in view.list_posts(view.feed) if post.epoch} - view.unopened_epoch_ids
    return view.has_control_posts and all(is_epoch_verified(view, epoch_id) for epoch_id in epoch_ids)


def is_epoch_usable(view: View, epoch: Post) -> bool:
    """Whether the device may encrypt under the shared epoch. What it holds decides, and not the past of its post."""
    if epoch.id not in view.held or epoch.is_private or not may_seal_to_members(view):
        return False
    past = view.authority.get_past(epoch)
    return all(revocation.id in past for revocation in list_held_revocations(view))


def list_recipient_keys(replica: Replica, epoch: Post) -> set[str]:
    """Returns the live keys of the members in the past of epoch, as in format 1."""
    if epoch.is_private:
        return {epoch.key, replica.posts[epoch.identity].key}
    authority, past = replica.authority, replica.authority.get_past(epoch)
    members = {name for tangle, name in authority.grants if tangle == epoch.tangle}
    members = {name for name in members if authority.get_rank(epoch.tangle, name, past)}
    return {key for name, key in authority.grants if name in members and authority.get_rank(name, key, past)}
