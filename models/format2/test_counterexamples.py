"""Attacks on the size of a page and on keys, and the counterexample to a handover of ownership."""

from unittest import TestCase

from authority import Authority, Grant
from histories import FEED, OWNER_KEY, Builder
from posts import Post, Verdict
from timeline import MAX_ORDER
from windows import collect_bundle, list_page

FLOOD_COUNT = 60


def count_page_entries(builder: Builder, post: Post) -> int:
    return sum(1 + len(builder.replica.posts[i].kept) for i in collect_bundle(builder.replica, [post]).post_ids)


def add_notice_chain(builder: Builder, key: str) -> Post:
    notice = builder.add_post("key_notice", key)
    for _ in range(FLOOD_COUNT):
        notice = builder.add_post("key_notice", key, parents=(notice.id,))
    return notice


class FloodTest(TestCase):
    def test_flood_of_writer_delays_only_its_own_post(self) -> None:
        builder = Builder({"bo": "writer", "chen": "writer"})
        carrier = builder.add_post("content", "bo.phone", parents=(add_notice_chain(builder, "bo.phone").id,))
        post = builder.add_post("content", "chen.phone")
        self.assertEqual(list_page(builder.replica, FEED, MAX_ORDER, 20), [post, carrier])
        self.assertLess(count_page_entries(builder, post), 12)

    def test_flood_of_admin_ends_with_its_removal(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer", "dai": "writer"})
        for _ in range(FLOOD_COUNT):
            builder.add_grant("bo.phone", "dai", "admin")
        add_notice_chain(builder, "bo.phone")
        self.assertGreater(count_page_entries(builder, builder.add_post("content", "chen.phone")), FLOOD_COUNT)
        builder.add_post("revoke_key", OWNER_KEY, subjects=("owner.laptop",))
        builder.add_post("key_notice", OWNER_KEY)
        builder.add_post("control_merge", OWNER_KEY)
        builder.add_removal(OWNER_KEY, "bo", kept=())
        self.assertLess(count_page_entries(builder, builder.add_post("content", "chen.phone")), 20)

    def test_removed_admin_cannot_enlarge_later_pages(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer"})
        offline = builder.create_snapshot()
        builder.add_removal(OWNER_KEY, "bo")
        parents = builder.add_post("key_notice", "bo.phone", offline).parents
        for _ in range(FLOOD_COUNT):
            parents = (builder.add_post("key_notice", "bo.phone", offline, parents=parents).id,)
        self.assertTrue(builder.replica.is_valid(builder.add_removal("bo.phone", "bo", offline, parents=parents)))
        self.assertLess(count_page_entries(builder, builder.add_post("content", "chen.phone")), 20)

    def test_promotions_by_removed_admin_leave_no_cost(self) -> None:
        names = [f"member{index}" for index in range(20)]
        builder = Builder({"bo": "admin", "chen": "writer"} | dict.fromkeys(names, "writer"))
        for name in names:
            builder.add_grant("bo.phone", name, "admin")
        builder.add_removal(OWNER_KEY, "bo", kept=())
        for name in names[:10]:
            builder.add_post("key_notice", f"{name}.phone")
        for name in names[10:]:
            builder.add_removal(OWNER_KEY, name)
        self.assertLess(count_page_entries(builder, builder.add_post("content", "chen.phone")), 20)

    def test_false_link_holds_only_its_own_post(self) -> None:
        builder = Builder({"bo": "admin", "chen": "admin", "dai": "reader"})
        grant = builder.add_grant("bo.phone", "dai", "writer", links=("missing",))
        self.assertEqual(builder.replica.verdicts[grant.id], Verdict.HELD)
        self.assertTrue(builder.replica.is_valid(builder.add_removal("chen.phone", "dai")))


class GenerationTest(TestCase):
    def test_only_phrase_decides_between_concurrent_recoveries(self) -> None:
        builder = Builder({})
        for name, timestamp in [("fast", 2**60), ("offline", 1)]:
            keys = (f"owner.{name}",)
            builder.add_post(
                "add_key",
                "owner.recovery",
                subjects=keys,
                level="manage",
                version=2,
                parents=("owner",),
                timestamp=timestamp,
            )
        pairs = [("fast", "offline"), ("offline", "fast"), ("recovery", "fast")]
        posts = [builder.add_post("revoke_key", f"owner.{key}", subjects=(f"owner.{other}",)) for key, other in pairs]
        self.assertEqual([builder.replica.is_valid(post) for post in posts], [False, False, True])


class HandoverAuthority(Authority):
    """A grant whose operation is "handover" cancels its own role proof, and R2 never cancels it."""

    applies_r3 = True

    def index_post(self, post: Post) -> None:
        super().index_post(post)
        if post.operation == "handover":
            self.revocations.setdefault((post.tangle, post.identity), []).append(post)

    def compute_cancellation(self, revocation: Post, grant: Grant) -> bool:
        if grant.post.operation == "handover":
            is_rival = revocation.operation == "handover" and revocation != grant.post
            return self.applies_r3 and is_rival and grant.post.id not in self.get_past(revocation)
        if revocation.operation == "handover":
            return grant.post.id == revocation.role_proof
        return super().compute_cancellation(revocation, grant)


class HandoverTest(TestCase):
    def test_backdated_handover_breaks_recovery(self) -> None:
        """The second handover is by a thief or, if it needs the recovery key, by the former owner."""
        for applies_r3, expected_owners in [(True, []), (False, ["heir", "thief"])]:
            builder = Builder({"heir": "writer", "thief": "writer"})
            offline = builder.create_snapshot()
            for name in ("heir", "thief"):
                builder.add_grant(OWNER_KEY, name, "admin", offline, operation="handover")
            authority = HandoverAuthority()
            authority.applies_r3 = applies_r3
            for post in builder.authority.posts.values():
                authority.index_post(post)
            owners = [name for name in builder.identities if authority.get_rank(FEED, name, authority.posts.keys()) > 2]
            self.assertEqual(owners, expected_owners)
