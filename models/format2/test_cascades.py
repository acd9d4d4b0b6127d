"""Cascades read the same pasts in both formats."""

from typing import Any
from unittest import TestCase

from cascades import get_dense_context, is_in_context
from histories import OWNER_KEY, Builder, create_roles
from posts import Post
from test_verdicts import SEEDS


def sign_control_posts(seed: int, version: int) -> tuple[Builder, list[Post]]:
    """Three partitions sign random grants and revocations. In format 2, the result has the sparse post of each."""
    builder = Builder(create_roles(), seed, version)
    rng, partitions, posts = builder.random, [set(builder.replica.valid_ids) for _ in range(3)], list[Post]()
    for _ in range(40):
        held, other = rng.sample(partitions, 2)
        key, subject = rng.choice(builder.keys), rng.choice(builder.identities[1:])
        kind = rng.choice(["grant", "grant", "revoke", "key_notice"])
        held |= other if rng.random() < 0.3 else set()
        fields: dict[str, Any] = {} if kind == "key_notice" else {"subjects": (subject,)}
        fields["level"] = "admin" if kind == "grant" else None
        known_ids, view = set(builder.replica.valid_ids), builder.get_view(held)
        # A device signs nothing that all of its posts together would reject.
        trial = Builder({})
        trial.replica = builder.replica.copy_subset(held)
        trial.authority = trial.replica.authority
        if trial.replica.is_valid(trial.add_dense_post(kind, key, id="trial", kept=(), **fields)):
            posts.append(builder.add_honest_post(kind, key, view, **fields))
            held |= builder.replica.valid_ids - known_ids
    return builder, posts


class ContextTest(TestCase):
    def test_context_equals_past_of_format_1(self) -> None:
        for seed in SEEDS:
            (dense, dense_posts), (sparse, sparse_posts) = (sign_control_posts(seed, version) for version in (1, 2))
            expected = [[a.id in dense.authority.get_past(b) for b in dense_posts] for a in dense_posts]
            actual = [[is_in_context(sparse.authority, a, b) for b in sparse_posts] for a in sparse_posts]
            own_pasts = [[a.id in sparse.authority.get_past(b) for b in sparse_posts] for a in sparse_posts]
            self.assertEqual(actual, expected, seed)
            self.assertNotEqual(own_pasts, expected, seed)

    def test_stolen_key_cannot_claim_context_of_other_key(self) -> None:
        """With it, a backdated removal would seem to follow the revocation of its key, and so be no suspect."""
        builder = Builder({"chen": "writer"})
        offline = builder.create_snapshot()
        revocation = builder.add_post("revoke_key", OWNER_KEY, subjects=("owner.laptop",))
        context = get_dense_context(builder.authority, builder.add_honest_post("key_notice", OWNER_KEY))
        removal = builder.add_removal("owner.laptop", "chen", offline, context=context.id)
        self.assertIn(revocation.id, builder.authority.get_past(context))
        self.assertFalse(is_in_context(builder.authority, revocation, removal))
