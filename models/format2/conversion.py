"""Conversion of a feed of format 1: the owner grants the roles again, and admins mirror later removals."""

from posts import ADMIN, OWNER, RANKS, Post
from replica import Replica


def list_converted_roles(replica: Replica, feed: str) -> dict[str, str]:
    """Returns the role that the owner grants to each member in format 2."""
    authority, history = replica.authority, replica.get_feed_history(feed, 1)
    members = [subject for tangle, subject in authority.grants if tangle == feed]
    ranks = {member: authority.get_rank(feed, member, history) for member in members}
    return {member: ("reader", "writer", "admin")[rank - 1] for member, rank in ranks.items() if 0 < rank < OWNER}


def list_unmirrored_removals(replica: Replica, feed: str, source_version: int) -> list[tuple[Post, str]]:
    """Returns each removal in source_version, with a subject, that the other format has yet to take over.

    A mirror references its source, and a converted grant references the heads of format 1 that the owner held.
    A post of format 1 has its references in its body.
    """
    authority = replica.authority
    source, other = (replica.get_feed_history(feed, version) for version in (source_version, 3 - source_version))
    removals = []
    for removal in authority.list_revocations(feed, source):
        if not other.isdisjoint(removal.references):  # It is a mirror itself.
            continue
        is_live_key = not authority.is_cancelled(authority.get_key_grant(removal), source | other)
        is_admin = min(authority.get_rank(feed, removal.identity, history) for history in (source, other)) >= ADMIN
        for subject in removal.subjects if is_live_key and (is_admin or removal.identity in removal.subjects) else ():
            kept_rank = max(RANKS[removal.level], authority.get_rank(feed, subject, source))
            stale_grants = [
                grant for grant in authority.list_live_grants(feed, subject, other) if grant.rank > kept_rank
            ]
            if any(not has_seen_removal(replica, grant.post, removal) for grant in stale_grants):
                removals.append((removal, subject))
    return removals


def has_seen_removal(replica: Replica, grant: Post, removal: Post) -> bool:
    history = (replica.posts[post_id] for post_id in replica.graph.get_history([grant]))
    references = (replica.posts[other] for post in history for other in post.references if other in replica.posts)
    return removal.id in replica.graph.get_history(references)
