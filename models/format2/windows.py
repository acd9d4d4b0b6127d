"""What a peer sends or keeps for a page or a window, and how two windows are reconciled."""

import hashlib
from collections.abc import Iterable

from graph import Evidence
from posts import CONTENT_KINDS, Order, Post, Verdict
from replica import Replica
from timeline import find_chain_path, get_order, list_changes, list_control_posts, list_label_sources

Item = tuple[Order, str]


def collect_bundle(replica: Replica, posts: list[Post]) -> Evidence:
    """Returns all that decides the verdicts, labels and outcomes of posts. A receiver commits a bundle atomically."""
    bundle, graph = Evidence(), replica.graph
    for target in posts:
        group = [target, *list_changes(replica, target)]
        authors = {post.identity for post in group}
        for post in group:
            bundle.extend(graph.find_evidence(post, authors))
        for post in (post for post in group if post.is_lazy):
            for source in list_label_sources(replica, post):
                bundle.extend(graph.find_evidence(source, authors))
                paths = {link for head in source.seen_heads for link in find_chain_path(replica, head, post)}
                bundle.extend(Evidence(paths, paths))
    return bundle


def get_window_order(post: Post) -> Order:
    """A change belongs to the window of its target, whenever it was written."""
    return post.target_order if post.target and post.version == 2 else get_order(post)


def list_window(replica: Replica, feed: str, start: Order) -> list[Post]:
    """Returns what a digest covers. Posts that are held only as evidence, or as a cache, are outside it."""
    posts = replica.list_valid_posts(feed)
    return [post for post in posts if post.kind in CONTENT_KINDS and get_window_order(post) >= start]


def evict_posts(replica: Replica, feed: str, start: Order, own_key: str, unsaved_ids: Iterable[str] = ()) -> Replica:
    """Returns replica reduced to its window, the control posts, and the posts that it may not evict."""
    pinned_ids = set(unsaved_ids)
    pinned = [post for post in replica.list_valid_posts(feed) if post.key == own_key or post.id in pinned_ids]
    kept = collect_bundle(replica, list_window(replica, feed, start) + pinned)
    signed = (post for post in replica.posts.values() if post.id in replica.signed_ids)
    held = [post for post in signed if replica.get_verdict(post) == Verdict.HELD]
    for post in list_control_posts(replica, feed) + held:
        kept.extend(replica.graph.find_evidence(post))
    return replica.copy_subset(kept)


def reconcile_windows(feed: str, *peers: tuple[Replica, Order]) -> tuple[set[str], int]:
    """Returns the IDs that two peers exchange, and the number of digests that they compare."""
    start = max(peer_start for _, peer_start in peers)
    first, second = (
        sorted((get_window_order(post), post.id) for post in list_window(replica, feed, start)) for replica, _ in peers
    )
    return reconcile_ranges(first, second)


def reconcile_ranges(first: list[Item], second: list[Item]) -> tuple[set[str], int]:
    if hashlib.sha256(repr(first).encode()).digest() == hashlib.sha256(repr(second).encode()).digest():
        return set(), 1
    if min(len(first), len(second)) <= 1:
        return {post_id for _, post_id in set(first) ^ set(second)}, 1
    pivot = first[len(first) // 2]
    lower = reconcile_ranges(*([item for item in items if item < pivot] for items in (first, second)))
    upper = reconcile_ranges(*([item for item in items if item >= pivot] for items in (first, second)))
    return lower[0] | upper[0], 1 + lower[1] + upper[1]


def list_arrivals(relay: Replica, feed: str, checkpoint: int) -> list[Post]:
    """Returns what a follower is sent after checkpoint, an index of the relay's log. Its window plays no part."""
    return [post for post in list(relay.posts.values())[checkpoint:] if post.tangle == feed and relay.is_valid(post)]
