"""Display order, labels and the outcomes of changes."""

from collections.abc import Iterable

from posts import ADMIN, APP, READER, WRITER, Post
from replica import Replica
from spans import is_in_spans

ERA_SIZE = 2**64  # An order is era * ERA_SIZE + time_ms.
MAX_ORDER = ERA_SIZE**2 - 1
BASE_ERA_LIMIT = 2**32
MAX_LEAD_MS = 24 * 3600 * 1000
CHANGE_TYPES = {"text": ["edit"], "deletion": ["restore", "delete"], "visibility": ["show", "hide", "remove"]}


def compute_time(clock_ms: int, relay_time_ms: int) -> int:
    """relay_time_ms is the last time that the relays of the device agreed on."""
    return min(max(clock_ms, relay_time_ms), ERA_SIZE - 1)


def compute_horizon(clock_ms: int, relay_time_ms: int) -> int:
    """Returns the greatest order that a device follows."""
    era = min(BASE_ERA_LIMIT + compute_time(clock_ms, relay_time_ms), ERA_SIZE - 2)
    return (era + 1) * ERA_SIZE - 1


def compute_next_order(seen_orders: Iterable[int], clock_ms: int, relay_time_ms: int) -> int:
    """Starts a new era if the greatest seen time is over MAX_LEAD_MS ahead, so that later posts sort by time again."""
    horizon, now_ms = compute_horizon(clock_ms, relay_time_ms), compute_time(clock_ms, relay_time_ms)
    era, time_ms = divmod(max((order + 1 for order in seen_orders if order <= horizon), default=0), ERA_SIZE)
    if time_ms > now_ms + MAX_LEAD_MS:
        return (era + 1) * ERA_SIZE + now_ms
    return era * ERA_SIZE + max(time_ms, now_ms)


def list_in_display_order(replica: Replica, feed: str) -> list[Post]:
    posts = replica.list_valid_posts(feed)
    if replica.posts[feed].version == 2:
        return sorted(posts, key=lambda post: (post.order, post.id))
    keys: dict[str, tuple[tuple[int, ...], int]] = {}
    for post in posts:
        times = max((keys[parent][0] for parent in post.parents), default=())
        extended = (*(time for time in times if time > post.timestamp), post.timestamp)
        keys[post.id] = max(times, extended)[:4], 1 + max((keys[parent][1] for parent in post.parents), default=-1)
    return sorted(posts, key=lambda post: (keys[post.id], post.timestamp, post.id))


def is_labelled(replica: Replica, post: Post) -> bool:
    """Whether post, which is valid content or a counted change, is concurrent with a revocation of its author."""
    authority, held = replica.authority, replica.valid_ids
    revocations = authority.list_ending_revocations(post, held)
    if not revocations:
        return False
    sources = replica.list_valid_posts(post.tangle) if post.version == 1 else revocations
    key_history = authority.get_history(source.id for source in sources)
    has_role = authority.get_rank(post.tangle, post.identity, held) >= get_required_role(post)
    if has_role and not authority.is_cancelled(authority.get_key_grant(post), key_history):
        return False
    for revocation in revocations:
        spans = (span for other in authority.list_adopted_posts(revocation) for span in other.spans)
        if post.id not in authority.get_past(revocation) and not is_in_spans(replica, spans, post):
            return True
    return False


def get_required_role(post: Post) -> int:
    if post.change in CHANGE_TYPES["visibility"]:
        return ADMIN
    return READER if post.change in CHANGE_TYPES["deletion"] else WRITER


def is_counted(replica: Replica, change: Post, target: Post) -> bool:
    if change.kind != "merge" or target.kind != "content" or not replica.is_valid(change):
        return False
    if target.id not in replica.authority.get_past(change):
        return False
    is_app = replica.authority.get_key_grant(change).rank == APP
    if change.change in CHANGE_TYPES["visibility"]:
        is_permitted = not is_app
    else:
        is_permitted = change.identity == target.identity and (not is_app or change.key == target.key)
    return is_permitted and replica.authority.get_role_grant(change).rank >= get_required_role(change)


def list_changes(replica: Replica, target: Post) -> list[Post]:
    posts = list_in_display_order(replica, target.tangle)
    return [post for post in posts if post.target == target.id and is_counted(replica, post, target)]


def select_winner(replica: Replica, changes: list[Post], value: str) -> Post | None:
    authority, types = replica.authority, CHANGE_TYPES[value]

    def drop_overridden(candidates: list[Post], overriders: list[Post]) -> list[Post]:
        pasts = [authority.get_past(post) for post in overriders]
        getters = [authority.get_key_grant, authority.get_role_grant][: 2 if value == "visibility" else 1]
        return [
            post
            for post in candidates
            if not any(authority.is_cancelled(get_proof(post), past) for get_proof in getters for past in pasts)
        ]

    remaining = [change for change in changes if change.change in types]
    while (reduced := drop_overridden(remaining, drop_overridden(remaining, remaining))) != remaining:
        remaining = reduced
    superseded = {post_id for change in remaining for post_id in authority.get_past(change)}
    heads = [change for change in reversed(remaining) if change.id not in superseded]
    return max(heads, key=lambda change: types.index(str(change.change)), default=None)


def get_outcome(replica: Replica, target: Post) -> dict[str, object]:
    changes = list_changes(replica, target)
    text, deletion, visibility = (select_winner(replica, changes, value) for value in CHANGE_TYPES)
    return {
        "text": (text or target).id,
        "is_deleted": deletion is not None and deletion.change == "delete",
        "visibility": visibility.change if visibility else "show",
        "labelled_changes": [change.id for change in changes if is_labelled(replica, change)],
    }


def list_content(replica: Replica, feed: str) -> list[Post]:
    return [post for post in list_in_display_order(replica, feed) if post.kind == "content"]
