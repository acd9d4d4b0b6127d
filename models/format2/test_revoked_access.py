"""Histories in which format 2 gave a removed member or a stolen key more than format 1 does.

Each scenario returns whether the honest outcome holds.
"""

from collections.abc import Callable
from unittest import TestCase

from epochs import is_epoch_usable, list_recipient_keys
from histories import FEED, OWNER_KEY, Builder
from posts import READER, Post
from timeline import MAX_ORDER


def has_role(builder: Builder, name: str) -> bool:
    return builder.authority.get_rank(FEED, name, builder.replica.valid_ids) > 0


def run_backdated_role_proof(version: int) -> bool:
    """bo gives the admin chen a second grant with a smaller past, and revokes it after its own removal."""
    builder = Builder({"bo": "admin", "chen": "reader", "dai": "reader"}, version=version)
    builder.add_removal(OWNER_KEY, "dai")
    builder.add_post("revoke_key", OWNER_KEY, subjects=("owner.laptop",))
    builder.add_post("key_notice", OWNER_KEY)
    builder.add_grant(OWNER_KEY, "chen", "admin")
    bo_grant = builder.authority.grants[FEED, "bo"][0].post
    second = builder.add_grant("bo.phone", "chen", "admin", parents=(bo_grant.id,), links=bo_grant.links)
    builder.add_removal(OWNER_KEY, "bo")
    builder.add_grant("chen.phone", "dai", "writer")
    offline = builder.get_view(builder.authority.get_history([second.id]))
    assert builder.replica.is_valid(builder.add_removal("bo.phone", "chen", offline))
    return has_role(builder, "dai")


def run_role_proof_after_recovery(version: int) -> bool:
    """The owner's stolen key revokes the old grant of chen, whom the owner has granted again."""
    builder = Builder({"chen": "admin"}, version=version)
    offline = builder.create_snapshot()
    builder.add_grant(OWNER_KEY, "chen", "admin", order=MAX_ORDER)
    builder.recover_identity("owner")
    builder.add_post("key_notice", "owner.new")
    builder.grant_member("owner.new", "chen", "admin")
    builder.add_identity("dai")
    builder.add_grant("chen.phone", "dai", "writer")
    assert builder.replica.is_valid(builder.add_removal(OWNER_KEY, "chen", offline))
    return has_role(builder, "dai")


def resists_withheld_admin(builder: Builder, key: str, revoke_access: Callable[[], object]) -> bool:
    """key withholds a promotion of eve, and keeps it in a resignation that is backdated before revoke_access."""
    offline = set(builder.replica.valid_ids)
    revoke_access()
    promotion = builder.add_grant(key, "eve", "admin", builder.get_view(offline))
    attacker = builder.get_view(offline | {promotion.id})
    if builder.replica.posts[FEED].version == 2:  # In format 1, the resignation is held until promotion arrives.
        builder.hidden_ids = {promotion.id}
    builder.add_removal(key, "bo", attacker)
    builder.add_grant(OWNER_KEY, "dai", "writer")
    target = builder.add_post("content", OWNER_KEY)
    builder.hidden_ids = set()
    hiding = builder.add_change("eve.phone", "hide", target, attacker, parents=(target.id, promotion.id))
    assert builder.replica.is_valid(builder.add_removal("eve.phone", "dai", attacker))
    return has_role(builder, "dai") and not builder.replica.is_valid(hiding)


def run_resignation_by_stolen_key(version: int) -> bool:
    builder = Builder({"bo": "admin", "dai": "reader", "eve": "reader"}, version=version)

    def revoke_stolen_key() -> Post:
        builder.recover_identity("bo")
        return builder.add_post("key_notice", "bo.new")

    return resists_withheld_admin(builder, "bo.phone", revoke_stolen_key)


def run_second_resignation(version: int) -> bool:
    builder = Builder({"bo": "admin", "dai": "reader", "eve": "reader"}, version=version)

    def resign_with_larger_past() -> Post:
        for _ in range(20):
            builder.add_post("identity_merge", "bo.phone")
        return builder.add_removal("bo.phone", "bo", links=builder.get_view().list_tangle_heads("bo"))

    return resists_withheld_admin(builder, "bo.phone", resign_with_larger_past)


def run_copy_by_subject(version: int) -> bool:
    """bo copies its removal as a resignation, and asks an admin who lacks the removal for a new grant."""
    builder = Builder({"bo": "writer", "chen": "admin"}, version=version)
    offline, operation = set(builder.replica.valid_ids), "removal" if version == 2 else None
    builder.add_removal(OWNER_KEY, "bo", operation=operation)
    resignation = builder.add_removal("bo.phone", "bo", builder.get_view(offline), operation=operation)
    builder.add_grant("chen.phone", "bo", "writer", builder.get_view(offline | {resignation.id}))
    return not has_role(builder, "bo")


def run_copy_of_demotion_by_subject(version: int) -> bool:
    """As run_copy_by_subject, but the copy is signed under the reader grant, which it does not cancel."""
    builder = Builder({"bo": "writer", "chen": "admin"}, version=version)
    proof = builder.add_grant(OWNER_KEY, "bo", "reader").id
    offline, operation = set(builder.replica.valid_ids), "demotion" if version == 2 else None
    builder.add_removal(OWNER_KEY, "bo", operation=operation, level="reader")
    view = builder.get_view(offline)
    copy = builder.add_removal("bo.phone", "bo", view, operation=operation, level="reader", role_proof=proof)
    builder.add_grant("chen.phone", "bo", "writer", builder.get_view(offline | {copy.id}))
    return builder.authority.get_rank(FEED, "bo", builder.replica.valid_ids) == READER


def run_copy_by_removed_admin(version: int) -> bool:
    """The removed admin eve backdates a copy of the removal of bo. chen lacks the original, and restores bo."""
    builder = Builder({"bo": "writer", "chen": "admin", "eve": "admin"}, version=version)
    offline, operation = builder.create_snapshot(), "removal" if version == 2 else None
    builder.add_removal(OWNER_KEY, "eve")
    held = set(builder.replica.valid_ids)
    builder.add_removal(OWNER_KEY, "bo", operation=operation)
    copy = builder.add_removal("eve.phone", "bo", offline, operation=operation)
    builder.add_dense_post("grant", "chen.phone", builder.get_view(held | {copy.id}), subjects=("bo",), level="writer")
    return not has_role(builder, "bo")


def run_unseen_promotion(version: int) -> bool:
    """The offline, honest admin chen promotes bo, whom the owner removes. bo then revokes a later member."""
    builder = Builder({"bo": "writer", "chen": "admin", "dai": "reader"}, version=version)
    offline = set(builder.replica.valid_ids)
    builder.add_removal(OWNER_KEY, "bo")
    builder.grant_member(OWNER_KEY, "dai", "writer")
    promotion = builder.add_grant("chen.phone", "bo", "admin", builder.get_view(offline))
    builder.add_removal("bo.phone", "dai", builder.get_view(offline | {promotion.id}))
    return has_role(builder, "dai")


def run_removal_before_key_replacement(version: int) -> bool:
    """`feed restore --all` grants a member again whose removal is late. This one precedes the notice."""
    builder = Builder({"bo": "writer", "chen": "admin"}, version=version)
    removal = builder.add_removal("chen.laptop", "bo")
    builder.add_post("revoke_key", "chen.phone", subjects=("chen.laptop",))
    builder.add_post("key_notice", "chen.phone")
    return not builder.authority.is_late(removal, builder.replica.valid_ids)


def run_withheld_removal(version: int) -> bool:
    """A relay gives chen the owner's next post and its announcement, but not the removal of bo. chen replies."""
    builder = Builder({"bo": "writer", "chen": "writer"}, version=version)
    kind = "merge" if version == 1 else "control_merge"
    old_epoch = builder.add_dense_post(kind, OWNER_KEY)
    removal = builder.add_removal(OWNER_KEY, "bo")
    post = builder.add_post("content", OWNER_KEY, epoch=builder.add_dense_post(kind, OWNER_KEY).id)
    device = builder.replica.copy_subset(builder.replica.valid_ids - {removal.id})
    assert "bo.phone" in list_recipient_keys(builder.replica, old_epoch)
    return not (device.is_valid(post) and is_epoch_usable(builder.get_view(device.valid_ids), old_epoch))


class RevokedAccessTest(TestCase):
    def assert_holds_in_both_formats(self, run_scenario: Callable[[int], bool]) -> None:
        self.assertEqual([run_scenario(version) for version in (1, 2)], [True, True])

    def test_removed_admin_cannot_cancel_grants_of_other_admin(self) -> None:
        self.assert_holds_in_both_formats(run_backdated_role_proof)

    def test_stolen_owner_key_cannot_cancel_grants_of_restored_admin(self) -> None:
        self.assert_holds_in_both_formats(run_role_proof_after_recovery)

    def test_resignation_by_stolen_key_does_not_displace_notice(self) -> None:
        self.assert_holds_in_both_formats(run_resignation_by_stolen_key)

    def test_second_resignation_does_not_displace_first(self) -> None:
        self.assert_holds_in_both_formats(run_second_resignation)

    def test_resignation_is_no_copy_of_removal(self) -> None:
        self.assert_holds_in_both_formats(run_copy_by_subject)
        self.assert_holds_in_both_formats(run_copy_of_demotion_by_subject)

    def test_copy_by_removed_admin_does_not_spare_grant(self) -> None:
        self.assert_holds_in_both_formats(run_copy_by_removed_admin)

    def test_key_replacement_does_not_offer_removed_member_for_restoring(self) -> None:
        self.assert_holds_in_both_formats(run_removal_before_key_replacement)

    def test_format_1_resists_unseen_promotion_and_withheld_removal(self) -> None:
        self.assertEqual([run_unseen_promotion(1), run_withheld_removal(1)], [True, True])

    def test_removed_writer_cannot_cancel_later_grant(self) -> None:
        self.assertTrue(run_unseen_promotion(2))

    def test_removed_member_cannot_read_reply_to_later_post(self) -> None:
        self.assertTrue(run_withheld_removal(2))
