"""Prints test vectors of format 2, one JSON object a line: generate_vectors.py FIRST_SEED [COUNT].

The scenarios of create_named_histories come first, since the random histories rarely reach their rules.
Posts are in topological order, and an absent field has its default. An ID that names no post is missing.
A span is [head, first_sequence]. An order has 128 bits. Ties in the display order compare the symbolic IDs.
"""

import argparse
import json
from dataclasses import fields
from typing import Any

from histories import FEED, OWNER_KEY, Builder, generate_history
from posts import Verdict
from replica import Replica
from timeline import get_outcome, is_labelled, list_content, list_in_display_order


def serialize_vector(name: str, replica: Replica) -> dict[str, Any]:
    posts, content = list(replica.posts.values()), list_content(replica, FEED)
    members = [name for tangle, name in replica.authority.grants if tangle == FEED]
    return {
        "name": name,
        "feed": FEED,
        "posts": [
            {f.name: getattr(post, f.name) for f in fields(post) if getattr(post, f.name) != f.default}
            for post in posts
        ],
        "expected": {
            "rejected": [post.id for post in posts if replica.verdicts[post.id] == Verdict.REJECTED],
            "held": [post.id for post in posts if replica.verdicts[post.id] == Verdict.HELD],
            "order": [post.id for post in list_in_display_order(replica, FEED)],
            "labelled": [post.id for post in content if is_labelled(replica, post)],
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
        print(json.dumps(serialize_vector(f"format-2-random-{seed}", generate_history(seed).replica)))
