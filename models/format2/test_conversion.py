"""Conversion of a feed of format 1, and the removals that follow it in either tangle."""

import itertools
from unittest import TestCase

from citation import View
from conversion import (
    create_copy_seen_list,
    find_conversion,
    list_converted_roles,
    list_converted_seniors,
    list_mirror_posts,
    list_pending_removals,
    may_follow_feed,
)
from histories import FEED, OWNER_KEY, Builder
from posts import Post

SUCCESSOR = "successor"


def get_views(builder: Builder) -> tuple[View, View]:
    return View(builder.replica, FEED, builder.replica.valid_ids), View(
        builder.replica, SUCCESSOR, builder.replica.valid_ids
    )


def convert_feed(builder: Builder, key: str, old: View, root_id: str = SUCCESSOR) -> Post:
    base = builder.add_post("merge", key, old)
    builder.add_post("feed_root", key, old, id=root_id, version=2, predecessor=FEED, base=base.id)
    for member, role in list_converted_roles(old).items():
        new = View(builder.replica, root_id, builder.replica.valid_ids)
        builder.add_grant(key, member, str(role), new, seniors=list_converted_seniors(old, member))
    return builder.add_post("merge", key, old, successor=root_id)


def create_converted_feed() -> tuple[Builder, View, View]:
    builder = Builder({"bo": "admin", "chen": "writer", "dai": "writer"}, version=1)
    builder.add_removal(OWNER_KEY, "dai")
    builder.add_grant(OWNER_KEY, "dai", "reader")
    builder.add_post("add_key", "chen.phone", subjects=("chen.app",), level="app", scope=(FEED,))
    convert_feed(builder, OWNER_KEY, builder.get_view())
    return builder, *get_views(builder)


def create_feed_with_appointee() -> tuple[Builder, View, View]:
    builder = Builder({"bo": "admin", "chen": "writer"}, version=1)
    builder.add_grant("bo.phone", "chen", "admin")
    convert_feed(builder, OWNER_KEY, builder.get_view())
    return builder, *get_views(builder)


def create_feed_with_lapsed_accomplice() -> tuple[Builder, View, View]:
    """A stolen key grants eve. The owner converts with that grant, and without the notice that cancels it."""
    builder = Builder({"bo": "admin", "eve": "reader"}, version=1)
    offline = set(builder.replica.valid_ids)
    builder.add_grant("bo.laptop", "eve", "writer")
    convert_feed(builder, OWNER_KEY, builder.get_view())
    revocation = builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
    builder.add_post("key_notice", "bo.phone", builder.get_view(offline | {revocation.id}))
    old, new = get_views(builder)
    builder.add_post("key_notice", "bo.phone", new)
    return builder, old, new


def freeze_view(view: View) -> View:
    return View(view.replica, view.feed, frozenset(view.held))


def synchronize_roles(builder: Builder, key: str, old: View, new: View) -> None:
    for removal, subject in list_pending_removals(old, new):
        seen = create_copy_seen_list(old, new, removal, subject)._asdict()
        builder.add_removal(key, subject, new, operation=removal.id, level=removal.level, **seen)
    for kind, subject, level in list_mirror_posts(old, new):
        builder.add_post(kind, key, old, subjects=(subject,), level=level, is_mirror=True)


class ConversionTest(TestCase):
    def test_conversion_keeps_roles_and_cuts_ancestry(self) -> None:
        builder, old, new = create_converted_feed()
        self.assertEqual(list_converted_roles(new), {"bo": "admin", "chen": "writer", "dai": "reader"})
        post, late = builder.add_post("content", "chen.app", new), builder.add_post("content", "chen.phone", old)
        self.assertTrue(builder.replica.is_valid(post) and builder.replica.is_valid(late))
        self.assertTrue(builder.replica.is_valid(builder.add_dense_post("control_merge", "chen.app", new)))
        self.assertNotIn(FEED, builder.authority.get_past(post))
        self.assertEqual((list_pending_removals(old, new), list_mirror_posts(old, new)), ([], []))

    def test_only_live_owner_key_converts_feed(self) -> None:
        builder = Builder({"bo": "admin"}, version=1)
        old, offline = builder.get_view(), builder.create_snapshot()
        convert_feed(builder, "bo.phone", old, "root of bo")
        builder.recover_identity("owner")
        builder.add_post("merge", "owner.new")
        self.assertTrue(builder.replica.is_valid(convert_feed(builder, OWNER_KEY, offline, "stolen root")))
        self.assertIsNone(find_conversion(old))
        builder.add_post("key_notice", "owner.new")
        self.assertIsNone(find_conversion(old))
        self.assertEqual(convert_feed(builder, "owner.new", old), find_conversion(old))
        self.assertFalse(
            builder.replica.is_valid(builder.add_grant(OWNER_KEY, "bo", "admin", get_views(builder)[1], links=()))
        )

    def test_new_owner_key_renews_conversion_and_loses_no_removal(self) -> None:
        builder, old, new = create_converted_feed()
        removal = builder.add_removal("bo.phone", "chen", old)
        builder.recover_identity("owner")
        self.assertIsNone(find_conversion(old))
        self.assertEqual(builder.add_post("merge", "owner.new", old, successor=SUCCESSOR), find_conversion(old))
        self.assertEqual(list_pending_removals(old, new), [(removal, "chen")])

    def test_racing_copies_remove_member_and_spare_later_grant(self) -> None:
        for first_key, second_key in itertools.permutations([OWNER_KEY, "bo.phone"]):
            builder, old, new = create_converted_feed()
            builder.add_removal("bo.phone", "chen", old)
            offline = freeze_view(old), freeze_view(new)
            synchronize_roles(builder, first_key, old, new)
            self.assertFalse(builder.replica.is_valid(builder.add_post("content", "chen.phone", new)))
            builder.add_grant(OWNER_KEY, "chen", "writer", new)
            synchronize_roles(builder, second_key, *offline)
            synchronize_roles(builder, first_key, old, new)
            for view in (old, new):
                self.assertTrue(builder.replica.is_valid(builder.add_post("content", "chen.phone", view)))

    def test_racing_mirrors_converge_on_role_in_successor(self) -> None:
        builder, old, new = create_converted_feed()
        builder.add_removal(OWNER_KEY, "chen", new)
        offline = freeze_view(old), freeze_view(new)
        synchronize_roles(builder, OWNER_KEY, old, new)
        self.assertFalse(builder.replica.is_valid(builder.add_post("content", "chen.phone", old)))
        builder.add_grant(OWNER_KEY, "chen", "writer", new)
        for views in ((old, new), offline, (old, new)):
            synchronize_roles(builder, OWNER_KEY if views[0] is old else "bo.phone", *views)
        for view in (old, new):
            self.assertTrue(builder.replica.is_valid(builder.add_post("content", "chen.phone", view)))
        self.assertEqual((list_pending_removals(old, new), list_mirror_posts(old, new)), ([], []))

    def test_pending_removal_is_not_undone_by_mirror(self) -> None:
        builder, old, new = create_converted_feed()
        removal = builder.add_removal("bo.phone", "chen", old)
        self.assertEqual((list_pending_removals(old, new), list_mirror_posts(old, new)), ([(removal, "chen")], []))

    def test_removal_without_authority_in_successor_is_not_copied(self) -> None:
        for kind, subject, level in [("revoke", "bo", None), ("grant", "chen", "admin")]:
            builder, old, new = create_converted_feed()
            builder.add_post(kind, OWNER_KEY, new, subjects=(subject,), level=level)
            builder.add_removal("bo.phone", "chen", old)
            self.assertEqual(list_pending_removals(old, new), [])

    def test_removal_by_original_appointer_is_copied(self) -> None:
        builder, old, new = create_feed_with_appointee()
        removal = builder.add_removal("bo.phone", "chen", old)
        self.assertEqual(list_pending_removals(old, new), [(removal, "chen")])

    def test_removal_by_replaced_key_is_copied(self) -> None:
        """Until the notice, the removal may be a thief's: it is not copied, and no mirror undoes it."""
        builder, old, new = create_converted_feed()
        removal = builder.add_removal("bo.laptop", "chen", old)
        builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
        self.assertEqual((list_pending_removals(old, new), list_mirror_posts(old, new)), ([], []))
        builder.add_post("key_notice", "bo.phone", old)
        self.assertEqual(list_pending_removals(old, new), [(removal, "chen")])

    def test_mirror_does_not_cancel_unconfirmed_promotion(self) -> None:
        builder, old, new = create_converted_feed()
        builder.add_grant("bo.phone", "dai", "writer", old)
        self.assertEqual(list_mirror_posts(old, new), [])
        builder.add_removal(OWNER_KEY, "dai", new)
        self.assertEqual(list_mirror_posts(old, new), [("revoke", "dai", None)])

    def test_mirror_does_not_restore_lapsed_grant(self) -> None:
        _, old, new = create_feed_with_lapsed_accomplice()
        self.assertEqual(list_mirror_posts(old, new), [])

    def test_notice_concurrent_with_conversion_cancels_grant_in_successor(self) -> None:
        builder, old, new = create_feed_with_lapsed_accomplice()
        synchronize_roles(builder, OWNER_KEY, old, new)
        self.assertFalse(builder.replica.is_valid(builder.add_post("content", "eve.phone", new)))

    def test_admin_removed_in_old_feed_cannot_appoint_accomplice_in_successor(self) -> None:
        builder, old, new = create_converted_feed()
        builder.add_removal(OWNER_KEY, "bo", old)
        builder.add_grant("bo.phone", "dai", "writer", new)
        synchronize_roles(builder, OWNER_KEY, old, new)
        self.assertFalse(builder.replica.is_valid(builder.add_post("content", "dai.phone", new)))

    def test_false_copy_does_not_suppress_copy_of_admin_removal(self) -> None:
        """bo appoints dai, and resigns with that grant kept. dai then signs a copy, without seniority over bo."""
        builder, old, new = create_converted_feed()
        removal = builder.add_removal(OWNER_KEY, "bo", old)
        builder.add_grant("bo.phone", "dai", "admin", new)
        builder.add_removal("bo.phone", "bo", new)
        self.assertTrue(builder.replica.is_valid(builder.add_removal("dai.phone", "bo", new, operation=removal.id)))
        synchronize_roles(builder, OWNER_KEY, old, new)
        self.assertFalse(builder.replica.is_valid(builder.add_post("content", "dai.phone", new)))
        self.assertEqual(list_pending_removals(old, new), [])

    def test_late_copy_does_not_suppress_copy_of_removal(self) -> None:
        """The removed admin bo backdates a copy, and an admin who lacks the source restores chen."""
        builder, old, new = create_converted_feed()
        offline, removal = freeze_view(new), builder.add_removal(OWNER_KEY, "chen", old)
        builder.add_removal(OWNER_KEY, "bo", new)
        builder.add_removal("bo.phone", "chen", offline, operation=removal.id)
        builder.add_dense_post("grant", OWNER_KEY, new, subjects=("chen",), level="writer")
        synchronize_roles(builder, OWNER_KEY, old, new)
        self.assertFalse(builder.replica.is_valid(builder.add_post("content", "chen.phone", new)))

    def test_copy_by_replaced_key_is_not_repeated(self) -> None:
        builder, old, new = create_converted_feed()
        builder.add_removal(OWNER_KEY, "chen", old)
        synchronize_roles(builder, "bo.laptop", old, new)
        builder.add_post("revoke_key", "bo.phone", subjects=("bo.laptop",))
        builder.add_post("key_notice", "bo.phone", new)
        builder.add_grant(OWNER_KEY, "chen", "writer", new)
        self.assertEqual(list_pending_removals(old, new), [])

    def test_app_key_cannot_extend_its_scope_by_false_successor(self) -> None:
        """The post is valid, since no verdict can read the root of the predecessor. No device follows its feed."""
        builder, old, _ = create_converted_feed()
        root = builder.add_post("feed_root", "dai.phone", id="false", version=2, predecessor=FEED)
        view = View(builder.replica, root.id, builder.replica.valid_ids)
        builder.add_grant("dai.phone", "chen", "writer", view)
        self.assertTrue(builder.replica.is_valid(builder.add_post("content", "chen.app", view)))
        roots = (root, builder.replica.posts[SUCCESSOR])
        self.assertEqual([may_follow_feed(post, builder.replica.posts[old.feed]) for post in roots], [False, True])

    def test_conversion_keeps_seniority(self) -> None:
        builder, _, new = create_feed_with_appointee()
        self.assertTrue(builder.replica.is_valid(builder.add_removal("bo.phone", "chen", new)))

    def test_conversion_adds_no_seniority(self) -> None:
        builder, _, new = create_feed_with_appointee()
        self.assertFalse(builder.replica.is_valid(builder.add_removal("chen.phone", "bo", new)))
        self.assertFalse(builder.replica.is_valid(builder.add_grant("bo.phone", "chen", "admin", new, seniors=("bo",))))
