"""Counterexamples to the designs that format 2 leaves out, and the size of the first page."""

from unittest import TestCase

from authority import Authority, Grant
from histories import FEED, OWNER_KEY, Builder
from measure_first_page import Workload, measure_workload
from posts import Post


class HandoverAuthority(Authority):
    """A grant whose operation is "handover" cancels its own role proof, and R2 never cancels it."""

    applies_r3 = True

    def index_post(self, post: Post) -> None:
        super().index_post(post)
        if post.operation == "handover":
            self.revocations.setdefault(post.tangle, []).append(post)

    def compute_cancellation(self, revocation: Post, grant: Grant) -> bool:
        if grant.post.operation == "handover":
            is_rival = revocation.operation == "handover" and revocation != grant.post
            return self.applies_r3 and is_rival and grant.post.id not in self.graph.get_past(revocation)
        if revocation.operation == "handover":
            return grant.post.id == revocation.role_proof
        return super().compute_cancellation(revocation, grant)


class AlternativeTest(TestCase):
    def test_backdated_handover_breaks_recovery(self) -> None:
        """The second handover is by a thief or, if it needs the recovery key, by the former owner."""
        for applies_r3, expected_owners in [(True, []), (False, ["heir", "thief"])]:
            builder = Builder({"heir": "writer", "thief": "writer"})
            replica = builder.replica
            replica.authority = authority = HandoverAuthority(replica.graph, replica.is_valid)
            authority.applies_r3 = applies_r3
            for post in replica.posts.values():
                authority.index_post(post)
            parents = builder.list_heads(FEED)
            for name in ("heir", "thief"):
                builder.add_post(
                    "grant", OWNER_KEY, subjects=(name,), level="admin", operation="handover", parents=parents
                )
            builder.add_post("revoke", "heir.phone", subjects=("thief",))
            history = replica.get_feed_history(FEED, 2)
            self.assertEqual(
                [name for name in builder.identities if authority.get_rank(FEED, name, history) > 2], expected_owners
            )

    def test_revoker_cannot_name_last_seen_post_by_its_order(self) -> None:
        builder = Builder({"bo": "writer"})
        parents, last_seen = builder.list_heads(FEED), builder.add_post("content", "bo.phone")
        builder.add_post("revoke", OWNER_KEY, subjects=("bo",))
        builder.chains["bo.phone"].clear()
        late = builder.add_post("content", "bo.phone", parents=parents, order=(0, 0))
        self.assertTrue(
            builder.replica.is_valid(late) and late.order < last_seen.order and late.sequence == last_seen.sequence
        )

    def test_first_page_is_independent_of_post_count(self) -> None:
        small, large = (measure_workload(Workload(post_count=count, member_count=300)) for count in (10**6, 10**7))
        self.assertLess(abs(large["skeletons"] - small["skeletons"]), 129 * 100)
        self.assertLess(small["skeletons"], small["whole_headers"])
        self.assertLess(small["whole_headers"], small["without_rule_4"])
