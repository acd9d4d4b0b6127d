"""Attacks on the size of a page and on keys, and the counterexample to a handover of ownership."""

from unittest import TestCase
from unittest.mock import patch

from authority import Authority, Grant
from citation import CITATION_BUDGET
from histories import FEED, OWNER_KEY, Builder
from posts import Post, Span, Verdict, compute_size
from timeline import MAX_ORDER
from windows import collect_bundle, list_page

FLOOD_COUNT = 60
scale_budget = patch("citation.CITATION_BUDGET", FLOOD_COUNT // 2)  # for floods that are below the real budget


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

    def test_flood_under_resignation_ends_with_removal(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer"})
        builder.add_removal("bo.phone", "bo", parents=(add_notice_chain(builder, "bo.phone").id,))
        builder.add_removal(OWNER_KEY, "bo", kept=())
        self.assertLess(count_page_entries(builder, builder.add_post("content", "chen.phone")), 20)

    def test_demoted_admin_cannot_enlarge_later_pages(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer"})
        builder.add_grant(OWNER_KEY, "bo", "reader")
        builder.add_removal(OWNER_KEY, "bo", level="reader")
        resignation = builder.add_removal("bo.phone", "bo", parents=(add_notice_chain(builder, "bo.phone").id,))
        self.assertTrue(builder.replica.is_valid(resignation))
        self.assertLess(count_page_entries(builder, builder.add_post("content", "chen.phone")), 20)

    def test_revocation_does_not_adopt_flood(self) -> None:
        """The flood is in the past of the thief's notice, or is its chain of adopted posts."""
        for is_adopted in (False, True):
            builder = Builder({"chen": "reader"})
            grant = builder.add_grant("owner.laptop", "chen", "writer")
            parent = builder.add_post("key_notice", "owner.laptop", kept=(grant.id,) * is_adopted)
            for index in range(FLOOD_COUNT):
                kept = (grant.id,) * (index == FLOOD_COUNT - 1)
                adopted = parent.id if is_adopted else None
                parent = builder.add_post(
                    "key_notice", "owner.laptop", parents=(parent.id,), adopted=adopted, kept=kept
                )
            builder.add_post("revoke_key", OWNER_KEY, subjects=("owner.laptop",))
            notice = builder.add_post("key_notice", OWNER_KEY)
            self.assertLess(len(builder.authority.get_past(notice)), 20)

    def test_writer_cannot_inflate_newest_page(self) -> None:
        """bo signs a whole page of posts on a flood, so the page has no small bundle to send first."""
        builder = Builder({"bo": "writer", "chen": "writer"})
        builder.add_post("content", "chen.phone")
        parents = (add_notice_chain(builder, "bo.phone").id,)
        for _ in range(20):
            builder.add_post("content", "bo.phone", parents=parents)
        self.assertLess(count_page_entries(builder, list_page(builder.replica, FEED, MAX_ORDER, 20)[0]), FLOOD_COUNT)

    @scale_budget
    def test_live_admin_cannot_enlarge_pages_of_others(self) -> None:
        """One dense notice suffices, without a flood."""
        builder = Builder({"bo": "admin"} | {f"member{index}": "writer" for index in range(20)})
        builder.add_dense_post("key_notice", "bo.phone")
        self.assertLess(count_page_entries(builder, builder.add_post("content", "member0.phone")), 20)

    @scale_budget
    def test_flood_of_admin_does_not_survive_in_notice_of_other_admin(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer", "dai": "writer"})
        add_notice_chain(builder, "bo.phone")
        builder.add_grant(OWNER_KEY, "chen", "admin")
        builder.add_post("key_notice", "chen.phone")
        builder.add_removal(OWNER_KEY, "bo", kept=())
        builder.add_grant(OWNER_KEY, "chen", "admin")
        self.assertLess(count_page_entries(builder, builder.add_post("content", "dai.phone")), FLOOD_COUNT)

    @scale_budget
    def test_removed_admin_cannot_attach_flood_to_removal_of_its_appointee(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer", "dai": "writer"})
        promotion = builder.add_grant("bo.phone", "chen", "admin")
        builder.add_removal(OWNER_KEY, "bo")
        offline, parent = builder.get_view(builder.authority.get_history([promotion.id])), promotion
        for _ in range(FLOOD_COUNT):
            parent = builder.add_post("key_notice", "bo.phone", offline, parents=(parent.id,))
        builder.add_removal("bo.phone", "chen", offline, parents=(parent.id,))
        self.assertLess(count_page_entries(builder, builder.add_post("content", "dai.phone")), FLOOD_COUNT)

    def test_revoked_key_of_owner_cannot_enlarge_later_pages(self) -> None:
        """The standard key floods the identity log after its revocation, the recovery and the notice."""
        builder = Builder({"chen": "writer"})
        parents = builder.get_view().list_tangle_heads("owner")
        builder.recover_identity("owner")
        builder.add_post("key_notice", "owner.new")
        for _ in range(FLOOD_COUNT):
            parents = (builder.add_post("identity_merge", "owner.laptop", parents=parents).id,)
        builder.add_post("revoke_key", "owner.laptop", subjects=("owner.laptop",), parents=parents)
        self.assertLess(count_page_entries(builder, builder.add_post("content", "chen.phone")), FLOOD_COUNT)

    def test_admin_and_its_appointees_share_real_budget(self) -> None:
        names = [f"member{index}" for index in range(4)]
        builder = Builder({"bo": "admin", "chen": "writer"} | dict.fromkeys(names, "reader"))

        def measure_past() -> int:
            past = builder.authority.get_past(builder.add_post("content", "chen.phone"))
            return sum(compute_size(builder.replica.posts[post_id]) for post_id in past)

        initial_size = measure_past()
        for name in names:
            builder.add_grant("bo.phone", name, "admin")
            for _ in range(4):
                builder.add_post("key_notice", f"{name}.phone", kept=tuple(map(str, range(1600))))
        self.assertLessEqual(measure_past(), initial_size + CITATION_BUDGET)
        removal = builder.add_removal("bo.phone", names[0])
        self.assertIn(removal.id, builder.authority.get_past(builder.add_post("content", "chen.phone")))

    def test_identity_flood_does_not_enter_later_identity_posts(self) -> None:
        """The owner holds the flood when it revokes the key, and then adds a key that grants a member."""
        builder = Builder({"chen": "reader"})
        for index in range(FLOOD_COUNT // 3):
            keys = (f"owner.app{index}",)
            builder.add_post("identity_merge", "owner.laptop")
            builder.add_post("add_key", "owner.laptop", subjects=keys, level="app")
            heads = builder.get_view().list_tangle_heads("owner")
            builder.add_post("revoke_key", "owner.laptop", subjects=keys, parents=heads)
        builder.add_post("revoke_key", "owner.laptop", subjects=("owner.laptop",), parents=heads)
        revocation = builder.add_post("revoke_key", OWNER_KEY, subjects=("owner.laptop",))
        builder.add_post("identity_merge", OWNER_KEY)
        builder.add_post("key_notice", OWNER_KEY)
        builder.add_post("add_key", OWNER_KEY, subjects=("owner.new",), level="standard")
        builder.add_grant("owner.new", "chen", "writer")
        post = builder.add_post("content", "chen.phone")
        self.assertIn(revocation.id, builder.authority.get_past(post))
        self.assertLess(count_page_entries(builder, post), 20)

    def test_recovery_ends_flood_of_manage_key(self) -> None:
        """The thief adds a chain of live keys, and links it in a notice that the owner could adopt."""
        builder = Builder({"chen": "writer"})
        for index in range(FLOOD_COUNT):
            builder.add_post("add_key", OWNER_KEY, subjects=(f"owner.key{index}",), level="manage")
        flood = builder.add_post("key_notice", OWNER_KEY, kept=(builder.authority.grants[FEED, "chen"][0].post.id,))
        builder.recover_identity("owner")
        builder.add_post(
            "key_notice", "owner.new", **builder.get_view().create_seen_list("owner", True, {flood.id})._asdict()
        )
        self.assertLess(count_page_entries(builder, builder.add_post("content", "chen.phone")), 20)
        self.assertFalse(builder.replica.is_valid(builder.add_post("content", "owner.key9")))

    def test_revocation_does_not_adopt_identity_flood(self) -> None:
        builder = Builder({"chen": "reader"})
        grant = builder.add_grant("owner.laptop", "chen", "writer")
        flood = [builder.add_post("identity_merge", "owner.laptop") for _ in range(FLOOD_COUNT)]
        builder.add_post("key_notice", "owner.laptop", kept=(grant.id,), links=(flood[-1].id,))
        builder.add_post("revoke_key", OWNER_KEY, subjects=("owner.laptop",))
        self.assertLess(len(builder.authority.get_past(builder.add_post("key_notice", OWNER_KEY))), 20)

    def test_large_grant_does_not_displace_removal_from_budget_of_owner(self) -> None:
        """The removal of dai must cite a grant whose past has few posts, with lists that nearly fill the budget."""
        builder = Builder({"bo": "admin", "chen": "writer"})
        builder.add_identity("dai")
        for index in range(10):
            builder.add_post("add_key", OWNER_KEY, subjects=(f"owner.key{index}",), level="standard")
        links, parents = (
            builder.authority.grants[FEED, "bo"][0].post.links,
            (builder.authority.grants[FEED, "bo"][0].post.id,),
        )
        with patch("citation.CITATION_BUDGET", 8):
            flood = builder.add_post("control_merge", "bo.phone", parents=parents, kept=tuple(map(str, range(1600))))
            builder.add_grant("bo.phone", "dai", "admin", parents=(flood.id,), links=links)
            builder.add_removal(OWNER_KEY, "dai", links=())
            removal = builder.add_removal(OWNER_KEY, "bo", spans=tuple(Span(str(index), 1) for index in range(120)))
            self.assertIn(removal.id, builder.authority.get_past(builder.add_post("content", "chen.phone")))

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
