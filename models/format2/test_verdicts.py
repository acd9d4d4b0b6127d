"""Verdicts: format 1's vectors, promises 2 to 4, the recovery property, and the new rules for keys and removals."""

import json
import os
import random
from pathlib import Path
from unittest import TestCase

from generate_vectors import create_named_histories, serialize_vector
from histories import FEED, OWNER_KEY, Builder, create_roles, generate_history
from posts import WRITER, Post, Verdict, parse_post
from replica import Replica
from timeline import get_outcome, is_counted, is_labelled, list_content, list_in_display_order

FIXTURES = Path(__file__).resolve().parents[2] / "crates/tangle-lab/tests/fixtures"
SEEDS = range(int(os.environ.get("FORMAT2_SEED_COUNT", "20")))


def compute_pasts(replica: Replica) -> dict[str, set[str]]:
    """Shares no code with the model. A past includes the IDs of missing posts."""
    pasts: dict[str, set[str]] = {}
    for post in replica.posts.values():
        edges = post.parents + post.links
        pasts[post.id] = set(edges).union(*(pasts.get(edge, ()) for edge in edges))
    return pasts


class VerdictTest(TestCase):
    def test_format_1_vectors(self) -> None:
        paths = [FIXTURES / f"{name}-scenarios.jsonl" for name in ("named", "generated", "change")]
        for vector in (json.loads(line) for path in paths for line in path.read_text().splitlines()):
            posts, expected = [parse_post(fields) for fields in vector["posts"]], vector["expected"]
            replica = Replica(posts)
            actual: dict[str, object] = {
                "rejected": [post.id for post in posts if replica.verdicts[post.id] == Verdict.REJECTED],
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
        replica = Replica(parse_post(fields) for fields in vector["posts"])
        self.assertEqual(serialize_vector("vector", replica)["expected"], vector["expected"])

    def test_partial_replica_agrees_or_holds(self) -> None:
        """Promises 2 and 3, and the second sentence of promise 4: an arrival changes no verdict and no order."""
        for seed in SEEDS:
            full, rng = generate_history(seed).replica, random.Random(seed)
            pasts, order = compute_pasts(full), [post.id for post in list_in_display_order(full, FEED)]
            for _ in range(6):
                held = {post_id for post_id in full.posts if rng.random() > 0.04} | {FEED}
                partial = full.copy_subset(held)
                for post in partial.posts.values():
                    if pasts[post.id] <= held:
                        self.assertEqual(partial.verdicts[post.id], full.verdicts[post.id], (seed, post.id))
                    elif full.is_valid(post):
                        self.assertEqual(partial.verdicts[post.id], Verdict.HELD, (seed, post.id))
                    else:
                        self.assertFalse(partial.is_valid(post), (seed, post.id))
                shown = [post.id for post in list_in_display_order(partial, FEED)]
                self.assertEqual(shown, [post_id for post_id in order if post_id in shown])

    def test_key_revocation_in_past_rejects_post(self) -> None:
        """The first sentence of promise 4."""
        revoked_count = 0
        for seed in SEEDS:
            replica = generate_history(seed).replica
            for post_id, past in compute_pasts(replica).items():
                ancestors = [replica.posts[other] for other in past & replica.valid_ids]
                key = replica.posts[post_id].key
                if past <= replica.posts.keys() and any(
                    p.kind == "revoke_key" and key in p.subjects for p in ancestors
                ):
                    revoked_count += 1
                    self.assertEqual(replica.verdicts[post_id], Verdict.REJECTED, (seed, post_id))
        self.assertGreater(revoked_count, len(SEEDS))

    def test_post_is_rejected_exactly_if_its_past_revokes_its_key(self) -> None:
        """The laptops link only their first log heads. Their revocations arrive in the links of other members."""
        revoked_count, names = 0, [f"member{index}" for index in range(6)]
        for seed in SEEDS:
            builder = Builder(dict.fromkeys(names, "writer"), seed)
            rng, view = builder.random, builder.get_view()
            old_links, carriers = (
                {name: view.list_tangle_heads(name) for name in names},
                list(view.list_control_heads()),
            )
            for name in names[:4]:
                builder.add_post("revoke_key", f"{name}.phone", subjects=(f"{name}.laptop",))
            for _ in range(20):
                author, other = rng.sample(names, 2)
                proof = builder.authority.grants[FEED, author][0].post.id
                parents = tuple({proof: None} | dict.fromkeys(rng.sample(carriers[-6:], 2)))
                links = old_links[author] + view.list_tangle_heads(other)
                carriers.append(builder.add_post("control_merge", f"{author}.phone", parents=parents, links=links).id)
                post = builder.add_post("content", f"{author}.laptop", parents=parents, links=old_links[author])
                past = (builder.replica.posts[post_id] for post_id in compute_pasts(builder.replica)[post.id])
                is_revoked = any(other.kind == "revoke_key" and post.key in other.subjects for other in past)
                revoked_count += is_revoked
                expected = Verdict.REJECTED if is_revoked else Verdict.VALID
                self.assertEqual(builder.replica.verdicts[post.id], expected, (seed, post.id))
        self.assertGreater(revoked_count, len(SEEDS))

    def test_only_change_has_content_ancestors(self) -> None:
        builder = Builder({"bo": "writer"})
        first, second = (builder.add_post("content", "bo.phone") for _ in range(2))
        edits = [builder.add_change("bo.phone", "edit", target) for target in (first, first, second)]
        self.assertTrue(all(builder.replica.is_valid(edit) for edit in edits) and edits[0].id in edits[1].parents)
        posts = [builder.add_post(kind, "bo.phone", parents=(first.id,)) for kind in ("content", "merge", "key_notice")]
        posts += [builder.add_change("bo.phone", "edit", first, parents=(first.id, p.id)) for p in (second, edits[2])]
        posts.append(builder.add_change("bo.phone", "edit", first, parents=first.parents))
        posts.append(builder.add_post("content", "bo.phone", version=1))
        posts.append(builder.add_post("grant", OWNER_KEY, subjects=("bo", "chen"), level="writer"))
        self.assertEqual({builder.replica.verdicts[post.id] for post in posts}, {Verdict.REJECTED})

    def test_older_key_cannot_revoke_recovered_key(self) -> None:
        for version in (1, 2):
            builder = Builder({})
            builder.add_post("add_key", "owner.recovery", subjects=("owner.new",), level="manage", version=version)
            builder.add_post("add_key", "owner.new", subjects=("owner.second",), level="standard")
            for subject in ("owner.second", "owner.new"):
                attack = builder.add_post("revoke_key", OWNER_KEY, subjects=(subject,))
                self.assertEqual(builder.replica.is_valid(attack), version == 1)
            cleanup = builder.add_post("revoke_key", "owner.new", subjects=(OWNER_KEY, "owner.second"))
            self.assertEqual(builder.replica.is_valid(cleanup), version == 2)

    def test_grant_after_one_copy_survives_all_copies(self) -> None:
        for operation, level, expected in [("a", None, True), ("b", None, False), ("a", "reader", False)]:
            builder = Builder({"bo": "writer", "chen": "admin"})
            offline = builder.create_snapshot()
            builder.add_removal(OWNER_KEY, "bo", operation="a", level=level)
            builder.add_grant(OWNER_KEY, "bo", "writer")
            builder.add_removal("chen.phone", "bo", offline, operation=operation)
            self.assertEqual(builder.replica.is_valid(builder.add_post("content", "bo.phone")), expected)

    def test_only_copy_with_live_proofs_spares_grant(self) -> None:
        replicas = [builder.replica for builder in create_named_histories().values()]
        self.assertEqual([len(list_content(replica, FEED)) for replica in replicas], [1, 0, 0])


class RecoveryTest(TestCase):
    def test_recovery_property(self) -> None:
        """The owner recovers with a random part of the history. The old keys then sign with any parents and lists."""
        for seed in SEEDS:
            builder = generate_history(seed, 80)
            replica, authority = builder.replica, builder.authority
            posts = list(replica.valid_ids)
            builder.hidden_ids = replica.valid_ids - authority.get_history(posts[:40] + builder.random.sample(posts, 8))
            builder.recover_identity("owner")
            builder.recover_identity("member0")
            builder.add_post("key_notice", "owner.new")
            for name in builder.identities[1:]:
                builder.add_removal("owner.new", name, operation=f"removal of {name}")
            builder.grant_member("owner.new", "member0", "admin")
            first_grant, *_, point, _ = (grant.post for grant in authority.grants[FEED, "member0"])
            builder.hidden_ids = set()
            offline = builder.get_view(authority.get_history([first_grant.id]))
            self.assertTrue(replica.is_valid(builder.add_removal(OWNER_KEY, "member0", offline)))
            for key in (key for key in builder.keys if not key.endswith(".new")):
                proof = authority.grants[FEED, key.split(".")[0]][-1].post.id
                post = builder.add_post("content", key, parents=(point.id, proof), links=(), role_proof=proof)
                self.assertFalse(replica.is_valid(post), (seed, key))
            for _ in range(80):
                old_keys = [key for key in builder.keys if not key.endswith(".new")]
                post = builder.add_random_post(builder.random.choice(old_keys), fault_rate=0.4)
                self.assertFalse(replica.is_valid(post) and point.id in authority.get_past(post), (seed, post.id))
            for key in builder.keys:
                self.assertEqual(replica.is_valid(builder.add_post("content", key)), key.endswith(".new"), (seed, key))

    def test_recovery_keeps_only_kept_key(self) -> None:
        """The add_key of the kept key has the stolen laptop in its past, so R3 does not cancel that."""
        builder = Builder({})
        for name in ("tablet", "later"):
            builder.add_post("add_key", OWNER_KEY, subjects=(f"owner.{name}",), level="standard")
        builder.recover_identity("owner", kept_keys=("owner.tablet",))
        keys = [key for key in builder.keys if builder.replica.is_valid(builder.add_post("content", key))]
        self.assertEqual(keys, ["owner.tablet", "owner.new"])

    def test_removal_does_not_adopt_withheld_grant(self) -> None:
        """If every ancestor's list counted, bo's notice would keep a grant that the owner has never seen."""
        builder = Builder({"bo": "admin", "chen": "reader"})
        held = set(builder.replica.valid_ids)
        withheld = builder.add_grant("bo.phone", "chen", "admin")
        notice = builder.add_post("key_notice", "bo.phone", kept=(withheld.id,))
        view = builder.get_view(held | {notice.id})
        builder.add_removal(OWNER_KEY, "bo", view, parents=(notice.id,))
        self.assertFalse(builder.replica.is_valid(builder.add_post("content", "chen.phone")))

    def test_removal_does_not_adopt_descendant_of_dropped_grant(self) -> None:
        builder = Builder({"bo": "admin", "chen": "reader", "dai": "reader"})
        kept = tuple(builder.add_grant("bo.phone", "chen", "writer").id for _ in range(8))
        dropped = builder.add_grant("bo.phone", "dai", "writer")
        builder.add_post("key_notice", "bo.phone", parents=(dropped.id,), kept=kept)
        seen = builder.get_view().create_seen_list("bo", False, {dropped.id})
        builder.add_removal(OWNER_KEY, "bo", **seen._asdict())
        posts = [builder.add_post("content", key) for key in ("chen.phone", "dai.phone")]
        self.assertEqual([builder.replica.is_valid(post) for post in posts], [True, False])

    def test_restored_member_survives_admin_that_owner_never_saw(self) -> None:
        """The offline, honest admin chen promotes bo while the owner removes bo, and bo backdates a removal."""
        builder = Builder({"bo": "writer", "chen": "admin", "dai": "writer"})
        offline = set(builder.replica.valid_ids)
        builder.add_removal(OWNER_KEY, "bo")
        builder.grant_member(OWNER_KEY, "dai", "writer")
        promotion = builder.add_grant("chen.phone", "bo", "admin", builder.get_view(offline))
        attack = builder.add_removal("bo.phone", "dai", builder.get_view(offline | {promotion.id}))
        self.assertTrue(builder.replica.is_valid(attack))
        self.assertEqual(builder.authority.get_rank(FEED, "dai", builder.replica.valid_ids), WRITER)

    def test_sparse_grant_survives_removed_admin_and_stolen_key(self) -> None:
        builder = Builder({"bo": "admin", "chen": "admin", "dai": "writer"})
        offline = builder.create_snapshot()
        builder.add_removal(OWNER_KEY, "bo")
        builder.add_post("revoke_key", "chen.phone", subjects=("chen.laptop",))
        builder.add_grant(OWNER_KEY, "dai", "writer")
        attacks = [builder.add_removal(key, "dai", offline) for key in ("bo.phone", "chen.laptop")]
        posts: list[Post] = [*attacks, builder.add_post("content", "dai.phone")]
        self.assertTrue(all(builder.replica.is_valid(post) for post in posts))

    def test_long_list_continues_in_ancestors(self) -> None:
        builder = Builder(create_roles())
        builder.max_list_length = 2
        builder.recover_identity("owner")
        notice = builder.add_post("key_notice", "owner.new")
        self.assertEqual([len(post.kept) for post in builder.authority.list_adopted_posts(notice)], [1, 2, 2, 2])
        ranks = [builder.authority.get_rank(FEED, name, builder.replica.valid_ids) for name in create_roles()]
        self.assertTrue(all(ranks))
