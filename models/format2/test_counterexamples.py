"""Histories that broke a promise or a requirement. An expected failure is one that the rules do not yet repair."""

from unittest import TestCase, expectedFailure

from conversion import list_converted_roles, list_unmirrored_key_revocations, list_unmirrored_removals
from epochs import list_recipient_keys
from graph import Evidence, select_relevant_posts
from histories import FEED, OWNER_KEY, Builder, generate_history
from parents import (
    INITIAL_NOTICE_ALLOWANCE,
    plan_removals,
    select_content_parents,
    select_control_parents,
)
from posts import Post, Verdict
from replica import Replica, create_replica
from test_verdicts import SEEDS, get_lazy_verdict
from timeline import MAX_TIME, get_outcome, is_in_chains, is_labelled
from windows import collect_bundle, evict_posts


def add_false_link(builder: Builder, kind: str, key: str, victim: str, subject: str = "") -> Post:
    """Adds a post that links its author's log and, in the log of victim, an ID that does not exist."""
    identity = key.split(".")[0]
    return builder.add_post(
        kind,
        key,
        links=(*builder.list_heads(identity), "nonexistent"),
        link_identities=(identity, victim),
        subjects=(subject,) if subject else (),
        level="writer" if subject else None,
    )


def get_cited_ids(replica: Replica) -> frozenset[str]:
    return replica.graph.get_history(replica.posts[head] for head in select_control_parents(replica, FEED, 0))


def recover_owner(builder: Builder) -> None:
    builder.add_post("revoke_key", "owner.recovery", subjects=(OWNER_KEY, "owner.laptop"))
    builder.add_post("add_key", "owner.recovery", subjects=("owner.new",), level="manage")


def convert_feed(builder: Builder, key: str = OWNER_KEY) -> None:
    heads, builder.version = builder.list_heads(FEED), 2
    if any(post.tangle == "owner" for post in list_unmirrored_key_revocations(builder.replica, FEED, 1)):
        builder.add_post("key_notice", key, parents=(FEED,))
    for member, role in list_converted_roles(builder.replica, FEED).items():
        builder.add_post("grant", key, subjects=(member,), level=role, references=heads)


def create_converted_feed() -> Builder:
    builder = Builder({"bo": "admin", "chen": "writer"}, version=1)
    convert_feed(builder)
    return builder


class AncestryTest(TestCase):
    def test_promises_hold_for_ancestors_defined_per_post(self) -> None:
        """Only links into the logs of the post's `authors` count as its ancestors. That relation is not transitive."""
        checked_count = 0
        for seed in SEEDS:
            full = generate_history(seed).replica
            for post in [post for post in full.list_valid_posts(FEED) if post.is_lazy][-4:]:
                feed_ancestors = full.graph.list_feed_ancestors(post, Evidence())
                authors = select_relevant_posts(post, feed_ancestors, ())[0]
                past = [full.posts[post_id] for post_id in sorted(full.graph.get_past(post))]
                for ancestor in (other for other in past if other.tangle in {FEED, *authors}):
                    is_revocation = ancestor.kind == "revoke_key" and full.is_valid(ancestor)
                    self.assertFalse(is_revocation and post.key in ancestor.subjects, (seed, post.id))
                    remaining = set(full.posts) - {ancestor.id}
                    partial = full.copy_subset(Evidence(remaining, remaining, remaining))
                    self.assertEqual(partial.get_verdict(post), Verdict.HELD, (seed, post.id, ancestor.id))
                    checked_count += 1
        self.assertGreater(checked_count, 10 * len(SEEDS))

    @expectedFailure
    def test_missing_key_proof_of_parent_holds_post(self) -> None:
        """Promise 3. Every post is honest. The key proof is an ancestor of the notice under any definition."""
        builder = Builder({"bo": "writer", "chen": "writer"})
        notice = builder.add_post("key_notice", "bo.phone")
        post = builder.add_post("content", "chen.phone", parents=(notice.id,))
        partial = create_replica(other for other in builder.replica.posts.values() if other.tangle != "bo")
        self.assertEqual((partial.get_verdict(notice), partial.get_verdict(post)), (Verdict.HELD, Verdict.HELD))

    def test_eviction_keeps_held_post(self) -> None:
        builder = Builder({"bo": "writer"})
        held = builder.add_post("content", "bo.phone", parents=(*builder.list_heads(FEED), "missing"))
        self.assertEqual(builder.replica.get_verdict(held), Verdict.HELD)
        self.assertIn(held.id, evict_posts(builder.replica, FEED, (1, 0), OWNER_KEY).signed_ids)


class FalseLinkTest(TestCase):
    def test_removal_by_device_without_logs_is_cited(self) -> None:
        builder = Builder({"bo": "writer", "chen": "writer", "dai": "writer"})
        full, poisoned = builder.replica, add_false_link(builder, "key_notice", "bo.phone", "chen")
        uncited = builder.add_post("revoke", OWNER_KEY, subjects=("bo",), parents=(poisoned.id,))
        self.assertTrue(full.is_valid(uncited) and uncited.id not in get_cited_ids(full))  # A peer's heads are unsafe.
        device = create_replica(p for p in full.posts.values() if p.tangle not in ("chen", "dai") and p != uncited)
        for subjects, parents in plan_removals(device, FEED, ("bo", "dai"), select_control_parents(device, FEED, 0)):
            removal = builder.add_post("revoke", OWNER_KEY, subjects=subjects, parents=parents)
            self.assertIn(removal.id, get_cited_ids(full))
        self.assertEqual([full.is_valid(builder.add_post("content", f"{n}.phone")) for n in ("bo", "dai")], [False] * 2)

    def test_false_link_in_grant_does_not_protect_its_admin(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer"})
        builder.add_post("identity_root", "dai.recovery", id="dai")
        replica, grant = builder.replica, add_false_link(builder, "grant", "bo.phone", "chen", "dai")
        self.assertTrue(replica.is_valid(grant))
        for subjects, parents in plan_removals(replica, FEED, ("bo", "dai"), builder.list_heads(FEED)):
            self.assertTrue(replica.is_valid(builder.add_post("revoke", OWNER_KEY, subjects=subjects, parents=parents)))
        self.assertEqual(replica.authority.get_rank(FEED, "bo", get_cited_ids(replica)), 0)

    @expectedFailure
    def test_admin_can_remove_any_writer(self) -> None:
        """The only grant of dai has a false link into the log of the honest admin chen."""
        builder = Builder({"bo": "admin", "chen": "admin"})
        builder.add_post("identity_root", "dai.recovery", id="dai")
        grant = add_false_link(builder, "grant", "bo.phone", "chen", "dai")
        removal = builder.add_post("revoke", "chen.phone", subjects=("dai",), parents=(grant.id,))
        self.assertEqual(builder.replica.get_verdict(removal), Verdict.VALID)

    def test_false_link_in_content_does_not_exclude_member_from_epoch(self) -> None:
        builder = Builder({"bo": "writer", "chen": "writer"})
        honest = builder.add_post("content", "bo.phone")
        poisoned = add_false_link(builder, "content", "bo.phone", "chen")
        control = builder.list_heads(FEED)
        parents = select_content_parents(builder.replica, control, [honest, poisoned])
        epoch = builder.add_post("merge", OWNER_KEY, parents=control + parents)
        self.assertIn("chen.phone", list_recipient_keys(builder.replica, epoch))
        self.assertEqual(parents, (honest.id,))


class PageCostTest(TestCase):
    def test_writer_cannot_require_logs_of_all_members(self) -> None:
        """bo signs a rejected grant to itself in the name of each member, which makes each one of its `authors`."""
        builder = Builder({"bo": "writer"} | {f"member{index}": "writer" for index in range(5)})
        parents = builder.list_heads(FEED)
        for name in builder.identities[2:]:
            forged = builder.add_post("grant", f"{name}.forged", subjects=("bo",), level="writer", parents=parents)
            parents = (forged.id,)
        post = builder.add_post("content", "bo.phone", parents=parents)
        verdicts = builder.replica.get_verdict(post), get_lazy_verdict(builder.replica, post)
        self.assertEqual(verdicts, (Verdict.REJECTED, Verdict.REJECTED))

    def create_flood(self, is_signed: bool) -> tuple[Builder, Post]:
        """Returns valid content that descends from 100 control posts of its author."""
        builder = Builder({"bo": "writer", "chen": "writer"})
        parents = builder.list_heads(FEED)
        for _ in range(100):
            parents = (builder.add_post("key_link", "bo.phone", is_signed, parents=parents).id,)
        return builder, builder.add_post("content", "bo.phone", parents=parents)

    def test_signed_flood_does_not_bypass_allowance(self) -> None:
        builder, carrier = self.create_flood(is_signed=True)
        control = select_control_parents(builder.replica, FEED, 0)
        parents = control + select_content_parents(builder.replica, control, [carrier])
        post = builder.add_post("content", "chen.phone", parents=parents)
        self.assertLess(len(collect_bundle(builder.replica, [post]).skeletons), 2 * INITIAL_NOTICE_ALLOWANCE)

    @expectedFailure
    def test_one_writer_cannot_inflate_page(self) -> None:
        builder, carrier = self.create_flood(is_signed=False)
        page = [post for post in (carrier, builder.add_post("content", "chen.phone")) if builder.replica.is_valid(post)]
        self.assertLess(len(collect_bundle(builder.replica, page).skeletons), 100)

    @expectedFailure
    def test_grant_flood_ends_with_removal_of_admin(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer", "dai": "writer"})
        parents = builder.list_heads(FEED)
        for _ in range(60):
            parents = (builder.add_post("grant", "bo.phone", subjects=("dai",), level="writer", parents=parents).id,)
        builder.add_post("revoke", OWNER_KEY, subjects=("bo", "dai"))
        post = builder.add_post("content", "chen.phone")
        self.assertLess(len(collect_bundle(builder.replica, [post]).skeletons), 60)

    @expectedFailure
    def test_huge_era_ends_with_removal_of_member(self) -> None:
        builder = Builder({"bo": "reader", "chen": "writer"})
        builder.add_post("merge", "bo.phone", order=(2 ** (8 * 100_000), 0))
        builder.add_post("revoke", OWNER_KEY, subjects=("bo",))
        self.assertLessEqual(builder.add_post("content", "chen.phone").order[0].bit_length(), 64)


class RecoveryTest(TestCase):
    def exhaust_allowance(self, builder: Builder, key: str) -> None:
        for _ in range(INITIAL_NOTICE_ALLOWANCE):
            builder.add_post("key_link", key)
        builder.add_post("grant", OWNER_KEY, subjects=("chen",), level="writer")

    def test_exhausted_allowance_does_not_block_recovery(self) -> None:
        builder = Builder({"bo": "reader", "chen": "writer"})
        replica, old_parents, old_links = builder.replica, builder.list_heads(FEED), builder.list_heads("owner")
        self.exhaust_allowance(builder, OWNER_KEY)
        recover_owner(builder)
        builder.add_post("key_notice", "owner.new")
        parents = select_control_parents(replica, FEED, 0, "owner.new")
        builder.add_post("grant", "owner.new", subjects=("chen",), level="writer", parents=parents)
        grant = builder.add_post(
            "grant", OWNER_KEY, subjects=("bo",), level="admin", parents=old_parents, links=old_links
        )
        parents = select_control_parents(replica, FEED, 0)
        post = builder.add_post("content", "bo.phone", parents=parents, role_proof=grant.id)
        self.assertEqual((replica.get_verdict(grant), replica.get_verdict(post)), (Verdict.VALID, Verdict.REJECTED))

    @expectedFailure
    def test_exhausted_allowance_does_not_keep_stolen_key_in_epochs(self) -> None:
        builder = Builder({"bo": "writer", "chen": "writer"})
        self.exhaust_allowance(builder, "bo.laptop")
        builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
        builder.add_post("key_notice", "bo.phone")
        epoch = builder.add_post("merge", "chen.phone", parents=select_control_parents(builder.replica, FEED, 0))
        self.assertNotIn("bo.laptop", list_recipient_keys(builder.replica, epoch))

    def attack_offline_recovery(self, builder: Builder, first_clock_lead_ms: int) -> Verdict:
        """The key of the first recovery is stolen, and revokes that of a second one, which saw only the root."""
        clock_ms = 1_900_000_000_000
        first, second = ({"subjects": (f"owner.{name}",), "level": "manage"} for name in ("first", "second"))
        builder.add_post("add_key", "owner.recovery", True, timestamp=clock_ms + first_clock_lead_ms, **first)
        clock_ms += 1000
        builder.add_post(
            "add_key", "owner.recovery", True, parents=("owner",), timestamp=clock_ms, order=(0, clock_ms), **second
        )
        return builder.replica.get_verdict(builder.add_post("revoke_key", "owner.first", subjects=("owner.second",)))

    def test_stolen_key_cannot_raise_generation(self) -> None:
        builder = Builder({})
        builder.add_post("identity_merge", "owner.laptop", order=(0, MAX_TIME))
        self.assertEqual(self.attack_offline_recovery(builder, 0), Verdict.REJECTED)

    @expectedFailure
    def test_offline_recovery_outranks_one_with_fast_clock(self) -> None:
        self.assertEqual(self.attack_offline_recovery(Builder({}), 10**10), Verdict.REJECTED)


class ConversionRaceTest(TestCase):
    def create_recovered_feed(self) -> tuple[Builder, tuple[str, ...]]:
        builder = Builder({"bo": "writer", "chen": "writer"}, version=1)
        old_links = builder.list_heads("owner")
        recover_owner(builder)
        builder.add_post("key_notice", "owner.new")
        builder.add_post("revoke", "owner.new", subjects=("bo",))
        return builder, old_links

    def add_accomplice_post(self, builder: Builder, old_links: tuple[str, ...]) -> Post:
        builder.version = 2
        grant = builder.add_post("grant", OWNER_KEY, subjects=("bo",), level="admin", parents=(FEED,), links=old_links)
        return builder.add_post("content", "bo.phone", role_proof=grant.id)

    def test_conversion_keeps_earlier_recovery(self) -> None:
        builder, old_links = self.create_recovered_feed()
        convert_feed(builder, "owner.new")
        self.assertEqual(builder.replica.get_verdict(self.add_accomplice_post(builder, old_links)), Verdict.REJECTED)

    @expectedFailure
    def test_revoked_owner_key_cannot_convert_feed(self) -> None:
        builder, old_links = self.create_recovered_feed()
        post = self.add_accomplice_post(builder, old_links)
        self.assertTrue(not builder.replica.is_valid(post) or is_labelled(builder.replica, post))

    def test_key_revocation_is_mirrored(self) -> None:
        for source, other in [(1, 2), (2, 1)]:
            builder = create_converted_feed()
            revocation = builder.add_post("revoke_key", "chen.phone", subjects=("chen.laptop",), version=1)
            builder.add_post("key_notice", "chen.phone", version=source)
            self.assertEqual(list_unmirrored_key_revocations(builder.replica, FEED, source), [revocation])
            builder.add_post("key_notice", "chen.phone", version=other)
            self.assertEqual(list_unmirrored_key_revocations(builder.replica, FEED, source), [])

    def test_mirror_does_not_bypass_seniority(self) -> None:
        builder = create_converted_feed()
        builder.add_post("grant", OWNER_KEY, subjects=("chen",), level="admin")
        builder.add_post("revoke", "bo.phone", subjects=("chen",), version=1)
        self.assertEqual(list_unmirrored_removals(builder.replica, FEED, 1), [])

    def test_removal_by_original_appointer_is_mirrored(self) -> None:
        builder = Builder({"bo": "admin", "chen": "writer"}, version=1)
        builder.add_post("grant", "bo.phone", subjects=("chen",), level="admin")
        convert_feed(builder)
        removal = builder.add_post("revoke", "bo.phone", subjects=("chen",), version=1)
        self.assertEqual(list_unmirrored_removals(builder.replica, FEED, 1), [(removal, "chen")])

    @expectedFailure
    def test_second_mirror_spares_later_grant(self) -> None:
        builder = create_converted_feed()
        parents, source = builder.list_heads(FEED), builder.add_post("revoke", OWNER_KEY, subjects=("chen",), version=1)
        mirror = {"subjects": ("chen",), "parents": parents, "references": (source.id,), "operation": source.id}
        builder.add_post("revoke", OWNER_KEY, True, **mirror)
        builder.add_post("grant", OWNER_KEY, subjects=("chen",), level="writer")
        builder.add_post("revoke", "bo.phone", True, **mirror)
        self.assertTrue(builder.replica.is_valid(builder.add_post("content", "chen.phone")))


class PartialHistoryTest(TestCase):
    @expectedFailure
    def test_post_withheld_until_after_removal_is_labelled(self) -> None:
        """In format 1 the remover would have held head back until withheld arrived."""
        builder = Builder({"bo": "writer"})
        withheld, head = (builder.add_post("content", "bo.phone") for _ in range(2))
        builder.add_post("revoke", OWNER_KEY, subjects=("bo",), seen_heads=(head.id,))
        self.assertTrue(is_labelled(builder.replica, withheld))

    @expectedFailure
    def test_removal_by_device_with_window_does_not_label_old_posts(self) -> None:
        builder = Builder({"bo": "writer"})
        old, new = builder.add_post("content", "bo.phone"), builder.add_post("content", OWNER_KEY)
        device = evict_posts(builder.replica, FEED, new.order, OWNER_KEY)
        seen_heads = tuple(post.id for post in device.posts.values() if post.key == "bo.phone")
        builder.add_post("revoke", OWNER_KEY, subjects=("bo",), seen_heads=seen_heads)
        self.assertFalse(is_labelled(builder.replica, old))

    @expectedFailure
    def test_reading_newest_post_leaves_backlog_unread(self) -> None:
        builder = Builder({"bo": "writer"})
        backlog, newest = builder.add_post("content", "bo.phone", order=(0, 0)), builder.add_post("content", "bo.phone")
        self.assertFalse(is_in_chains(builder.replica, [newest.id], backlog))

    @expectedFailure
    def test_lagging_relay_does_not_revive_deleted_text(self) -> None:
        builder = Builder({"bo": "writer"})
        old = builder.add_post("content", "bo.phone")
        stale_bundle = collect_bundle(builder.replica, [old])
        builder.add_change("bo.phone", "delete", old)
        newest = builder.add_post("content", OWNER_KEY)
        stale_bundle.add_signed_posts(evict_posts(builder.replica, FEED, newest.order, OWNER_KEY).signed_ids)
        self.assertTrue(get_outcome(builder.replica.copy_subset(stale_bundle), old)["is_deleted"])
