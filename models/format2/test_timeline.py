"""Order, labels, changes, windows, epochs and conversion."""

import random
from dataclasses import replace
from unittest import TestCase

from conversion import list_converted_roles, list_unmirrored_removals
from epochs import is_epoch_usable, list_recipient_keys
from graph import Evidence
from histories import FEED, OWNER_KEY, Builder, generate_history
from parents import INITIAL_NOTICE_ALLOWANCE, select_control_parents
from posts import Post
from replica import Replica, create_replica
from test_verdicts import SEEDS
from timeline import (
    MAX_TIME,
    compute_next_order,
    find_chain_path,
    get_outcome,
    is_in_chains,
    is_labelled,
    list_content,
    list_in_display_order,
)
from windows import collect_bundle, evict_posts, list_arrivals, list_window, reconcile_windows


def get_view(replica: Replica, post: Post) -> tuple[bool, bool, dict[str, object]]:
    return replica.is_valid(post), is_labelled(replica, post), get_outcome(replica, post)


def extend_chain(template: Post, post_count: int) -> list[Post]:
    """Returns post_count posts of the key of template, each one millisecond after the last, in segments of four."""
    posts: list[Post] = []
    for sequence in range(1, post_count + 1):
        name = template.key
        posts.append(
            replace(
                template,
                id=f"{name}/{sequence}",
                parents=template.parents if sequence % 4 == 1 else (posts[-1].id,),
                order=(template.order[0], template.order[1] + sequence),
                sequence=sequence,
                previous=f"{name}/{sequence - 1}",
                skip=f"{name}/{sequence & (sequence - 1)}",
            )
        )
    return posts


class OrderTest(TestCase):
    def test_honest_post_sorts_after_everything_seen(self) -> None:
        rng, greatest = random.Random(0), (0, 0)
        for _ in range(5000):
            hostile = (greatest[0] + rng.choice([0, 0, 1, 2**64]), rng.choice([0, MAX_TIME - 1, MAX_TIME]))
            greatest = max(greatest, hostile) if rng.random() < 0.2 else greatest
            order = compute_next_order(greatest, rng.choice([0, 10**12, 10**12 + 5, MAX_TIME]))
            self.assertGreater(order, greatest)
            self.assertLessEqual(order[1], MAX_TIME)
            greatest = order

    def test_future_post_is_not_pinned(self) -> None:
        builder = Builder({"bo": "writer"})
        pinned = builder.add_post("content", "bo.phone", order=(2**64 - 1, MAX_TIME - 9))
        first = builder.add_post("content", OWNER_KEY)
        builder.add_change(OWNER_KEY, "edit", first, order=(2**80, 0))
        self.assertEqual(list_content(builder.replica, FEED), [pinned, first])
        self.assertEqual(first.order[1], first.timestamp)

    def test_backdated_fork_is_labelled(self) -> None:
        builder = Builder({"bo": "writer"})
        parents, seen = builder.list_heads(FEED), [builder.add_post("content", "bo.phone") for _ in range(11)]
        builder.add_post("revoke", OWNER_KEY, subjects=("bo",))
        late = builder.add_post("content", "bo.phone", parents=parents)
        builder.chains["bo.phone"].clear()
        fork = builder.add_post("content", "bo.phone", parents=parents, order=(0, 0))
        self.assertEqual([post for post in (*seen, late, fork) if is_labelled(builder.replica, post)], [late, fork])


class WindowTest(TestCase):
    def test_bundle_gives_full_view(self) -> None:
        for seed in SEEDS:
            full = generate_history(seed).replica
            for post in list_content(full, FEED):
                lazy = full.copy_subset(collect_bundle(full, [post]))
                self.assertEqual(get_view(lazy, post), get_view(full, post), (seed, post.id))

    def test_flood_stays_out_of_pages_of_others(self) -> None:
        builder = Builder({"bo": "reader", "chen": "writer"})
        replica, start = builder.replica, builder.list_heads(FEED)
        flood = {builder.add_post("key_notice", "bo.laptop", parents=start).id for _ in range(100)}
        notice = builder.add_post("key_notice", "chen.phone", parents=start)
        post = builder.add_post("content", "chen.phone", parents=select_control_parents(replica, FEED, 0))
        self.assertIn(notice.id, post.parents)
        self.assertEqual(len(flood & collect_bundle(replica, [post]).skeletons), INITIAL_NOTICE_ALLOWANCE)
        builder.add_post("grant", OWNER_KEY, subjects=("chen",), level="admin", parents=post.parents)
        builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
        own_notice = builder.add_post("key_notice", "bo.phone", parents=start)
        self.assertEqual([own_notice.id in select_control_parents(replica, FEED, age) for age in (0, 1)], [False, True])

    def test_flood_does_not_exclude_revocations_of_others(self) -> None:
        builder = Builder({"bo": "reader", "chen": "writer", "dai": "writer"})
        start, allowance = builder.list_heads(FEED), INITIAL_NOTICE_ALLOWANCE
        flood = tuple(builder.add_post("key_notice", "bo.laptop", parents=start).id for _ in range(2 * allowance))
        removal = builder.add_post("revoke", OWNER_KEY, subjects=("dai",), parents=flood[:allowance])
        notice = builder.add_post("key_notice", "chen.phone", parents=flood[allowance:])
        self.assertEqual(select_control_parents(builder.replica, FEED, 0), (removal.id, notice.id))

    def test_backfill_finds_unreferenced_post(self) -> None:
        builder = Builder({"bo": "writer"})
        hidden = builder.add_post("content", "bo.phone", order=(0, 0))
        newest = builder.add_post("content", OWNER_KEY)
        device = evict_posts(builder.replica, FEED, newest.order, OWNER_KEY)
        self.assertNotIn(hidden.id, device.posts)
        self.assertEqual(reconcile_windows(FEED, (device, (0, 0)), (builder.replica, (0, 0)))[0], {hidden.id})

    def test_old_page_has_later_deletion(self) -> None:
        builder = Builder({"bo": "writer"})
        old, new = (builder.add_post("content", "bo.phone") for _ in range(2))
        deletion = builder.add_change("bo.phone", "delete", old)
        builder.add_change("bo.phone", "restore", old, target_order=new.order)
        full = builder.replica
        self.assertTrue(get_outcome(full.copy_subset(collect_bundle(full, [old])), old)["is_deleted"])
        self.assertNotIn(deletion, list_window(full, FEED, new.order))

    def test_eviction_keeps_view_and_own_posts(self) -> None:
        for seed in SEEDS:
            full = generate_history(seed).replica
            content = list_content(full, FEED)
            if content:
                start, own_key, unsaved = content[len(content) // 2].order, content[0].key, content[len(content) // 4]
                device = evict_posts(full, FEED, start, own_key, [unsaved.id])
                for post in (p for p in content if p.order >= start or p.key == own_key or p == unsaved):
                    self.assertEqual(get_view(device, post), get_view(full, post), (seed, post.id))

    def test_different_windows_exchange_their_difference(self) -> None:
        builder = Builder({"bo": "writer"})
        posts = [builder.add_post("content", "bo.phone") for _ in range(60)]
        edit = builder.add_change("bo.phone", "edit", posts[45])
        full = builder.replica

        def create_peer(start_index: int, missing: set[str]) -> tuple[Replica, tuple[int, int]]:
            replica = create_replica(post for post in full.posts.values() if post.id not in missing)
            return evict_posts(replica, FEED, posts[start_index].order, OWNER_KEY), posts[start_index].order

        self.assertEqual(reconcile_windows(FEED, create_peer(10, set()), create_peer(40, set())), (set(), 1))
        difference, digest_count = reconcile_windows(FEED, create_peer(10, {edit.id}), create_peer(40, {posts[55].id}))
        self.assertEqual(difference, {edit.id, posts[55].id})
        self.assertLessEqual(digest_count, 21)

    def test_follower_gets_old_backlog_as_unread(self) -> None:
        builder = Builder({"bo": "writer"})
        template = builder.add_post("content", "bo.phone")
        read = builder.add_post("content", OWNER_KEY, order=(0, template.order[1] + 10**9))
        relay, backlog = builder.replica, extend_chain(template, 40_000)
        checkpoint, marker = len(relay.posts), [read.id, template.id]
        for post in backlog:
            relay.add_post(post)
        self.assertLess(backlog[-1].order, read.order)
        self.assertEqual(len(list_arrivals(relay, FEED, checkpoint)), len(backlog))
        self.assertFalse(any(is_in_chains(relay, marker, post) for post in backlog))
        self.assertTrue(all(is_in_chains(relay, [backlog[-1].id], post) for post in backlog[::97]))
        self.assertLessEqual(
            max(len(find_chain_path(relay, backlog[-1].id, post)) for post in backlog[::97]), 16 * 17 // 2
        )


class EpochTest(TestCase):
    def test_partial_writer_never_encrypts_to_revoked_key(self) -> None:
        """Honest members remove members and keys. The writer holds its own evidence and that of two random members."""
        reuse_count = 0
        for seed in SEEDS:
            names = [f"member{index}" for index in range(8)]
            builder = Builder(dict.fromkeys(names, "writer"), seed)
            full, rng = builder.replica, builder.random
            recipients: dict[Post, set[str]] = {}
            revoked_keys: set[str] = set()
            for _ in range(12):
                name, draw = rng.choice(names), rng.random()
                if draw < 0.15:
                    builder.add_post("revoke", OWNER_KEY, subjects=(name,))
                    names.remove(name)
                    revoked_keys |= {f"{name}.phone", f"{name}.laptop"}
                elif draw < 0.4:
                    builder.add_post("revoke_key", f"{name}.phone", subjects=(f"{name}.laptop",))
                    builder.add_post(rng.choice(["key_link", "key_notice"]), f"{name}.phone")
                    revoked_keys.add(f"{name}.laptop")
                post = builder.add_post("merge", f"{rng.choice(names)}.phone")
                evidence = Evidence()
                for other in [post, *recipients]:
                    evidence.extend(
                        full.graph.find_evidence(other, rng.sample(builder.identities, 2 if other == post else 0))
                    )
                writer = full.copy_subset(evidence)
                epoch = next((epoch for epoch in recipients if is_epoch_usable(writer, epoch, post)), post)
                reuse_count += epoch != post
                keys = recipients.setdefault(epoch, list_recipient_keys(writer, post))
                self.assertFalse(keys & revoked_keys, seed)
                self.assertIn(OWNER_KEY, keys)
        self.assertGreater(reuse_count, len(SEEDS))

    def test_rotator_skips_member_without_evidence(self) -> None:
        builder = Builder({"bo": "writer"})
        revocation = builder.add_post("revoke_key", "bo.phone", False, subjects=("bo.laptop",))
        carrier = builder.add_post("key_link", OWNER_KEY, links=(revocation.id,))
        epoch = builder.add_post("merge", OWNER_KEY, parents=(carrier.id,))
        self.assertNotIn("bo.laptop", list_recipient_keys(builder.replica, epoch))


class ConversionTest(TestCase):
    def create_converted_feed(self) -> tuple[Builder, Post]:
        builder = Builder({"bo": "admin", "chen": "writer", "dai": "writer", "en": "writer"}, version=1)
        builder.add_post("revoke", OWNER_KEY, subjects=("dai", "en"))
        builder.add_post("grant", OWNER_KEY, subjects=("en",), level="reader")
        old = builder.add_post("content", "chen.phone")
        builder.version = 2
        roles = list_converted_roles(builder.replica, FEED)
        self.assertEqual(roles, {"bo": "admin", "chen": "writer", "en": "reader"})
        for member, role in roles.items():
            builder.add_post("grant", OWNER_KEY, subjects=(member,), level=role, references=(old.id,))
        return builder, old

    def test_conversion_keeps_posts_and_cuts_ancestry(self) -> None:
        builder, old = self.create_converted_feed()
        replica, new = builder.replica, builder.add_post("content", "chen.phone")
        late = builder.add_post("content", "chen.laptop", version=1)
        self.assertEqual(
            [post for post in list_in_display_order(replica, FEED) if post.kind == "content"], [old, late, new]
        )
        self.assertEqual(
            [
                other
                for other in collect_bundle(replica, [new]).skeletons
                if replica.posts[other].tangle == FEED and replica.posts[other].version == 1
            ],
            [FEED],
        )
        self.assertFalse(replica.is_valid(builder.add_post("content", "chen.phone", parents=(old.id,))))
        self.assertFalse(replica.is_valid(builder.add_post("content", "chen.phone", parents=(new.id,), version=1)))
        builder.add_change("chen.phone", "delete", old)
        self.assertTrue(get_outcome(replica, old)["is_deleted"])
        self.assertEqual(list_unmirrored_removals(replica, FEED, 1), [])

    def test_removal_is_mirrored_once_in_each_direction(self) -> None:
        for source, other in [(1, 2), (2, 1)]:
            builder, _ = self.create_converted_feed()
            replica, removal = (
                builder.replica,
                builder.add_post("revoke", "bo.phone", subjects=("chen",), version=source),
            )
            self.assertEqual(list_unmirrored_removals(replica, FEED, source), [(removal, "chen")])
            builder.add_post("revoke", OWNER_KEY, subjects=("chen",), version=other, references=(removal.id,))
            self.assertFalse(replica.is_valid(builder.add_post("content", "chen.phone", version=other)))
            for version in (source, other):
                builder.add_post("grant", OWNER_KEY, subjects=("chen",), level="writer", version=version)
                self.assertEqual([list_unmirrored_removals(replica, FEED, side) for side in (1, 2)], [[], []])

    def test_old_removal_does_not_override_new_change(self) -> None:
        builder, old = self.create_converted_feed()
        hiding = builder.add_change(OWNER_KEY, "hide", old, version=1, references=())
        builder.add_post("grant", OWNER_KEY, subjects=("dai",), level="admin")
        builder.add_change("dai.phone", "show", old, references=(hiding.id,))
        self.assertEqual(get_outcome(builder.replica, old)["visibility"], "show")

    def test_removed_admin_is_not_mirrored(self) -> None:
        builder, _ = self.create_converted_feed()
        builder.add_post("revoke", OWNER_KEY, subjects=("bo",))
        builder.add_post("revoke", "bo.phone", subjects=("chen",), version=1)
        self.assertEqual(list_unmirrored_removals(builder.replica, FEED, 1), [])
