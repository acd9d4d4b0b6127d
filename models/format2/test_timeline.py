"""Order, labels, read markers, windows and epochs."""

import random
from dataclasses import replace
from unittest import TestCase

from citation import View
from epochs import is_epoch_usable, list_recipient_keys, may_seal_to_members
from histories import FEED, OWNER_KEY, Builder, generate_history
from posts import Post
from replica import Replica
from spans import extend_runs, find_chain_path, is_in_spans
from test_verdicts import SEEDS
from timeline import (
    ERA_SIZE,
    MAX_LEAD_MS,
    MAX_ORDER,
    compute_horizon,
    compute_next_order,
    get_outcome,
    is_labelled,
    list_content,
)
from windows import collect_bundle, evict_posts, list_arrivals, list_page, reconcile_windows


def get_state(replica: Replica, post: Post) -> tuple[bool, bool, dict[str, object]]:
    return replica.is_valid(post), is_labelled(replica, post), get_outcome(replica, post)


class OrderTest(TestCase):
    def test_honest_post_sorts_after_all_seen_posts_up_to_horizon(self) -> None:
        rng, now_ms = random.Random(0), 10**12
        for clock_ms in (0, now_ms, 2 * now_ms, MAX_ORDER):
            orders = [now_ms + rng.randrange(-MAX_LEAD_MS, MAX_LEAD_MS) for _ in range(50)]
            order = compute_next_order([*orders, MAX_ORDER], clock_ms, now_ms)
            self.assertTrue(max(orders) < order <= MAX_ORDER, clock_ms)

    def test_future_post_neither_pins_page_nor_moves_later_posts(self) -> None:
        builder = Builder({"bo": "writer"})
        future = [builder.add_post("content", "bo.phone", order=MAX_ORDER - offset) for offset in (9, 0)]
        post = builder.add_post("content", OWNER_KEY)
        self.assertEqual(post.order, post.timestamp)
        self.assertEqual(list_page(builder.replica, FEED, compute_horizon(post.timestamp, 0), 1), [post])
        self.assertEqual(list_content(builder.replica, FEED), [post, *future])

    def test_honest_post_sorts_after_seen_post_with_wrong_clock(self) -> None:
        """The clock of the first author is two days ahead, or that of the second is reset after three weeks offline."""
        now_ms = 10**12
        cases = [(now_ms + 2 * MAX_LEAD_MS, now_ms, now_ms), (now_ms, 0, now_ms - 21 * MAX_LEAD_MS)]
        self.assertTrue(all(compute_next_order([seen], clock, relay) > seen for seen, clock, relay in cases))

    def test_removed_member_cannot_schedule_newest_page(self) -> None:
        """The posts of bo have no label, and enter the newest page a day after its removal."""
        builder = Builder({"bo": "writer"})
        now_ms = builder.add_post("content", OWNER_KEY).timestamp
        for _ in range(20):
            builder.add_post("content", "bo.phone", order=now_ms + 2 * MAX_LEAD_MS)
        builder.add_removal(OWNER_KEY, "bo")
        post = builder.add_post("content", OWNER_KEY)
        self.assertIn(post, list_page(builder.replica, FEED, compute_horizon(now_ms + MAX_LEAD_MS, 0), 20))

    def test_honest_orders_increase_with_arbitrary_clocks(self) -> None:
        rng, orders = random.Random(0), [0]
        for _ in range(500):
            clock_ms, relay_time_ms = (rng.choice([0, 10**12, rng.randrange(ERA_SIZE), ERA_SIZE - 1]) for _ in range(2))
            orders.append(compute_next_order(orders, clock_ms, relay_time_ms))
        self.assertEqual(orders, sorted(set(orders)))

    def test_concurrent_posts_sort_by_time_after_wrong_clock(self) -> None:
        orders = [compute_next_order([10**15], 10**12 + offset, 0) for offset in range(3)]
        self.assertEqual([divmod(order, ERA_SIZE) for order in orders], [(1, 10**12 + offset) for offset in range(3)])

    def test_device_with_reset_clock_follows_post_at_horizon_of_relays(self) -> None:
        horizon = compute_horizon(10**12, 0)
        order = compute_next_order([horizon], 0, 10**12)
        self.assertTrue(horizon < order <= compute_horizon(10**12 + 1, 0))

    def test_posts_scheduled_beyond_horizon_fill_at_most_half_of_page(self) -> None:
        builder = Builder({"bo": "writer"})
        posts = [builder.add_post("content", OWNER_KEY) for _ in range(10)]
        horizon = compute_horizon(posts[0].timestamp + MAX_LEAD_MS, 0)
        for _ in range(20):
            builder.add_post("content", "bo.phone", order=horizon)
        self.assertLessEqual(set(posts), set(list_page(builder.replica, FEED, horizon, 20)))

    def test_reset_clock_starts_no_era_while_online(self) -> None:
        self.assertEqual(compute_next_order([10**12], 0, 10**12 + 5), 10**12 + 5)

    def test_scheduled_posts_of_several_removed_members_fill_at_most_half_of_page(self) -> None:
        builder = Builder({"bo": "writer", "chen": "writer"})
        horizon = compute_horizon(builder.add_post("content", OWNER_KEY).timestamp + MAX_LEAD_MS, 0)
        for name in ("bo", "chen"):
            for _ in range(10):
                builder.add_post("content", f"{name}.phone", order=horizon)
            builder.add_removal(OWNER_KEY, name)
        posts = [builder.add_post("content", OWNER_KEY) for _ in range(10)]
        self.assertLessEqual(set(posts), set(list_page(builder.replica, FEED, horizon, 20)))


class LabelTest(TestCase):
    def test_backdated_fork_is_labelled(self) -> None:
        builder = Builder({"bo": "writer"})
        seen = [builder.add_post("content", "bo.phone") for _ in range(11)]
        offline = builder.create_snapshot()
        self.assertEqual(len(builder.add_removal(OWNER_KEY, "bo").spans), 1)
        late = builder.add_post("content", "bo.phone", offline)
        builder.chains.clear()
        fork = builder.add_post("content", "bo.phone", offline, order=0)
        self.assertEqual([post for post in (*seen, late, fork) if is_labelled(builder.replica, post)], [late, fork])

    def test_post_withheld_until_after_removal_is_labelled(self) -> None:
        builder = Builder({"bo": "writer"})
        posts = [builder.add_post("content", "bo.phone") for _ in range(5)]
        builder.add_removal(OWNER_KEY, "bo", builder.get_view(builder.replica.valid_ids - {posts[2].id}))
        self.assertEqual([post for post in posts if is_labelled(builder.replica, post)], [posts[2]])

    def test_post_behind_false_skip_is_labelled(self) -> None:
        builder = Builder({"bo": "writer"})
        for _ in range(5):
            builder.add_post("content", "bo.phone")
        withheld = builder.add_post("content", "bo.phone", sequence=4)
        builder.chains[FEED, "bo.phone"].pop()
        builder.add_post("content", "bo.phone", skip=withheld.id)
        builder.add_removal(OWNER_KEY, "bo", builder.get_view(builder.replica.valid_ids - {withheld.id}))
        self.assertTrue(is_labelled(builder.replica, withheld))

    def test_removal_by_device_with_window_does_not_label_old_posts(self) -> None:
        builder = Builder({"bo": "writer"})
        posts = [builder.add_post("content", "bo.phone") for _ in range(14)]
        eviction = evict_posts(builder.replica, FEED, posts[11].order, OWNER_KEY)
        self.assertNotIn(posts[10].id, eviction.replica.posts)
        removal = builder.add_removal(
            OWNER_KEY, "bo", View(eviction.replica, FEED, eviction.replica.valid_ids, eviction.runs)
        )
        self.assertEqual((len(removal.spans), [post for post in posts if is_labelled(builder.replica, post)]), (1, []))


class WindowTest(TestCase):
    def test_bundle_gives_full_state(self) -> None:
        for seed in SEEDS:
            full = generate_history(seed).replica
            for post in list_content(full, FEED):
                partial = collect_bundle(full, [post]).create_replica(full)
                self.assertEqual(get_state(partial, post), get_state(full, post), (seed, post.id))

    def test_eviction_keeps_state_and_pinned_posts(self) -> None:
        for seed in SEEDS:
            full = generate_history(seed).replica
            content = list_content(full, FEED)
            for start in (post.order for post in (*content[-3:-2], content[len(content) // 2])):
                own_key, unsaved = content[0].key, content[len(content) // 4]
                device = evict_posts(full, FEED, start, own_key, [unsaved.id]).replica
                for post in (p for p in content if p.order >= start or p.key == own_key or p == unsaved):
                    self.assertEqual(get_state(device, post), get_state(full, post), (seed, post.id))

    def test_eviction_keeps_held_post(self) -> None:
        builder = Builder({"bo": "writer"})
        held = builder.add_post("content", "bo.phone", parents=("missing",))
        self.assertIn(held.id, evict_posts(builder.replica, FEED, MAX_ORDER, OWNER_KEY).replica.posts)

    def test_lagging_relay_does_not_revive_deleted_text(self) -> None:
        builder = Builder({"bo": "writer"})
        full, old = builder.replica, builder.add_post("content", "bo.phone")
        stale = collect_bundle(full, [old]).create_replica(full)
        builder.add_change("bo.phone", "delete", old)
        eviction = evict_posts(full, FEED, builder.add_post("content", OWNER_KEY).order, OWNER_KEY)
        current = collect_bundle(full, [old]).create_replica(full)
        self.assertEqual([eviction.may_show_post(received, old) for received in (stale, current)], [False, True])

    def test_different_windows_exchange_their_difference(self) -> None:
        builder = Builder({"bo": "writer"})
        posts = [builder.add_post("content", "bo.phone") for _ in range(60)]
        edit = builder.add_change("bo.phone", "edit", posts[45])
        old_edit = builder.add_change("bo.phone", "edit", posts[20])

        def create_peer(start_index: int, missing: set[str]) -> tuple[Replica, int]:
            replica, start = builder.replica.copy_subset(builder.replica.valid_ids - missing), posts[start_index].order
            return evict_posts(replica, FEED, start, OWNER_KEY).replica, start

        self.assertEqual(reconcile_windows(FEED, create_peer(10, set()), create_peer(40, {old_edit.id})), (set(), 1))
        difference, digest_count = reconcile_windows(FEED, create_peer(10, {edit.id}), create_peer(40, {posts[55].id}))
        self.assertEqual(difference, {edit.id, posts[55].id})
        self.assertLessEqual(digest_count, 21)

    def test_posts_beyond_horizon_are_outside_window(self) -> None:
        builder = Builder({"bo": "writer"})
        future_ids = {builder.add_post("content", "bo.phone", order=MAX_ORDER).id for _ in range(30)}
        post = builder.add_post("content", OWNER_KEY)
        end = compute_horizon(post.timestamp, 0)
        device = evict_posts(builder.replica, FEED, post.order, "bo.laptop", end=end).replica
        self.assertEqual(list_content(device, FEED), [post])
        self.assertEqual(reconcile_windows(FEED, (device, post.order), (builder.replica, 0), end=end), (set(), 1))
        self.assertEqual(reconcile_windows(FEED, (device, post.order), (builder.replica, 0))[0], future_ids)

    def test_backfill_finds_unreferenced_post(self) -> None:
        builder = Builder({"bo": "writer"})
        hidden = builder.add_post("content", "bo.phone", order=0)
        device = evict_posts(builder.replica, FEED, builder.add_post("content", OWNER_KEY).order, OWNER_KEY).replica
        self.assertEqual(reconcile_windows(FEED, (device, 0), (builder.replica, 0))[0], {hidden.id})

    def test_backlog_arrives_and_stays_unread(self) -> None:
        builder = Builder({"bo": "writer"})
        relay, template = builder.replica, builder.add_post("content", "bo.phone", order=0)
        read, checkpoint = builder.add_post("content", OWNER_KEY), len(relay.list_valid_posts(FEED))
        backlog = [
            replace(template, id=f"b{n}", sequence=n, previous=f"b{n - 1}", skip=f"b{n & (n - 1)}")
            for n in range(1, 40_001)
        ]
        for post in backlog:
            relay.add_post(post)
        self.assertEqual(list_arrivals(relay, FEED, checkpoint), backlog)
        marker = [run.to_span() for run in extend_runs((), [read, backlog[-1]])]
        self.assertEqual([post for post in backlog if is_in_spans(relay, marker, post)], [backlog[-1]])
        (run,) = extend_runs((), backlog)
        paths = [find_chain_path(relay, run.to_span(), post) for post in backlog[::97]]
        self.assertEqual([path[-1] for path in paths], [post.id for post in backlog[::97]])
        self.assertLessEqual(max(len(path) for path in paths), 16 * 17 // 2)
        self.assertLessEqual(len(run.skip_path), 16)


class EpochTest(TestCase):
    def test_writer_never_encrypts_to_key_that_it_knows_is_revoked(self) -> None:
        reuse_count = 0
        for seed in SEEDS:
            names = [f"member{index}" for index in range(8)]
            builder = Builder(dict.fromkeys(names, "writer"), seed)
            rng, epochs, revocations = builder.random, list[Post](), dict[str, set[str]]()
            for _ in range(16):
                name, draw = rng.choice(names), rng.random()
                if draw < 0.15 and len(names) > 1:
                    revocations[builder.add_removal(OWNER_KEY, name).id] = {f"{name}.phone", f"{name}.laptop"}
                    names.remove(name)
                elif draw < 0.35:  # Without a notice.
                    keys = (f"{name}.laptop",)
                    revocations[builder.add_post("revoke_key", f"{name}.phone", subjects=keys).id] = set(keys)
                key = f"{rng.choice(names)}.phone"
                view = builder.sample_view(key)
                epoch = next((epoch for epoch in epochs if is_epoch_usable(view, epoch)), None)
                reuse_count += epoch is not None
                if epoch is None:
                    epochs.append(epoch := builder.add_dense_post("control_merge", key, view))
                recipients = list_recipient_keys(builder.replica, epoch)
                self.assertIn(OWNER_KEY, recipients)
                for post_id in revocations.keys() & view.held:
                    self.assertFalse(recipients & revocations[post_id], seed)
        self.assertGreater(reuse_count, len(SEEDS))

    def test_notice_flood_does_not_keep_stolen_key_in_epochs(self) -> None:
        builder = Builder({"bo": "writer", "chen": "writer"})
        for _ in range(40):
            builder.add_post("key_notice", "bo.laptop")
        old = builder.add_dense_post("control_merge", "chen.phone")
        builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
        self.assertFalse(is_epoch_usable(builder.get_view(), old))
        keys = list_recipient_keys(builder.replica, builder.add_dense_post("control_merge", "chen.phone"))
        self.assertEqual(keys & {"bo.phone", "bo.laptop"}, {"bo.phone"})

    def test_reply_excludes_every_key_that_shown_post_excludes(self) -> None:
        """The device lacks a random revocation, and every post that has it as an ancestor."""
        for seed in SEEDS:
            names = [f"member{index}" for index in range(4)]
            builder = Builder(dict.fromkeys([*names, "chen"], "writer"), seed)
            epochs, revocations = [builder.add_dense_post("control_merge", OWNER_KEY)], []
            for name in names:
                if builder.random.random() < 0.5:
                    revocations.append(builder.add_removal(OWNER_KEY, name))
                else:
                    revocations.append(builder.add_post("revoke_key", f"{name}.phone", subjects=(f"{name}.laptop",)))
                epochs.append(builder.add_dense_post("control_merge", OWNER_KEY))
            post = builder.add_post("content", OWNER_KEY, epoch=epochs[-1].id)
            device = builder.replica.copy_subset(builder.replica.valid_ids - {builder.random.choice(revocations).id})
            view = builder.get_view(device.valid_ids)
            self.assertTrue(device.is_valid(post))
            self.assertFalse(may_seal_to_members(view) or any(is_epoch_usable(view, epoch) for epoch in epochs), seed)
            self.assertEqual([epoch for epoch in epochs if is_epoch_usable(builder.get_view(), epoch)], epochs[-1:])

    def test_new_device_writes_with_its_bundle_and_shares_later(self) -> None:
        builder = Builder({"bo": "writer", "chen": "writer", "dai": "writer"})
        old_epoch, proof = builder.add_dense_post("control_merge", OWNER_KEY), builder.authority.grants[FEED, "chen"][0]
        removal = builder.add_removal(OWNER_KEY, "bo")
        view = View(builder.replica, FEED, builder.authority.get_history([proof.post.id]), has_control_posts=False)
        self.assertFalse(may_seal_to_members(view))
        epoch = builder.add_post("control_merge", "chen.phone", view, is_private=True)
        self.assertTrue(builder.replica.is_valid(builder.add_post("content", "chen.phone", view, epoch=epoch.id)))
        self.assertEqual(list_recipient_keys(builder.replica, epoch), {"chen.phone", "chen.recovery"})
        self.assertTrue(may_seal_to_members(replace(builder.get_view(), unopened_epoch_ids={epoch.id})))
        share = builder.add_dense_post("control_merge", "chen.phone", epoch=epoch.id)
        self.assertEqual(list_recipient_keys(builder.replica, share) & {"bo.phone", "dai.phone"}, {"dai.phone"})
        reader = builder.replica.copy_subset(builder.replica.valid_ids - {removal.id})
        self.assertFalse(is_epoch_usable(builder.get_view(reader.valid_ids), old_epoch))
        self.assertTrue(may_seal_to_members(builder.get_view()))

    def test_removed_member_cannot_force_rotations(self) -> None:
        builder = Builder({"bo": "writer"})
        builder.add_removal(OWNER_KEY, "bo")
        epoch = builder.add_dense_post("control_merge", OWNER_KEY)
        builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
        self.assertTrue(is_epoch_usable(builder.get_view(), epoch))

    def test_page_has_no_envelope_of_held_announcement(self) -> None:
        """Otherwise bo makes every device that loads the page write under a private epoch, until its user acts."""
        builder = Builder({"bo": "writer"})
        epochs = [builder.add_dense_post("control_merge", "bo.phone")]
        epochs.append(builder.add_post("control_merge", "bo.phone", parents=("missing",)))
        posts = [builder.add_post("content", "bo.phone", epoch=epoch.id) for epoch in epochs]
        self.assertEqual(collect_bundle(builder.replica, posts).epoch_ids, {epochs[0].id})

    def test_unopened_false_epoch_does_not_block_writer(self) -> None:
        builder = Builder({"bo": "writer"})
        epoch = builder.add_dense_post("control_merge", OWNER_KEY)
        builder.add_post("content", "bo.phone", epoch="missing")
        self.assertTrue(is_epoch_usable(replace(builder.get_view(), unopened_epoch_ids={"missing"}), epoch))
