"""Verdicts: format 1's vectors, promises 2 to 4, the recovery property and the new rules for keys and removals."""

import json
import os
import random
from dataclasses import replace
from pathlib import Path
from unittest import TestCase

from generate_vectors import serialize_vector
from graph import Evidence
from histories import FEED, OWNER_KEY, RANDOM_CONTENT_ANCESTOR_LIMIT, Builder, generate_history
from posts import IDENTITY_KINDS, Post, Verdict, parse_post
from replica import Replica, create_replica
from timeline import get_outcome, is_counted, is_labelled, list_content, list_in_display_order

FIXTURES = Path(__file__).resolve().parents[2] / "crates/tangle-lab/tests/fixtures"
SEEDS = range(int(os.environ.get("FORMAT2_SEED_COUNT", "12")))


def get_lazy_verdict(replica: Replica, post: Post) -> Verdict:
    return replica.copy_subset(replica.graph.find_evidence(post)).get_verdict(post)


class VerdictTest(TestCase):
    def test_format_1_vectors(self) -> None:
        paths = [FIXTURES / f"{name}-scenarios.jsonl" for name in ("named", "generated", "change")]
        for vector in (json.loads(line) for path in paths for line in path.read_text().splitlines()):
            posts, expected = [parse_post(fields) for fields in vector["posts"]], vector["expected"]
            replica = create_replica(posts)
            actual: dict[str, object] = {
                "rejected": [post.id for post in posts if replica.get_verdict(post) == Verdict.REJECTED],
                "order": [post.id for post in list_in_display_order(replica, vector["feed"])],
                "labelled": [post.id for post in list_content(replica, vector["feed"]) if is_labelled(replica, post)],
            }
            if "outcomes" in expected:
                changes = [post for post in posts if post.target in replica.posts]
                actual["counted"] = [
                    post.id for post in changes if is_counted(replica, post, replica.posts[str(post.target)])
                ]
                actual["outcomes"] = {name: get_outcome(replica, replica.posts[name]) for name in expected["outcomes"]}
            self.assertEqual(actual, expected, vector["name"])

    def test_generated_vector_round_trips(self) -> None:
        vector = json.loads(json.dumps(serialize_vector("vector", generate_history(0).replica)))
        replica = Replica(vector["max_content_ancestor_count"])
        for fields in vector["posts"]:
            replica.add_post(parse_post(fields), fields["id"] not in vector["unsigned"])
        self.assertEqual(serialize_vector("vector", replica)["expected"], vector["expected"])

    def test_lazy_verdict_equals_full_verdict(self) -> None:
        verdicts = set()
        for seed in SEEDS:
            replica = generate_history(seed).replica
            for post in (post for post in replica.posts.values() if post.is_lazy):
                verdicts.add(replica.get_verdict(post))
                self.assertEqual(get_lazy_verdict(replica, post), replica.get_verdict(post), (seed, post.id))
        self.assertEqual(verdicts, set(Verdict))

    def test_partial_replica_agrees_or_holds(self) -> None:
        """Promise 2, and no verdict changes when a missing header, detail or signature arrives."""
        for seed in SEEDS:
            full, rng = generate_history(seed, fault_rate=0).replica, random.Random(seed)
            order = [post.id for post in list_in_display_order(full, FEED)]
            for _ in range(6):
                skeletons = {post_id for post_id in full.posts if rng.random() > 0.01}
                details = {i for i in sorted(skeletons) if not full.posts[i].is_lazy or rng.random() > 0.05}
                signatures = {post_id for post_id in sorted(details) if rng.random() > 0.02}
                partial = full.copy_subset(Evidence(skeletons, details, signatures))
                for post in partial.posts.values():
                    self.assertIn(partial.get_verdict(post), (Verdict.HELD, full.get_verdict(post)), (seed, post.id))
                shown = [post.id for post in list_in_display_order(partial, FEED)]
                self.assertEqual(shown, [post_id for post_id in order if post_id in shown])

    def test_revocation_in_past_prevents_validity(self) -> None:
        """Promise 4, with a walk of its own through every ancestor's links, whatever that ancestor's verdict."""
        for seed in SEEDS:
            replica = generate_history(seed).replica
            pasts: dict[str, set[str]] = {}
            for post in replica.posts.values():
                edges = [(post.tangle, parent) for parent in post.parents]
                edges += zip(post.link_identities, post.links, strict=False)
                reached = [other for tangle, other in edges if replica.posts[other].tangle == tangle]
                pasts[post.id] = set(reached).union(*(pasts[other] for other in reached))
                revocations = (replica.posts[i] for i in pasts[post.id] if replica.posts[i].kind == "revoke_key")
                if any(post.key in other.subjects and replica.is_valid(other) for other in revocations):
                    self.assertNotEqual(get_lazy_verdict(replica, post), Verdict.VALID, (seed, post.id))

    def test_link_of_unsigned_ancestor_carries_revocation(self) -> None:
        builder = Builder({"bo": "writer", "chen": "writer"})
        old_links = builder.list_heads("bo")
        revocation = builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
        for label, expected in [("bo", Verdict.REJECTED), ("chen", Verdict.VALID)]:
            carrier = builder.add_post("content", "chen.phone", False, links=(revocation.id,), link_identities=(label,))
            post = builder.add_post("content", "bo.laptop", parents=(carrier.id,), links=old_links)
            self.assertEqual(
                (builder.replica.get_verdict(post), get_lazy_verdict(builder.replica, post)), (expected,) * 2
            )
            self.assertEqual(revocation.id in builder.replica.graph.get_past(post), label == "bo")

    def test_withheld_detail_of_link_holds_descendants(self) -> None:
        builder = Builder({"bo": "writer", "chen": "writer"})
        carrier = builder.add_post("content", "chen.phone", links=builder.list_heads("bo"))
        post = builder.add_post("content", "bo.laptop", parents=(carrier.id,))
        evidence = builder.replica.graph.find_evidence(post)
        evidence.details.remove(carrier.id)
        self.assertEqual(builder.replica.copy_subset(evidence).get_verdict(post), Verdict.HELD)

    def test_withheld_signature_of_revocation_holds_descendants(self) -> None:
        builder = Builder({"bo": "writer"})
        revocation = builder.add_post("revoke", OWNER_KEY, False, subjects=("bo",))
        post = builder.add_post("content", "bo.phone", parents=(revocation.id,))
        self.assertEqual(builder.replica.get_verdict(post), Verdict.HELD)

    def test_other_subject_decides_revocation(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer", "dai": "writer"})
        builder.add_post("revoke", "bo.phone", subjects=("chen", "dai"))
        self.assertEqual(get_lazy_verdict(builder.replica, builder.add_post("content", "chen.phone")), Verdict.REJECTED)

    def test_notice_cancels_grant_of_stolen_key(self) -> None:
        builder = Builder({"bo": "admin", "chen": "reader"})
        parents = builder.list_heads(FEED)
        builder.add_post("grant", "bo.laptop", subjects=("chen",), level="writer")
        builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
        builder.add_post("key_notice", "bo.phone", parents=parents)
        grant = builder.list_heads(FEED)[0]
        post = builder.add_post("content", "chen.phone", role_proof=grant)
        self.assertEqual(get_lazy_verdict(builder.replica, post), Verdict.REJECTED)

    def test_false_link_does_not_block_removal_or_victim(self) -> None:
        builder = Builder({"bo": "writer", "chen": "writer"})
        poisoned = builder.add_post("key_notice", "bo.phone", links=(FEED,), link_identities=("chen",))
        self.assertTrue(builder.replica.is_valid(poisoned))
        builder.add_post("revoke", OWNER_KEY, subjects=("bo",))
        verdicts = [builder.replica.get_verdict(builder.add_post("content", key)) for key in ("bo.phone", "chen.phone")]
        self.assertEqual(verdicts, [Verdict.REJECTED, Verdict.VALID])

    def test_member_cannot_reattach_history(self) -> None:
        builder = Builder({"bo": "writer"})
        chain = [builder.add_post("content", "bo.phone")]
        for _ in range(RANDOM_CONTENT_ANCESTOR_LIMIT + 1):
            chain.append(builder.add_post("content", "bo.phone", parents=(chain[-1].id,)))
        notice = builder.add_post("key_notice", "bo.phone", parents=(chain[0].id,))
        descendant = builder.add_post("content", "bo.phone", parents=(notice.id,))
        actual = [builder.replica.get_verdict(post) for post in (*chain[-2:], notice, descendant)]
        self.assertEqual(actual, [Verdict.VALID, *[Verdict.REJECTED] * 3])

    def test_recovery_property(self) -> None:
        for seed in SEEDS:
            builder = generate_history(seed, 90)
            replica, old_keys = builder.replica, list(builder.keys)
            for name in ("owner", "member0"):
                keys = tuple(key for key in old_keys if key.startswith(f"{name}."))
                builder.add_post("revoke_key", f"{name}.recovery", subjects=keys)
                builder.add_post("add_key", f"{name}.recovery", subjects=(f"{name}.new",), level="manage")
            builder.add_post("key_notice", "owner.new")
            builder.add_post("revoke", "owner.new", subjects=tuple(builder.identities[1:]))
            grant = builder.add_post("grant", "owner.new", subjects=("member0",), level="admin")
            first_grant = replica.authority.grants[FEED, "member0"][0].post
            backdated = builder.add_post(
                "revoke", OWNER_KEY, subjects=("member0",), parents=(first_grant.id,), links=()
            )
            self.assertTrue(replica.is_valid(backdated))
            for _ in range(60):
                post = builder.add_random_post(builder.random.choice(old_keys))
                self.assertFalse(grant.id in replica.graph.get_past(post) and replica.is_valid(post), (seed, post.id))
            for key in builder.keys:
                post = builder.add_post("content", key)
                self.assertEqual(replica.is_valid(post), key.endswith(".new"), (seed, key))

    def test_older_key_cannot_revoke_recovered_key(self) -> None:
        for version in (1, 2):
            builder = Builder({})
            builder.add_post(
                "add_key",
                "owner.recovery",
                subjects=("owner.new",),
                level="manage",
                parents=("owner",),
                version=version,
            )
            builder.add_post("add_key", "owner.new", subjects=("owner.second",), level="standard")
            for subject in ("owner.second", "owner.new"):
                attack = builder.add_post("revoke_key", OWNER_KEY, subjects=(subject,), version=1)
                self.assertEqual(builder.replica.is_valid(attack), version == 1)
            cleanup = builder.add_post("revoke_key", "owner.new", subjects=(OWNER_KEY,))
            self.assertEqual(builder.replica.is_valid(cleanup), version == 2)

    def test_grant_after_one_copy_survives_all_copies(self) -> None:
        for second_key, operation, expected in [
            (OWNER_KEY, "a", True),
            (OWNER_KEY, "b", False),
            ("owner.laptop", "a", False),
        ]:
            builder = Builder({"bo": "writer"})
            parents = builder.list_heads(FEED)
            builder.add_post("revoke", OWNER_KEY, subjects=("bo",), operation="a")
            builder.add_post("grant", OWNER_KEY, subjects=("bo",), level="writer")
            builder.add_post("revoke", second_key, subjects=("bo",), operation=operation, parents=parents)
            self.assertEqual(builder.replica.is_valid(builder.add_post("content", "bo.phone")), expected)

    def test_verdicts_equal_format_1_where_ancestors_are_valid(self) -> None:
        for seed in SEEDS:
            builder = generate_history(seed, fault_rate=0)
            posts = [
                post for post in builder.replica.posts.values() if post.kind in IDENTITY_KINDS or post.tangle == FEED
            ]
            second = create_replica(
                replace(post, operation=None, version=1 if post.kind in IDENTITY_KINDS else 2) for post in posts
            )
            first = create_replica(replace(post, operation=None, version=1) for post in posts)
            for post in first.posts.values():
                if all(first.is_valid(first.posts[other]) for other in post.parents + post.links):
                    self.assertEqual(
                        second.get_verdict(second.posts[post.id]), first.get_verdict(post), (seed, post.id)
                    )
