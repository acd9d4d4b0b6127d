"""Which control posts an honest device cites. This is a policy: no verdict depends on it."""

from collections import Counter

from posts import CONTENT_KINDS, Post
from replica import Replica
from timeline import list_control_posts

INITIAL_NOTICE_ALLOWANCE = 32


def is_self_issued(post: Post) -> bool:
    """Whether post is a control post that needs no admin role."""
    return post.kind in ("key_notice", "key_link") or (post.kind == "revoke" and post.identity in post.subjects)


def select_control_parents(replica: Replica, feed: str, feed_age_days: int, own_key: str = "") -> tuple[str, ...]:
    """Returns the heads of the clean control posts that keep each identity within its allowance.

    Only its own author's allowance can exclude a post, or one member could keep others' revocations uncited.
    An admin's grants and removals come first, and then the posts of live keys. The posts of own_key are exempt.
    """
    authority, history = replica.authority, replica.get_feed_history(feed, 2)
    candidates = [post for post in list_control_posts(replica, feed) if replica.is_clean(post)]
    candidates.sort(
        key=lambda post: (is_self_issued(post), authority.is_cancelled(authority.get_key_grant(post), history))
    )
    allowance, cited = INITIAL_NOTICE_ALLOWANCE + feed_age_days, {feed}
    counts: Counter[str] = Counter()
    for candidate in candidates:
        added = [replica.posts[post_id] for post_id in replica.graph.get_history([candidate]) - cited]
        added_counts = Counter(post.identity for post in added if is_self_issued(post))
        is_exempt = not is_self_issued(candidate) or candidate.key == own_key
        if is_exempt or (counts + added_counts)[candidate.identity] <= allowance:
            counts += added_counts
            cited |= {post.id for post in added}
    posts = [post for post in replica.posts.values() if post.id in cited and post.tangle == feed]
    parent_ids = {parent for post in posts for parent in post.parents}
    return tuple(post.id for post in posts if post.id not in parent_ids)


def select_content_parents(replica: Replica, control_parents: tuple[str, ...], heads: list[Post]) -> tuple[str, ...]:
    """Returns the clean content heads that add no control post to the past of control_parents."""
    cited = replica.graph.get_history(replica.posts[parent] for parent in control_parents)

    def adds_control_post(head: Post) -> bool:
        added = (replica.posts[post_id] for post_id in replica.graph.get_past(head) - cited)
        return any(post.is_lazy and post.kind not in CONTENT_KINDS for post in added)

    return tuple(head.id for head in heads if replica.is_clean(head) and not adds_control_post(head))


def plan_removals(
    replica: Replica, feed: str, subjects: tuple[str, ...], control_parents: tuple[str, ...]
) -> list[tuple[tuple[str, ...], tuple[str, ...]]]:
    """Returns the subjects and parents of each revoke that removes subjects. control_parents must be clean.

    A subject without a grant in their past gets its own revoke, because nobody cites a revoke with an unclean past.
    """
    authority = replica.authority
    cited = replica.graph.get_history(replica.posts[parent] for parent in control_parents)
    clean_subjects = tuple(subject for subject in subjects if authority.list_grants(feed, subject, cited))
    removals = [(clean_subjects, control_parents)] if clean_subjects else []
    for subject in (subject for subject in subjects if subject not in clean_subjects):
        grant = authority.list_grants(feed, subject, frozenset(replica.posts))[0]
        removals.append(((subject,), (*control_parents, grant.post.id)))
    return removals
