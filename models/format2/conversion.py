"""Conversion: a feed of format 1 names a successor of format 2, which is a tangle of its own."""

from dataclasses import replace

from authority import is_same_removal
from citation import SeenList, View
from posts import ADMIN, APP, OWNER, RANKS, REVOCATION_KINDS, History, Post
from timeline import list_in_display_order

ROLE_NAMES = (None, "reader", "writer", "admin")


def find_conversion(old: View) -> Post | None:
    """Returns the post of the old feed that names the successor which devices follow."""
    authority, owner = old.authority, old.replica.posts[old.feed].identity

    def is_effective(post: Post) -> bool:
        root = authority.posts.get(str(post.successor))
        if root is None or not may_follow_feed(root, old.replica.posts[old.feed]):
            return False
        key_grant = authority.get_key_grant(post)
        return post.identity == owner and key_grant.rank > APP and not authority.is_cancelled(key_grant, old.held)

    posts = [post for post in list_in_display_order(old.replica, old.feed) if post.id in old.held]
    return next((post for post in reversed(posts) if is_effective(post)), None)


def may_follow_feed(root: Post, predecessor_root: Post) -> bool:
    """Anyone can name a predecessor, which brings its app keys into scope. Only its owner's successor is followed."""
    return (root.predecessor, root.identity) == (predecessor_root.id, predecessor_root.identity)


def list_converted_roles(old: View) -> dict[str, str | None]:
    """Returns the role that the owner grants to each member in the successor."""
    ranks = {name: old.authority.get_rank(old.feed, name, old.held) for name in old.list_members()}
    return {name: ROLE_NAMES[rank] for name, rank in ranks.items() if 0 < rank < OWNER}


def list_converted_seniors(old: View, member: str) -> tuple[str, ...]:
    """Returns the other admins who may remove the admin member in the old feed, without the owner."""
    authority, roles = old.authority, list_converted_roles(old)
    grants = authority.list_live_grants(old.feed, member, old.held)
    admins = [name for name, role in roles.items() if role == roles[member] == "admin" and name != member]
    removals = (Post("", "revoke", old.feed, name) for name in admins)
    return tuple(post.identity for post in removals if all(authority.has_seniority(post, grant) for grant in grants))


def get_base_history(old: View, new: View) -> History:
    return old.authority.get_history([str(new.replica.posts[new.feed].base)])


def list_later_removals(old: View, new: View) -> list[tuple[Post, str]]:
    """Returns each revocation outside the base's history with each member whose role it lowers, also by R3 or R4.

    The level of the returned post is the role that it leaves to that member.
    """
    authority, converted = old.authority, get_base_history(old, new)
    base_grants = {name: authority.list_live_grants(old.feed, name, converted) for name in old.list_members()}
    removals = []
    for post in old.list_posts(old.feed):
        if post.kind not in REVOCATION_KINDS or post.is_mirror or post.id in converted:
            continue
        removals += [(post, subject) for subject in post.subjects]
        for name, grants in base_grants.items():
            rank = max((grant.rank for grant in grants if not authority.cancels_grant(post, grant)), default=0)
            if name not in post.subjects and any(grant.rank > rank for grant in grants):
                removals.append((replace(post, level=ROLE_NAMES[rank]), name))
    return removals


def list_pending_removals(old: View, new: View) -> list[tuple[Post, str]]:
    """Returns each revocation of the old feed, with a subject, that an admin's device must copy into the successor."""
    authority, removals = old.authority, []
    for removal, subject in list_later_removals(old, new):
        is_live_key = not authority.is_cancelled(authority.get_key_grant(removal), old.held)
        has_notice = any(post.kind == "key_notice" for post in authority.list_ending_revocations(removal, old.held))
        is_admin = authority.get_rank(new.feed, removal.identity, new.held) >= ADMIN
        if (
            (is_live_key or has_notice)
            and not authority.is_late(removal, old.held)
            and (is_admin or removal.identity in removal.subjects)
            and needs_copy(old, new, removal, subject)
        ):
            removals.append((removal, subject))
    return removals


def list_copy_ids(new: View, removal: Post, subject: str) -> set[str]:
    """A post that subject signs is no copy, even if removal is its own resignation."""
    copy = replace(removal, identity="", operation=removal.id, subjects=(subject,))
    posts = new.authority.list_revocations(new.feed, subject, new.held)
    return {post.id for post in posts if is_same_removal(copy, post)}


def create_copy_seen_list(old: View, new: View, removal: Post, subject: str) -> SeenList:
    """A copy keeps a grant by subject only if the past of removal gives the grantee that role."""
    past = old.authority.get_past(removal)
    grants = (post for post in new.list_posts(new.feed) if post.kind == "grant" and post.identity == subject)
    unseen = {p.id for p in grants if old.authority.get_rank(old.feed, p.subjects[0], past) < RANKS[p.level]}
    return new.create_seen_list(subject, False, unseen)


def is_effective_copy(new: View, copy: Post, needs_seniority: bool) -> bool:
    """Whether copy is not late, and has seniority over the first grant of its subject in the successor if needed."""
    first_grant = new.authority.list_grants(new.feed, copy.subjects[0], new.held)[0]
    has_seniority = not needs_seniority or new.authority.has_seniority(copy, first_grant)
    return has_seniority and not new.authority.is_late(copy, new.held)


def needs_copy(old: View, new: View, removal: Post, subject: str) -> bool:
    authority = old.authority
    old_grants = authority.list_grants(old.feed, subject, old.held)
    was_senior = any(grant.rank == ADMIN and authority.cancels_grant(removal, grant) for grant in old_grants)
    copies = {i for i in list_copy_ids(new, removal, subject) if is_effective_copy(new, authority.posts[i], was_senior)}
    stale_grants = [
        grant
        for grant in authority.list_live_grants(new.feed, subject, new.held)
        if grant.rank > RANKS[removal.level] and copies.isdisjoint(authority.get_past(grant.post))
    ]
    is_permitted = was_senior or all(authority.has_seniority(removal, grant) for grant in stale_grants)
    is_member = bool(authority.list_grants(new.feed, subject, new.held))
    return is_member and is_permitted and (bool(stale_grants) or not copies)


def list_unconfirmed_members(old: View, new: View) -> set[str]:
    """Returns the members with a removal or grant in the old feed that awaits a copy or an admin's confirmation."""
    authority, converted, names = old.authority, get_base_history(old, new), set()
    for removal, name in list_later_removals(old, new):
        grants = authority.list_grants(old.feed, name, old.held)
        is_overruled = any(removal.id in authority.get_past(g.post) for g in grants if not g.post.is_mirror)
        is_lower = authority.get_rank(old.feed, name, old.held) < authority.get_rank(new.feed, name, new.held)
        if is_lower and not is_overruled and not list_copy_ids(new, removal, name):
            names.add(name)
    for name in new.list_members():
        if any(authority.is_cancelled(grant, new.held) for grant in authority.list_grants(new.feed, name, new.held)):
            continue
        for post, _ in authority.list_live_grants(old.feed, name, old.held):
            is_admin = authority.get_rank(new.feed, post.identity, new.held) >= ADMIN
            is_higher = RANKS[post.level] > authority.get_rank(new.feed, name, new.held)
            if is_admin and is_higher and not post.is_mirror and post.id not in converted:
                names.add(name)
    return names


def list_mirror_posts(old: View, new: View) -> list[tuple[str, str, str | None]]:
    """Returns the kind, subject and level of each post that gives the old feed the roles of the successor."""
    authority, pending = old.authority, {subject for _, subject in list_pending_removals(old, new)}
    pending |= list_unconfirmed_members(old, new)
    posts: list[tuple[str, str, str | None]] = []
    for name in (name for name in new.list_members() if name not in pending):
        old_rank, new_rank = (authority.get_rank(view.feed, name, view.held) for view in (old, new))
        if old_rank != new_rank:
            posts.append(("grant" if old_rank < new_rank else "revoke", name, ROLE_NAMES[new_rank]))
    return posts
