"""Prints test vectors of format 2, one JSON object a line: generate_vectors.py FIRST_SEED [COUNT].

The scenarios of create_named_histories come first, since the random histories rarely reach their rules.
Posts are in topological order, and an absent field has its default. An ID that names no post is missing.
A span is [head, first_sequence]. An order has 128 bits. Ties in the display order compare the symbolic IDs.
"""

import argparse
import json
from dataclasses import fields, replace
from typing import Any

from histories import FEED, OWNER_KEY, Builder, generate_history
from posts import Post, Verdict, has_valid_fields
from replica import Replica
from timeline import get_outcome, is_labelled, list_changes, list_content, list_in_display_order


def list_named_ids(post: Post) -> list[str]:
    """Returns the IDs that must be known before post can be signed."""
    ids = [*post.parents, *post.links, *post.kept, *(span.head for span in post.spans)]
    return ids + [other for other in (post.key_proof, post.role_proof, post.previous, post.skip, post.epoch) if other]


def remove_cyclic_entries(replica: Replica) -> Replica:
    """A kept list may name a later post, but with real hashes not one that names the listing post, transitively."""
    posts = {post.id: replace(post, kept=()) for post in replica.posts.values()}

    def is_reachable(start: str, goal: str) -> bool:
        stack, visited = [start], set()
        while stack and goal not in visited:
            if (post_id := stack.pop()) not in visited:
                visited.add(post_id)
                stack += list_named_ids(posts[post_id]) if post_id in posts else []
        return goal in visited

    for post in replica.posts.values():
        posts[post.id] = replace(post, kept=tuple(other for other in post.kept if not is_reachable(other, post.id)))
    return Replica(posts.values())


def list_peer_verdicts(replica: Replica) -> dict[str, Verdict]:
    """A peer checks the kinds of a post's parents only once it has them all, and until then holds the post."""
    verdicts: dict[str, Verdict] = {}
    for post in replica.posts.values():
        ancestors = {verdicts.get(other, Verdict.HELD) for other in post.parents + post.links}
        is_held = has_valid_fields(post) and Verdict.HELD in ancestors and Verdict.REJECTED not in ancestors
        verdicts[post.id] = Verdict.HELD if is_held else replica.verdicts[post.id]
    return verdicts


def serialize_vector(name: str, replica: Replica) -> dict[str, Any]:
    posts, content = list(replica.posts.values()), list_content(replica, FEED)
    verdicts = list_peer_verdicts(replica)
    counted_ids = {change.id for post in content for change in list_changes(replica, post)}
    members = [name for tangle, name in replica.authority.grants if tangle == FEED]
    return {
        "name": name,
        "feed": FEED,
        "posts": [
            {f.name: getattr(post, f.name) for f in fields(post) if getattr(post, f.name) != f.default}
            for post in posts
        ],
        "expected": {
            "rejected": [post.id for post in posts if verdicts[post.id] == Verdict.REJECTED],
            "held": [post.id for post in posts if verdicts[post.id] == Verdict.HELD],
            "order": [post.id for post in list_in_display_order(replica, FEED)],
            "labelled": [post.id for post in content if is_labelled(replica, post)],
            "counted": [post.id for post in posts if post.id in counted_ids],
            "outcomes": {post.id: get_outcome(replica, post) for post in content},
            "roles": {name: replica.authority.get_rank(FEED, name, replica.valid_ids) for name in members},
        },
    }


def create_named_histories() -> dict[str, Builder]:
    """The past of the second grant of bo has a copy of its removal. Only a copy with live proofs spares the grant."""
    histories = {}
    for name in ("live-proofs", "cancelled-role-proof", "cancelled-key-proof"):
        builder = histories[f"format-2-copy-with-{name}"] = Builder({"bo": "writer", "eve": "admin"})
        offline = builder.create_snapshot()
        builder.add_removal("eve.laptop", "bo", operation="removal")
        if name == "cancelled-role-proof":
            builder.add_removal(OWNER_KEY, "eve", operation="removal of eve")
        elif name == "cancelled-key-proof":
            builder.add_post("revoke_key", "eve.phone", subjects=("eve.laptop",))
        builder.add_dense_post("grant", OWNER_KEY, subjects=("bo",), level="writer")
        builder.add_removal(OWNER_KEY, "bo", offline, operation="removal")
        builder.add_post("content", "bo.phone")
    return histories


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int, nargs="?", default=1)
    arguments = parser.parse_args()
    for name, builder in create_named_histories().items():
        print(json.dumps(serialize_vector(name, builder.replica)))
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.count):
        replica = remove_cyclic_entries(generate_history(seed).replica)
        print(json.dumps(serialize_vector(f"format-2-random-{seed}", replica), separators=(",", ":")))
