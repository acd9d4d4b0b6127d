"""Display order, key chains, labels and the outcomes of changes."""

from collections.abc import Iterable

from graph import select_relevant_posts
from posts import ADMIN, APP, CONTENT_KINDS, READER, WRITER, Order, Post
from replica import Replica

MAX_TIME = 2**64 - 1
MAX_CLOCK_LEAD_MS = 24 * 3600 * 1000
FORMAT_1_ORDER = (-1, 0)
CHANGE_TYPES = {"text": ["edit"], "deletion": ["restore", "delete"], "visibility": ["show", "hide", "remove"]}


def compute_next_order(greatest_seen: Order, clock_ms: int) -> Order:
    """Returns the order of an honest post. A new era restarts the time after a post that is dated far ahead."""
    era, time = greatest_seen
    if time == MAX_TIME or time > clock_ms + MAX_CLOCK_LEAD_MS:
        return era + 1, clock_ms
    return era, max(clock_ms, time + 1)


def get_order(post: Post) -> Order:
    return post.order if post.version == 2 else FORMAT_1_ORDER


def list_in_display_order(replica: Replica, feed: str) -> list[Post]:
    """Returns the valid posts of feed: those of format 1 by their computed key, then the others by their signed one."""
    posts = replica.list_valid_posts(feed)
    keys: dict[str, tuple[tuple[int, ...], int]] = {}
    for post in (post for post in posts if post.version == 1):
        times = max((keys[parent][0] for parent in post.parents), default=())
        extended = (*(time for time in times if time > post.timestamp), post.timestamp)
        keys[post.id] = max(times, extended)[:4], 1 + max((keys[parent][1] for parent in post.parents), default=-1)
    return sorted(
        posts, key=lambda post: (get_order(post), (keys[post.id], post.timestamp) if post.id in keys else (), post.id)
    )


def find_chain_path(replica: Replica, head_id: str, post: Post) -> list[str]:
    """Returns the held posts from head_id toward post.sequence. post is in that chain if the path ends with it."""
    path: list[str] = []
    current = replica.posts.get(head_id)
    sequence = current.sequence if current else 0
    while current and (current.key, current.sequence) == (post.key, sequence):
        path.append(current.id)
        if sequence <= post.sequence:
            break
        can_skip = sequence & (sequence - 1) >= post.sequence
        sequence = sequence & (sequence - 1) if can_skip else sequence - 1
        current = replica.posts.get(str(current.skip if can_skip else current.previous))
    return path


def is_in_chains(replica: Replica, head_ids: Iterable[str], post: Post) -> bool:
    """Decides both whether a revocation had seen post, and whether a read marker covers it."""
    return any(post.id in find_chain_path(replica, head_id, post) for head_id in head_ids)


def is_labelled(replica: Replica, post: Post) -> bool:
    """Whether post, which is valid content or a counted change, is concurrent with a revocation of its author."""
    authority = replica.authority
    if post.version == 1:
        history = replica.get_feed_history(post.tangle, 1)
    else:
        history = replica.graph.get_history(list_label_sources(replica, post))
    role = authority.get_rank(post.tangle, post.identity, history)
    if role >= get_required_role(post) and not authority.is_cancelled(authority.get_key_grant(post), history):
        return False
    for revocation in authority.list_revocations(post.tangle, history):
        if post.version == 1:
            is_seen = post.id in replica.graph.get_past(revocation)
        else:
            is_seen = is_in_chains(replica, revocation.seen_heads, post)
        if not is_seen and authority.ends_proof(revocation, post):
            return True
    return False


def list_label_sources(replica: Replica, post: Post) -> list[Post]:
    """Returns the valid control posts that bear on the rights of the author of post, whether or not it saw them."""
    root = replica.posts[post.tangle]
    return select_relevant_posts(post, [root, *list_control_posts(replica, post.tangle)], ())[1]


def get_required_role(post: Post) -> int:
    if post.change in CHANGE_TYPES["visibility"]:
        return ADMIN
    return READER if post.change in CHANGE_TYPES["deletion"] else WRITER


def is_counted(replica: Replica, change: Post, target: Post) -> bool:
    if (
        change.kind != "merge"
        or target.kind != "content"
        or not (replica.is_valid(change) and replica.is_valid(target))
    ):
        return False
    if change.version == 1 and target.id not in replica.graph.get_past(change):
        return False
    if change.version == 2 and change.target_order != get_order(target):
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


def list_superseded_ids(replica: Replica, change: Post, changes: list[Post]) -> set[str]:
    if change.version == 1:
        return set(replica.graph.get_past(change))
    earlier = [other for other in changes if other.id in change.references]
    return {other.id for other in earlier}.union(*(list_superseded_ids(replica, other, changes) for other in earlier))


def select_winner(replica: Replica, changes: list[Post], value: str) -> Post | None:
    authority, types = replica.authority, CHANGE_TYPES[value]

    def drop_overridden(candidates: list[Post], overriders: list[Post]) -> list[Post]:
        pasts = [replica.graph.get_past(post) for post in overriders]
        getters = [authority.get_key_grant, authority.get_role_grant][: 2 if value == "visibility" else 1]
        return [
            post
            for post in candidates
            if not any(authority.is_cancelled(get_proof(post), past) for get_proof in getters for past in pasts)
        ]

    remaining = [change for change in changes if change.change in types]
    while (reduced := drop_overridden(remaining, drop_overridden(remaining, remaining))) != remaining:
        remaining = reduced
    superseded = {post_id for change in remaining for post_id in list_superseded_ids(replica, change, changes)}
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


def list_control_posts(replica: Replica, feed: str) -> list[Post]:
    """Returns the valid control posts of format 2."""
    return [post for post in replica.list_valid_posts(feed) if post.is_lazy and post.kind not in CONTENT_KINDS]
