"""Which control posts an honest device cites. This is a policy: no verdict depends on it."""

from collections import Counter

from posts import Post
from replica import Replica
from timeline import list_control_posts

INITIAL_NOTICE_ALLOWANCE = 32


def is_self_issued(post: Post) -> bool:
    """Whether post is a control post that needs no admin role."""
    return post.kind in ("key_notice", "key_link") or (post.kind == "revoke" and post.identity in post.subjects)


def select_control_parents(replica: Replica, feed: str, feed_age_days: int) -> tuple[str, ...]:
    """Returns the heads of the clean control posts that keep each identity within its allowance.

    Only its own author's allowance can exclude a post, or one member could keep others' revocations uncited.
    An admin's grants and removals come first, and then the posts of live keys.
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
        if not is_self_issued(candidate) or (counts + added_counts)[candidate.identity] <= allowance:
            counts += added_counts
            cited |= {post.id for post in added}
    posts = [post for post in replica.posts.values() if post.id in cited and post.tangle == feed]
    parent_ids = {parent for post in posts for parent in post.parents}
    return tuple(post.id for post in posts if post.id not in parent_ids)
