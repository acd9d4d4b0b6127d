"""Sparse parents against dense ones: the same actions, with the same knowledge, in both formats."""

from typing import Any
from unittest import TestCase

from histories import FEED, OWNER_KEY, Builder, create_roles, generate_history
from measure_first_page import Feed, Workload
from posts import CONTENT_KINDS, IDENTITY_KINDS, Post
from replica import Replica
from test_verdicts import SEEDS
from timeline import get_outcome, get_required_role, is_labelled, list_changes, list_content


class Twins:
    """Posts have equal IDs in both feeds. The past of a dense post is all that its author held."""

    def __init__(self, seed: int) -> None:
        self.dense, self.sparse = (Builder(create_roles(), seed, version) for version in (1, 2))
        self.verdict_pairs: list[tuple[str, bool, bool]] = []
        for _ in range(100):
            self.add_random_post()

    def add_random_post(self) -> None:
        dense, sparse = self.dense, self.sparse
        key = dense.random.choice(dense.keys)
        view = dense.sample_view(key)
        view.held = frozenset(view.held)
        kind, fields = dense.draw_fields(key, view)
        edges: dict[str, Any] = {}
        if kind not in IDENTITY_KINDS:
            edges["links"] = tuple(head for name in dense.identities for head in view.list_tangle_heads(name))
        post = dense.add_post(kind, key, view, **fields, **edges)
        if kind == "revoke" and not dense.replica.is_valid(post):  # The device refuses to sign it.
            fields["parents"] = ()
        twin = sparse.add_post(kind, key, sparse.get_view(view.held), role_proof=post.role_proof, **fields)
        self.verdict_pairs.append((post.id, dense.replica.is_valid(post), sparse.replica.is_valid(twin)))


def awaits_notice(replica: Replica, post: Post) -> bool:
    """Whether the author has the role for post, and its revoked key has no notice. Only format 1 can label then."""
    authority, held = replica.authority, replica.valid_ids
    revocations = authority.list_ending_revocations(post, held)
    has_notice = any(other.kind == "key_notice" and other.identity == post.identity for other in revocations)
    is_revoked = authority.is_cancelled(authority.get_key_grant(post), held)
    return is_revoked and not has_notice and authority.get_rank(FEED, post.identity, held) >= get_required_role(post)


class CitationTest(TestCase):
    def test_sparse_feed_equals_dense_feed(self) -> None:
        for seed in SEEDS:
            twins = Twins(seed)
            self.assertEqual([pair for pair in twins.verdict_pairs if pair[1] != pair[2]], [], seed)
            states = []
            for replica in (twins.dense.replica, twins.sparse.replica):
                ranks = [replica.authority.get_rank(FEED, name, replica.valid_ids) for name in twins.dense.identities]
                posts = list_content(replica, FEED)
                outcomes = {post.id: get_outcome(replica, post) | {"labelled_changes": []} for post in posts}
                posts += [change for post in posts for change in list_changes(replica, post)]
                labelled = {
                    post.id for post in posts if is_labelled(replica, post) and not awaits_notice(replica, post)
                }
                states.append((ranks, labelled, outcomes))
            self.assertEqual(states[0], states[1], seed)

    def test_past_has_every_held_revocation_of_its_proofs(self) -> None:
        """Tries every pair of a held revocation and a proof, without the model's index."""
        revocation_count = 0
        for seed in SEEDS:
            builder = generate_history(seed)
            authority, held = builder.authority, list(builder.authority.posts.values())
            for key in builder.keys:
                post = builder.add_post(builder.random.choice([*sorted(CONTENT_KINDS), "key_notice"]), key)
                for proof in (authority.get_key_grant(post), authority.get_role_grant(post)):
                    for other in (p for p in held if p.kind in ("revoke", "revoke_key", "key_notice")):
                        if other.tangle == proof.post.tangle and authority.cancels_grant(other, proof):
                            revocation_count += 1
                            self.assertIn(other.id, authority.get_past(post), (seed, key))
                            self.assertFalse(builder.replica.is_valid(post), (seed, key))
        self.assertGreater(revocation_count, len(SEEDS))

    def test_removed_admin_cannot_change_later_post(self) -> None:
        builder = Builder({"bo": "admin", "chen": "admin", "dai": "writer"})
        offline = builder.create_snapshot()
        builder.add_removal(OWNER_KEY, "bo")
        builder.add_post("revoke_key", "chen.phone", subjects=("chen.laptop",))
        target = builder.add_post("content", "dai.phone")
        changes = [
            builder.add_change(key, "hide", target, offline) for key in ("bo.phone", "chen.laptop", "chen.phone")
        ]
        self.assertEqual([builder.replica.is_valid(change) for change in changes], [False, False, True])

    def test_late_removal_of_admin_is_cited(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer", "dai": "writer"})
        builder.add_grant("bo.phone", "chen", "admin")
        offline = builder.create_snapshot()
        builder.add_removal(OWNER_KEY, "bo")
        late = builder.add_removal("bo.phone", "chen", offline)
        self.assertIn(late.id, builder.authority.get_past(builder.add_post("content", "dai.phone")))

    def test_grant_survives_late_removal_with_live_proofs(self) -> None:
        """The resignation of bo is late by a removal that is late itself, so the grant cites no canceller of it."""
        builder = Builder({"bo": "writer", "chen": "admin"})
        offline = builder.create_snapshot()
        builder.add_removal(OWNER_KEY, "chen")
        builder.add_removal("chen.phone", "bo", offline)
        builder.add_removal("bo.phone", "bo", offline)
        builder.add_grant(OWNER_KEY, "bo", "writer")
        self.assertTrue(builder.replica.is_valid(builder.add_post("content", "bo.phone")))

    def test_past_excludes_other_writers(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer", "dai": "writer", "en": "writer"})
        builder.add_grant("bo.laptop", "dai", "writer")
        for name in ("dai", "bo", "owner"):
            builder.add_post("content", f"{name}.laptop")
            builder.add_post("revoke_key", f"{name}.phone", subjects=(f"{name}.laptop",))
            builder.add_post("key_notice", f"{name}.phone")
        builder.add_removal("bo.phone", "en")
        builder.add_post("control_merge", OWNER_KEY, parents=builder.get_view().list_control_heads())
        builder.add_post("control_merge", OWNER_KEY, links=builder.get_view().list_tangle_heads("dai"))
        summary = builder.add_post("control_merge", OWNER_KEY)
        post = builder.add_post("content", "chen.phone")
        past = [builder.replica.posts[other] for other in builder.authority.get_past(post)]
        self.assertEqual({other.identity for other in past}, {"owner", "bo", "chen"})
        self.assertEqual(post.parents, (post.role_proof, summary.id))

    def test_first_page_ignores_churn_of_other_members(self) -> None:
        small, large = (Feed(Workload(member_count=count)) for count in (100, 400))
        self.assertLess(large.count_sparse_bytes(20), 1.3 * small.count_sparse_bytes(20))
        self.assertGreater(large.count_dense_bytes(20), 3 * small.count_dense_bytes(20))
