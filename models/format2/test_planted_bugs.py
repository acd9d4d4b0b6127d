"""Shows that each property can fail: edits one function's source, and expects the named test to fail."""

import inspect
import textwrap
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any
from unittest import TestCase, TestResult, defaultTestLoader

import authority
import cascades
import conversion
import epochs
import replica
import spans
import timeline
import windows
from authority import Authority
from citation import View
from histories import Builder
from replica import Replica

VERDICTS, RECOVERY = (f"test_verdicts.{name}Test.test_" for name in ("Verdict", "Recovery"))
ORDER, LABELS, WINDOWS, EPOCHS = (f"test_timeline.{name}Test.test_" for name in ("Order", "Label", "Window", "Epoch"))
FLOODS, GENERATIONS = (f"test_counterexamples.{name}Test.test_" for name in ("Flood", "Generation"))
CITATION, CONVERSION = "test_citation.CitationTest.test_", "test_conversion.ConversionTest.test_"
CONTEXTS = "test_cascades.ContextTest.test_"
TWINS, PARENTS = CITATION + "sparse_feed_equals_dense_feed", VERDICTS + "only_change_has_content_ancestors"
COPIES, BUNDLES = VERDICTS + "grant_after_one_copy_survives_all_copies", WINDOWS + "bundle_gives_full_state"
LATER_POSTS = CITATION + "removed_admin_cannot_change_later_post"
LIVE_OWNER = CONVERSION + "only_live_owner_key_converts_feed"
NOT_COPIED = CONVERSION + "removal_without_authority_in_successor_is_not_copied"
BUDGETS = "test_budgets.BudgetTest.test_"
ACCESS = "test_revoked_access.RevokedAccessTest.test_"

# The function, the original source, its replacement, and the test that must fail.
PLANTED_BUGS: list[tuple[Callable[..., Any], str, str, str]] = [
    (Authority.compute_cancellation, "is_unseen or grant.rank == APP", "is_unseen", VERDICTS + "format_1_vectors"),
    (Authority.ends_proof, "return is_own_notice", "return False", VERDICTS + "format_1_vectors"),
    (Authority.has_seen_post, "post.id in other.kept", "False", TWINS),
    (Authority.has_seen_post, "post.id in other.kept", "True", RECOVERY + "recovery_property"),
    (
        Authority.has_seen_post,
        "self.list_adopted_posts(revocation)",
        "[revocation]",
        RECOVERY + "long_list_continues_in_ancestors",
    ),
    (
        Authority.has_seen_post,
        "self.list_adopted_posts(revocation)",
        "map(self.posts.get, self.get_history([revocation.id]))",
        RECOVERY + "removal_does_not_adopt_withheld_grant",
    ),
    (
        Authority.revokes_member,
        "self.has_live_proofs(revocation, past)",
        "revocation.id not in past",
        RECOVERY + "recovery_property",
    ),
    (
        Authority.revokes_member,
        "self.has_live_proofs(other, past)",
        "True",
        ACCESS + "copy_by_removed_admin_does_not_spare_grant",
    ),
    (Authority.may_revoke_key, "generation.version == 1", "True", VERDICTS + "older_key_cannot_revoke_recovered_key"),
    (
        Authority.may_revoke_key,
        "or is_known",
        "or generation.timestamp <= signer.post.timestamp",
        GENERATIONS + "only_phrase_decides_between_concurrent_recoveries",
    ),
    (authority.is_same_removal, "first.operation is not None", "False", COPIES),
    (authority.is_same_removal, ", post.level", "", COPIES),
    (
        authority.is_same_removal,
        "post.level",
        "post.level, post.key",
        CONVERSION + "racing_copies_remove_member_and_spare_later_grant",
    ),
    (
        Replica.compute_verdict,
        "verdicts.add(Verdict.HELD)",
        "return Verdict.REJECTED",
        VERDICTS + "partial_replica_agrees_or_holds",
    ),
    (replica.is_permitted_parent, "child.version == 1 or", "True or", PARENTS),
    (replica.is_permitted_parent, "child.target == parent_target", "True", PARENTS),
    (replica.is_permitted_parent, "parent.version != child.version", "False", PARENTS),
    (
        View.select_parents,
        "authority.list_cancellers(proof, self.held)",
        "()",
        CITATION + "past_has_every_held_revocation_of_its_proofs",
    ),
    (View.select_parents, "self.list_admin_revocations()", "[]", LATER_POSTS),
    (View.select_parents, 'post.kind == "grant"', "False", TWINS),
    (View.select_parents, 'post.kind != "key_notice"', "True", FLOODS + "flood_of_admin_ends_with_its_removal"),
    (View.list_admin_key_revocations, "list(cited), keys", "list(cited), ()", LATER_POSTS),
    (
        View.list_admin_revocations,
        "not self.is_dropped(post)",
        "True",
        FLOODS + "removed_admin_cannot_enlarge_later_pages",
    ),
    (View.add_cancellers, "if cancellers and", "if False and", CITATION + "late_removal_of_admin_is_cited"),
    (
        View.add_summary,
        "authority.posts[link].tangle == post.identity",
        "True",
        CITATION + "past_excludes_other_writers",
    ),
    (View.add_summary, "history.issuperset(post.parents)", "True", CITATION + "past_excludes_other_writers"),
    (View.create_seen_list, "entries <= {*kept, *spans}", "True", RECOVERY + "removal_does_not_adopt_withheld_grant"),
    (
        View.create_seen_list,
        "self.evicted_runs",
        "()",
        LABELS + "removal_by_device_with_window_does_not_label_old_posts",
    ),
    (View.create_seen_list, "KEPT_KINDS", '("revoke", "key_notice")', TWINS),
    (
        View.create_seen_list,
        "KEPT_KINDS",
        '("grant", "key_notice")',
        CONVERSION + "copy_by_replaced_key_is_not_repeated",
    ),
    (spans.continues_run, " and has_skip", "", LABELS + "post_behind_false_skip_is_labelled"),
    (
        spans.find_chain_path,
        "post.sequence >= span.first_sequence",
        "True",
        LABELS + "post_withheld_until_after_removal_is_labelled",
    ),
    (
        spans.is_in_spans,
        "post.id in find_chain_path(replica, span, post)",
        "post.sequence <= replica.posts[span.head].sequence",
        LABELS + "backdated_fork_is_labelled",
    ),
    (
        timeline.compute_next_order,
        "if order <= horizon",
        "",
        ORDER + "future_post_neither_pins_page_nor_moves_later_posts",
    ),
    (
        timeline.compute_time,
        "max(clock_ms, relay_time_ms)",
        "clock_ms",
        ORDER + "device_with_reset_clock_follows_post_at_horizon_of_relays",
    ),
    (windows.collect_bundle, "(target, *list_changes(replica, target))", "[target]", BUNDLES),
    (windows.collect_bundle, "find_chain_path(replica, span, post)", "()", BUNDLES),
    (windows.list_label_sources, "[proof.post] if proof else []", "[]", BUNDLES),
    (windows.get_window_order, "post.target or ", "", WINDOWS + "different_windows_exchange_their_difference"),
    (windows.reconcile_windows, "max(", "min(", WINDOWS + "different_windows_exchange_their_difference"),
    (windows.evict_posts, " + pinned", "", WINDOWS + "eviction_keeps_state_and_pinned_posts"),
    (windows.evict_posts, "verdict == Verdict.HELD", "False", WINDOWS + "eviction_keeps_held_post"),
    (
        windows.evict_posts,
        "for post in changes",
        "for post in ()",
        WINDOWS + "lagging_relay_does_not_revive_deleted_text",
    ),
    (
        epochs.list_held_revocations,
        "*members",
        "",
        EPOCHS + "writer_never_encrypts_to_key_that_it_knows_is_revoked",
    ),
    (
        epochs.list_held_revocations,
        "(view.feed, *members)",
        "members",
        EPOCHS + "writer_never_encrypts_to_key_that_it_knows_is_revoked",
    ),
    (conversion.find_conversion, "not authority.is_cancelled(key_grant, old.held)", "True", LIVE_OWNER),
    (
        View.list_admin_revocations,
        "not self.is_dropped(grant.post)",
        "True",
        FLOODS + "promotions_by_removed_admin_leave_no_cost",
    ),
    (
        conversion.list_later_removals,
        "post.id in converted",
        "False",
        CONVERSION + "conversion_keeps_roles_and_cuts_ancestry",
    ),
    (
        conversion.list_later_removals,
        "post.is_mirror or",
        "",
        CONVERSION + "racing_mirrors_converge_on_role_in_successor",
    ),
    (conversion.list_pending_removals, ">= ADMIN", ">= 0", NOT_COPIED),
    (conversion.needs_copy, "and is_permitted", "", NOT_COPIED),
    (
        conversion.list_mirror_posts,
        "if name not in pending",
        "",
        CONVERSION + "pending_removal_is_not_undone_by_mirror",
    ),
    (
        View.select_role_proof,
        "grant.rank >= ADMIN",
        "False",
        ACCESS + "removed_admin_cannot_cancel_grants_of_other_admin",
    ),
    (View.select_admin_grant, "in pasts", "in ()", ACCESS + "stolen_owner_key_cannot_cancel_grants_of_restored_admin"),
    (
        View.list_timely_revocations,
        "not self.authority.is_late(other, self.held)",
        "True",
        ACCESS + "second_resignation_does_not_displace_first",
    ),
    (
        View.list_admin_revocations,
        "is_needed &= all(",
        "is_needed = False and all(",
        ACCESS + "resignation_by_stolen_key_does_not_displace_notice",
    ),
    (View.list_admin_revocations, "is_live or", "True or", FLOODS + "demoted_admin_cannot_enlarge_later_pages"),
    (authority.is_same_removal, ", post.identity in post.subjects", "", ACCESS + "resignation_is_no_copy_of_removal"),
    (
        View.select_parents,
        "not authority.has_seniority(post, grant)",
        "grant.rank == ADMIN",
        FLOODS + "flood_under_resignation_ends_with_removal",
    ),
    (
        View.create_seen_list,
        "dropped_ids.isdisjoint(authority.get_past(earlier))",
        "True",
        RECOVERY + "removal_does_not_adopt_descendant_of_dropped_grant",
    ),
    (View.is_compact, "<= entry_count", ">= 0", FLOODS + "revocation_does_not_adopt_flood"),
    (conversion.list_pending_removals, "or has_notice", "", CONVERSION + "removal_by_replaced_key_is_copied"),
    (
        conversion.list_later_removals,
        "base_grants.items()",
        "()",
        CONVERSION + "notice_concurrent_with_conversion_cancels_grant_in_successor",
    ),
    (
        conversion.create_copy_seen_list,
        "False, unseen",
        "False",
        CONVERSION + "admin_removed_in_old_feed_cannot_appoint_accomplice_in_successor",
    ),
    (conversion.list_unconfirmed_members, "if is_lower", "if False", CONVERSION + "removal_by_replaced_key_is_copied"),
    (
        conversion.list_unconfirmed_members,
        "if is_admin",
        "if False",
        CONVERSION + "mirror_does_not_cancel_unconfirmed_promotion",
    ),
    (timeline.compute_next_order, "(era + 1)", "era", ORDER + "honest_orders_increase_with_arbitrary_clocks"),
    (windows.list_page, "2 * post_counts[author]", "0", FLOODS + "writer_cannot_inflate_newest_page"),
    (View.select_within_budget, "[:1]", "[-1:]", FLOODS + "admin_and_its_appointees_share_real_budget"),
    (
        View.select_log_heads,
        "cited if revoked_keys",
        "cited if False",
        FLOODS + "identity_flood_does_not_enter_later_identity_posts",
    ),
    (
        epochs.is_epoch_verified,
        "is_shared or",
        "True or",
        EPOCHS + "new_device_writes_with_its_bundle_and_shares_later",
    ),
    (epochs.may_seal_to_members, "all(", "True or all(", EPOCHS + "reply_excludes_every_key_that_shown_post_excludes"),
    (conversion.list_converted_seniors, "if all(", "if True or all(", CONVERSION + "conversion_adds_no_seniority"),
    (
        View.list_appointers,
        "if grant.post.seniors",
        "if False",
        BUDGETS + "conversion_does_not_multiply_budget_of_appointer",
    ),
    (
        View.select_within_budget,
        "self.is_dropped(post)",
        "False",
        BUDGETS + "stolen_owner_key_cannot_use_owner_budget_after_recovery",
    ),
    (
        View.select_within_budget,
        "]), is_key_dead,",
        "]), False,",
        BUDGETS + "padded_resignation_by_stolen_key_does_not_displace_notice",
    ),
    (
        View.list_earlier_removals,
        "not authority.is_late(post, self.held)",
        "True",
        BUDGETS + "removed_admin_cannot_enlarge_posts_of_restored_member",
    ),
    (
        windows.list_label_sources,
        "if has_budget",
        "if False",
        BUDGETS + "removed_admin_cannot_enlarge_posts_of_restored_member",
    ),
    (
        View.list_earlier_removals,
        "authority.has_live_proofs(post, past)",
        "False",
        CITATION + "grant_survives_late_removal_with_live_proofs",
    ),
    (
        Builder.grant_member,
        "add_honest_post",
        "add_post",
        "test_revoked_access.RevokedAccessTest.test_removed_writer_cannot_cancel_later_grant",
    ),
    (cascades.is_in_context, " | authority.get_past(context)", "", CONTEXTS + "context_equals_past_of_format_1"),
    (
        cascades.get_dense_context,
        " or context.key_proof != post.key_proof",
        "",
        CONTEXTS + "stolen_key_cannot_claim_context_of_other_key",
    ),
    (windows.list_window, " <= end", "", WINDOWS + "posts_beyond_horizon_are_outside_window"),
    (
        conversion.is_effective_copy,
        "not needs_seniority",
        "True",
        CONVERSION + "false_copy_does_not_suppress_copy_of_admin_removal",
    ),
]


@contextmanager
def plant_bug(function: Callable[..., Any], original: str, replacement: str) -> Iterator[None]:
    source = textwrap.dedent(inspect.getsource(function))
    assert source.count(original) == 1, f"{function.__name__} has {source.count(original)} matches of {original!r}"
    namespace, original_code = dict(function.__globals__), function.__code__
    exec(source.replace(original, replacement), namespace)
    function.__code__ = namespace[function.__name__].__code__
    try:
        yield
    finally:
        function.__code__ = original_code


class PlantedBugTest(TestCase):
    def test_each_planted_bug_fails_its_test(self) -> None:
        for function, original, replacement, test_name in PLANTED_BUGS:
            with (
                self.subTest(function=function.__name__, original=original),
                plant_bug(function, original, replacement),
            ):
                result = TestResult()
                defaultTestLoader.loadTestsFromName(test_name).run(result)
                self.assertEqual((len(result.failures), result.errors), (1, []))
