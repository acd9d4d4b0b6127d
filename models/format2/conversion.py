"""Conversion: a feed of format 1 names a successor of format 2, which is a tangle of its own."""

from dataclasses import replace

from authority import is_same_removal
from citation import View
from posts import ADMIN, APP, OWNER, RANKS, Post
from timeline import list_in_display_order

ROLE_NAMES = (None, "reader", "writer", "admin")


def find_conversion(old: View) -> Post | None:
    """Returns the post of the old feed that names the successor which devices follow."""
    authority, owner = old.authority, old.replica.posts[old.feed].identity

    def is_effective(post: Post) -> bool:
        root = authority.posts.get(str(post.successor))
        if root is None or (root.identity, root.predecessor) != (owner, old.feed):
            return False
        key_grant = authority.get_key_grant(post)
        return post.identity == owner and key_grant.rank > APP and not authority.is_cancelled(key_grant, old.held)

    posts = [post for post in list_in_display_order(old.replica, old.feed) if post.id in old.held]
    return next((post for post in reversed(posts) if is_effective(post)), None)


def list_converted_roles(old: View) -> dict[str, str | None]:
    """Returns the role that the owner grants to each member in the successor."""
    ranks = {name: old.authority.get_rank(old.feed, name, old.held) for name in old.list_members()}
    return {name: ROLE_NAMES[rank] for name, rank in ranks.items() if 0 < rank < OWNER}


def list_pending_removals(old: View, new: View) -> list[tuple[Post, str]]:
    """Returns each revoke of the old feed, with a subject, that an admin's device must copy into the successor."""
    authority = old.authority
    converted = authority.get_history([str(new.replica.posts[new.feed].base)])
    removals = []
    for removal in old.list_posts(old.feed):
        if removal.kind != "revoke" or removal.is_mirror or removal.id in converted:
            continue
        is_live_key = not authority.is_cancelled(authority.get_key_grant(removal), old.held)
        is_admin = authority.get_rank(new.feed, removal.identity, new.held) >= ADMIN
        if (
            is_live_key
            and not authority.is_late(removal, old.held)
            and (is_admin or removal.identity in removal.subjects)
        ):
            removals += [(removal, subject) for subject in removal.subjects if needs_copy(old, new, removal, subject)]
    return removals


def needs_copy(old: View, new: View, removal: Post, subject: str) -> bool:
    authority = old.authority
    copy = replace(removal, operation=removal.id, subjects=(subject,))
    copies = {
        post.id for post in authority.list_revocations(new.feed, subject, new.held) if is_same_removal(copy, post)
    }
    stale_grants = [
        grant
        for grant in authority.list_live_grants(new.feed, subject, new.held)
        if grant.rank > RANKS[removal.level] and copies.isdisjoint(authority.get_past(grant.post))
    ]
    old_grants = authority.list_grants(old.feed, subject, old.held)
    was_senior = any(grant.rank == ADMIN and authority.cancels_grant(removal, grant) for grant in old_grants)
    is_permitted = was_senior or all(authority.has_seniority(removal, grant) for grant in stale_grants)
    is_member = bool(authority.list_grants(new.feed, subject, new.held))
    return is_member and is_permitted and (bool(stale_grants) or not copies)


def list_mirror_posts(old: View, new: View) -> list[tuple[str, str, str | None]]:
    """Returns the kind, subject and level of each post that gives the old feed the roles of the successor."""
    authority, pending = old.authority, {subject for _, subject in list_pending_removals(old, new)}
    posts: list[tuple[str, str, str | None]] = []
    for name in (name for name in new.list_members() if name not in pending):
        old_rank, new_rank = (authority.get_rank(view.feed, name, view.held) for view in (old, new))
        if old_rank != new_rank:
            posts.append(("grant" if old_rank < new_rank else "revoke", name, ROLE_NAMES[new_rank]))
    return posts
