"""What a peer sends or keeps for a page or a window, and how two windows are reconciled."""

import hashlib
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from citation import View
from posts import CONTENT_KINDS, Post, Verdict
from replica import Replica
from spans import Run, extend_runs, find_chain_path
from timeline import MAX_ORDER, is_counted, list_changes, list_content

Item = tuple[int, str]


@dataclass
class Bundle:
    post_ids: set[str] = field(default_factory=set)
    header_ids: set[str] = field(default_factory=set)
    epoch_ids: set[str] = field(default_factory=set)  # announcements whose envelopes are sent, without their pasts

    def create_replica(self, source: Replica) -> Replica:
        replica = source.copy_subset(self.post_ids)
        replica.path_headers = {post_id: source.posts[post_id] for post_id in self.header_ids}
        return replica


def list_label_sources(replica: Replica, post: Post, has_budget: bool) -> list[Post]:
    """Returns the control posts that decide the label of post. There are none while its proofs are live."""
    authority, held, view = replica.authority, replica.valid_ids, View(replica, post.tangle, replica.valid_ids)
    sources, proof = authority.list_ending_revocations(post, held), None
    if authority.is_cancelled(authority.get_role_grant(post), held):
        grants = authority.list_grants(post.tangle, post.identity, held)
        sources += [other for grant in grants for other in authority.list_cancellers(grant, held)]
        proof = view.select_role_proof(post.identity)
    if has_budget:
        selected = view.select_within_budget([source.id for source in sources], [post.id])
        sources = [replica.posts[post_id] for post_id in selected]
    return sources + ([proof.post] if proof else [])


def collect_bundle(replica: Replica, targets: Iterable[Post], has_budget: bool = True) -> Bundle:
    """Returns what decides the verdicts and outcomes of targets, and their labels unless that exceeds a budget."""
    bundle, authority = Bundle(), replica.authority
    for post in (post for target in targets for post in (target, *list_changes(replica, target))):
        sources = list_label_sources(replica, post, has_budget)
        bundle.post_ids |= authority.get_history(other.id for other in (post, *sources))
        bundle.epoch_ids |= {post.epoch} if post.epoch and post.epoch in replica.valid_ids else set()
        spans = (span for source in sources for other in authority.list_adopted_posts(source) for span in other.spans)
        bundle.header_ids |= {post_id for span in spans for post_id in find_chain_path(replica, span, post)}
    return bundle


def list_page(replica: Replica, feed: str, end: int, post_count: int) -> list[Post]:
    """Returns the last post_count posts up to the order end, at most half of them by one author, in sending order.

    All posts with an ended proof count as one author's.
    """
    page: list[Post] = []
    post_counts = Counter[str | None]()
    for post in reversed(list_content(replica, feed)):
        author = None if replica.authority.list_ending_revocations(post, replica.valid_ids) else post.identity
        if post.order <= end and len(page) < post_count and 2 * post_counts[author] < post_count:
            page.append(post)
            post_counts[author] += 1
    return sorted(page, key=lambda post: len(collect_bundle(replica, [post]).post_ids))


def get_window_order(replica: Replica, post: Post) -> int:
    """A change belongs to the window of its target, whenever it was written."""
    return replica.posts[post.target or post.id].order


def list_window(replica: Replica, feed: str, start: int, end: int) -> list[Post]:
    """Returns what a digest covers. With a storage budget, end is the horizon. Pinned posts may be outside."""
    posts = replica.list_valid_posts(feed)
    return [post for post in posts if post.kind in CONTENT_KINDS and start <= get_window_order(replica, post) <= end]


@dataclass
class Eviction:
    replica: Replica
    runs: tuple[Run, ...]
    tombstones: set[tuple[str, str]]  # the target and the ID of each evicted, counted change

    def may_show_post(self, received: Replica, target: Post) -> bool:
        """A fetched post waits until every change of it that the device had counted has arrived again."""
        return all(change in received.valid_ids for target_id, change in self.tombstones if target_id == target.id)


def evict_posts(
    replica: Replica, feed: str, start: int, own_key: str, unsaved_ids: Iterable[str] = (), end: int = MAX_ORDER
) -> Eviction:
    """Keeps control posts, identity logs, held posts, the window, and the device's own and unsaved posts."""
    pinned_ids = set(unsaved_ids)
    content = [post for post in replica.list_valid_posts(feed) if post.kind in CONTENT_KINDS]
    pinned = [post for post in content if post.key == own_key or post.id in pinned_ids]
    posts = list_window(replica, feed, start, end) + pinned
    kept = collect_bundle(
        replica, posts + [replica.posts[post.target] for post in posts if post.target], has_budget=False
    )
    kept.post_ids |= replica.valid_ids - {post.id for post in content}
    kept.post_ids |= {post_id for post_id, verdict in replica.verdicts.items() if verdict == Verdict.HELD}
    evicted = [post for post in content if post.id not in kept.post_ids]
    changes = [post for post in evicted if post.target and is_counted(replica, post, replica.posts[post.target])]
    tombstones = {(str(post.target), post.id) for post in changes}
    return Eviction(kept.create_replica(replica), tuple(extend_runs((), evicted)), tombstones)


def reconcile_windows(feed: str, *peers: tuple[Replica, int], end: int = MAX_ORDER) -> tuple[set[str], int]:
    """Returns the content IDs that two peers exchange, and the number of digests that they compare.

    end is the earlier of the ends of their windows.
    """
    start = max(peer_start for _, peer_start in peers)
    first, second = (
        sorted((get_window_order(replica, post), post.id) for post in list_window(replica, feed, start, end))
        for replica, _ in peers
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
    return relay.list_valid_posts(feed)[checkpoint:]
