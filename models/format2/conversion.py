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
            source_grants = authority.list_grants(feed, subject, source)
            was_senior = any(grant.rank == ADMIN and authority.cancels_grant(removal, grant) for grant in source_grants)
            is_permitted = was_senior or all(authority.has_seniority(removal, grant) for grant in stale_grants)
            if is_permitted and any(not has_seen_removal(replica, grant.post, removal) for grant in stale_grants):
                removals.append((removal, subject))
    return removals


def list_unmirrored_key_revocations(replica: Replica, feed: str, source_version: int) -> list[Post]:
    """Returns each revoke_key in the history of source_version that needs a key_notice in the other format.

    Before a conversion these are the owner's, whose role proof is the root in both formats.
    """
    authority, graph = replica.authority, replica.graph
    source = replica.get_feed_history(feed, source_version)
    other = replica.get_feed_history(feed, 3 - source_version) | {feed}
    notices = [post for post in authority.list_revocations(feed, other) if post.kind == "key_notice"]
    return [
        post
        for post in replica.posts.values()
        if post.kind == "revoke_key"
        and post.id in source
        and replica.is_valid(post)
        and any(
            post.id not in graph.get_past(grant.post) for grant in authority.list_live_grants(feed, post.tangle, other)
        )
        and not any(notice.identity == post.tangle and post.id in graph.get_past(notice) for notice in notices)
    ]


def has_seen_removal(replica: Replica, grant: Post, removal: Post) -> bool:
    history = (replica.posts[post_id] for post_id in replica.graph.get_history([grant]))
    references = (replica.posts[other] for post in history for other in post.references if other in replica.posts)
    return removal.id in replica.graph.get_history(references)
