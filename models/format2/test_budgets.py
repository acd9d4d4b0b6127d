"""Revoked keys and removed admins pad backdated posts, to displace a revocation from its budget or to enlarge pages."""

from unittest import TestCase
from unittest.mock import patch

from citation import OWNER_BUDGET_FACTOR
from histories import FEED, OWNER_KEY, Builder, generate_history
from posts import Post, compute_size
from test_conversion import convert_feed, get_views
from test_verdicts import SEEDS
from windows import collect_bundle

BUDGET = 16
FLOOD_SIZE = 500


def create_padding(size: int) -> tuple[str, ...]:
    """Returns a kept list that adds size units to a header."""
    return tuple(map(str, range(16 * size)))


def measure_bundle(builder: Builder, post: Post) -> int:
    return sum(compute_size(builder.replica.posts[i]) for i in collect_bundle(builder.replica, [post]).post_ids)


def can_hide_later_post(builder: Builder, promotion: Post) -> bool:
    """eve is the subject of promotion, which dai lacks when it posts."""
    target = builder.add_post("content", "dai.phone", builder.get_view(builder.replica.valid_ids - {promotion.id}))
    attacker = builder.get_view(builder.authority.get_history([promotion.id, target.id]))
    change = builder.add_change("eve.phone", "hide", target, attacker, role_proof=promotion.id)
    return builder.replica.is_valid(change)


def create_recovered_feed(padding_size: int) -> tuple[Builder, Post]:
    """After the owner's recovery, its stolen key backdates a padded removal of chen and a promotion of eve."""
    builder = Builder({"chen": "admin", "dai": "writer", "eve": "reader"})
    offline = builder.create_snapshot()
    builder.recover_identity("owner")
    builder.add_post("key_notice", "owner.new")
    builder.add_removal(OWNER_KEY, "chen", offline, kept=create_padding(padding_size))
    return builder, builder.add_grant(OWNER_KEY, "eve", "admin", offline)


@patch("citation.CITATION_BUDGET", BUDGET)
class BudgetTest(TestCase):
    def test_stolen_owner_key_cannot_displace_notice_after_recovery(self) -> None:
        for slack in range(BUDGET):
            self.assertFalse(can_hide_later_post(*create_recovered_feed(BUDGET * OWNER_BUDGET_FACTOR - slack)), slack)

    def test_stolen_owner_key_cannot_use_owner_budget_after_recovery(self) -> None:
        builder, _ = create_recovered_feed(BUDGET * OWNER_BUDGET_FACTOR // 2)
        self.assertLess(measure_bundle(builder, builder.add_post("content", "dai.phone")), 2 * BUDGET)

    def test_recovery_ends_access_despite_padded_posts(self) -> None:
        """The old keys sign random posts with padded lists. None can then hide a post or cancel a new sparse grant."""
        for seed in SEEDS:
            builder = generate_history(seed, 70)
            authority, rng, old_keys = builder.authority, builder.random, list(builder.keys)
            attacker_ids, names = set(builder.replica.valid_ids), builder.identities[1:]
            builder.add_identity("dai")
            builder.recover_identity("owner")
            builder.add_post("key_notice", "owner.new")
            for name in names:
                builder.add_removal("owner.new", name)
            builder.add_grant("owner.new", "dai", "writer")
            attacker = builder.get_view(attacker_ids)
            for key in rng.choices([OWNER_KEY] * 20 + old_keys, k=40):
                kind, fields = builder.draw_fields(key, attacker)
                if kind in ("revoke", "key_notice"):
                    fields["kept"] = create_padding(rng.randrange(4 * BUDGET))
                post = builder.add_post(kind, key, attacker, **fields)
                if builder.replica.is_valid(post):
                    attacker_ids |= authority.get_history([post.id])
            target = builder.add_post("content", "dai.phone")
            grant = builder.add_grant("owner.new", "dai", "admin")
            for post in (target, grant):
                past = authority.get_past(post)
                admin_grants = attacker.list_admin_grants()
                self.assertEqual(
                    [g for g in admin_grants if not authority.is_cancelled(g, past)], admin_grants[:1], seed
                )
                self.assertFalse(any(authority.get_rank("owner", key, past) for key in old_keys), seed)

    def test_padded_resignation_by_stolen_key_does_not_displace_notice(self) -> None:
        for padding_size in range(BUDGET):
            builder = Builder({"bo": "admin", "dai": "writer", "eve": "reader"})
            offline = builder.create_snapshot()
            builder.recover_identity("bo")
            builder.add_post("key_notice", "bo.new")
            promotion = builder.add_grant("bo.phone", "eve", "admin", offline)
            builder.add_removal("bo.phone", "bo", offline, kept=(promotion.id, *create_padding(padding_size)))
            self.assertFalse(can_hide_later_post(builder, promotion), padding_size)

    def test_notice_of_honest_admin_with_many_grants_is_cited(self) -> None:
        """Each member has two grants, which together weigh as much as one other entry."""
        builder = Builder({"bo": "admin", "dai": "writer", "eve": "reader"})
        builder.add_removal(OWNER_KEY, "eve")
        for index in range(3 * BUDGET):
            builder.add_identity(f"member{index}")
            builder.grant_member("bo.laptop", f"member{index}", "writer")
        offline = builder.create_snapshot()
        builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
        builder.add_post("key_notice", "bo.phone")
        self.assertFalse(can_hide_later_post(builder, builder.add_grant("bo.laptop", "eve", "admin", offline)))

    def test_removed_admin_cannot_enlarge_posts_of_restored_member(self) -> None:
        """The padded removal is in the past of the new grant, or among the label sources of the earlier post."""
        builder = Builder({"bo": "admin", "dai": "writer"})
        earlier, offline = builder.add_post("content", "dai.phone"), builder.create_snapshot()
        builder.add_removal(OWNER_KEY, "bo")
        builder.add_removal("bo.phone", "dai", offline, kept=create_padding(FLOOD_SIZE))
        builder.grant_member(OWNER_KEY, "dai", "writer")
        posts = [earlier, builder.add_post("content", "dai.phone")]
        self.assertEqual([measure_bundle(builder, post) < 2 * BUDGET for post in posts], [True, True])

    def test_conversion_does_not_multiply_budget_of_appointer(self) -> None:
        names = [f"member{index}" for index in range(8)]
        builder = Builder({"bo": "admin", "dai": "writer"} | dict.fromkeys(names, "reader"), version=1)
        for name in names:
            builder.add_grant("bo.phone", name, "admin")
        convert_feed(builder, OWNER_KEY, builder.get_view())
        _, new = get_views(builder)
        initial_size = measure_bundle(builder, builder.add_post("content", "dai.phone", new))
        for name in names:
            builder.add_post("key_notice", f"{name}.phone", new, kept=create_padding(1))
        size = measure_bundle(builder, builder.add_post("content", "dai.phone", new))
        self.assertTrue(initial_size < size <= initial_size + BUDGET, size)

    def test_owner_removal_ends_access_if_notice_exceeds_budget(self) -> None:
        """A limit: no post cites a notice that exceeds the budget on its own."""
        builder = Builder({"bo": "admin", "dai": "writer", "eve": "reader"})
        offline = builder.create_snapshot()
        builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
        builder.add_post("key_notice", "bo.phone", kept=create_padding(BUDGET))
        promotion = builder.add_grant("bo.laptop", "eve", "admin", offline)
        self.assertTrue(can_hide_later_post(builder, promotion))
        builder.add_removal(OWNER_KEY, "bo", builder.get_view(builder.replica.valid_ids - {promotion.id}))
        self.assertFalse(can_hide_later_post(builder, promotion))


class AutomaticPostTest(TestCase):
    """The counterexamples to two rejected rules, by which a device signed a grant or a removal without its user."""

    def test_automatic_sparse_grant_would_keep_accomplice(self) -> None:
        builder = Builder({"chen": "admin"})
        builder.add_identity("eve")
        offline = set(builder.replica.valid_ids)
        builder.recover_identity("owner")
        builder.add_post("key_notice", "owner.new")
        grant = builder.add_dense_post("grant", OWNER_KEY, builder.get_view(offline), subjects=("eve",), level="writer")
        self.assertEqual(builder.authority.get_rank(FEED, "eve", builder.replica.valid_ids), 0)
        builder.add_grant("chen.phone", "eve", "writer", builder.get_view(offline | {grant.id}))
        self.assertGreater(builder.authority.get_rank(FEED, "eve", builder.replica.valid_ids), 0)

    def test_automatic_copy_would_cancel_restored_grant(self) -> None:
        builder = Builder({"chen": "admin"})
        offline = builder.create_snapshot()
        builder.recover_identity("owner")
        builder.add_post("key_notice", "owner.new")
        builder.grant_member("owner.new", "chen", "admin")
        builder.add_removal(OWNER_KEY, "chen", offline, operation="removal", kept=create_padding(FLOOD_SIZE))
        self.assertGreater(builder.authority.get_rank(FEED, "chen", builder.replica.valid_ids), 0)
        builder.add_removal("owner.new", "chen", operation="removal")
        self.assertEqual(builder.authority.get_rank(FEED, "chen", builder.replica.valid_ids), 0)
