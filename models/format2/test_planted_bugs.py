"""Shows that each property can fail: edits one function's source, and expects the named test to fail."""

import inspect
import textwrap
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any
from unittest import TestCase, TestResult, defaultTestLoader

import authority
import conversion
import epochs
import graph
import parents
import timeline
import windows
from authority import Authority
from graph import Graph
from replica import Replica

VERDICTS, ORDER = "test_verdicts.VerdictTest.test_", "test_timeline.OrderTest.test_"
WINDOWS, EPOCHS = "test_timeline.WindowTest.test_", "test_timeline.EpochTest.test_"
CONVERSION = "test_timeline.ConversionTest.test_"
ANCESTRY, FALSE_LINKS, PAGE_COST, RECOVERY, RACES = (
    f"test_counterexamples.{name}Test.test_"
    for name in ("Ancestry", "FalseLink", "PageCost", "Recovery", "ConversionRace")
)

# The function, the original source, its replacement, and the test that must fail.
PLANTED_BUGS: list[tuple[Callable[..., Any], str, str, str]] = [
    (Authority.compute_cancellation, "is_unseen or grant.rank == APP", "is_unseen", VERDICTS + "format_1_vectors"),
    (Authority.ends_proof, "return is_own_notice", "return False", VERDICTS + "format_1_vectors"),
    (
        graph.select_relevant_posts,
        'ancestor.kind == "revoke" for',
        "False for",
        VERDICTS + "lazy_verdict_equals_full_verdict",
    ),
    (
        graph.select_relevant_posts,
        "{ancestor.identity for ancestor in relevant}",
        "set()",
        VERDICTS + "lazy_verdict_equals_full_verdict",
    ),
    (
        graph.select_relevant_posts,
        'ancestor.kind == "key_notice"',
        "False",
        VERDICTS + "notice_cancels_grant_of_stolen_key",
    ),
    (
        Graph.find_evidence,
        "for ancestor in [post, *ancestors]",
        "for ancestor in [post, *relevant]",
        "test_causal_past.CausalPastTest.test_post_is_rejected_exactly_if_its_past_revokes_its_key",
    ),
    (Graph.find_evidence, "|= not ancestor.key", "|= False", VERDICTS + "withheld_detail_of_link_holds_descendants"),
    (
        Graph.resolve_edge,
        "post and post.tangle == tangle",
        "post",
        VERDICTS + "link_of_unsigned_ancestor_carries_revocation",
    ),
    (Graph.list_feed_ancestors, "evidence.is_incomplete = True", "pass", VERDICTS + "partial_replica_agrees_or_holds"),
    (Graph.list_feed_ancestors, "content_count += is_content", "pass", VERDICTS + "member_cannot_reattach_history"),
    (
        Graph.list_feed_ancestors,
        "child.kind not in CONTENT_KINDS",
        "False",
        VERDICTS + "member_cannot_reattach_history",
    ),
    (
        Graph.list_feed_ancestors,
        "parent.id != post.tangle",
        "False",
        CONVERSION + "conversion_keeps_posts_and_cuts_ancestry",
    ),
    (Replica.check_evidence, " or is_undecided", "", VERDICTS + "withheld_signature_of_revocation_holds_descendants"),
    (
        Replica.is_clean,
        "None not in self.graph.list_edges(other)",
        "True",
        VERDICTS + "false_link_does_not_block_removal_or_victim",
    ),
    (
        Authority.revokes_member,
        "not any(self.is_cancelled(proof, past) for proof in proofs)",
        "True",
        VERDICTS + "recovery_property",
    ),
    (
        Authority.get_generation,
        "post.version, post.timestamp if post.version == 2 else 0",
        "0",
        VERDICTS + "older_key_cannot_revoke_recovered_key",
    ),
    (
        authority.is_same_removal,
        "first.operation is not None",
        "False",
        VERDICTS + "grant_after_one_copy_survives_all_copies",
    ),
    (authority.is_same_removal, "post.key, ", "", VERDICTS + "grant_after_one_copy_survives_all_copies"),
    (
        timeline.compute_next_order,
        "era + 1",
        "min(era + 1, MAX_TIME)",
        ORDER + "honest_post_sorts_after_everything_seen",
    ),
    (timeline.compute_next_order, "time > clock_ms + MAX_CLOCK_LEAD_MS", "False", ORDER + "future_post_is_not_pinned"),
    (
        timeline.is_in_chains,
        "post.id in find_chain_path(replica, head_id, post)",
        "post.sequence <= replica.posts[head_id].sequence",
        ORDER + "backdated_fork_is_labelled",
    ),
    (
        timeline.is_in_chains,
        "post.id in find_chain_path(replica, head_id, post)",
        "post.order <= replica.posts[head_id].order",
        WINDOWS + "follower_gets_old_backlog_as_unread",
    ),
    (timeline.is_counted, "change.target_order != get_order(target)", "False", WINDOWS + "old_page_has_later_deletion"),
    (windows.collect_bundle, ", *list_changes(replica, target)", "", WINDOWS + "bundle_gives_full_view"),
    (windows.collect_bundle, "Evidence(paths, paths)", "Evidence()", WINDOWS + "bundle_gives_full_view"),
    (windows.get_window_order, "post.version == 2", "False", WINDOWS + "old_page_has_later_deletion"),
    (
        parents.select_control_parents,
        "<= allowance",
        ">= 0",
        WINDOWS + "flood_stays_out_of_pages_of_others",
    ),
    (windows.evict_posts, " + pinned", "", WINDOWS + "eviction_keeps_view_and_own_posts"),
    (windows.reconcile_windows, "max(", "min(", WINDOWS + "different_windows_exchange_their_difference"),
    (epochs.is_epoch_usable, '"key_link", ', "", EPOCHS + "partial_writer_never_encrypts_to_revoked_key"),
    (epochs.list_recipient_keys, "if is_decided and", "if", EPOCHS + "rotator_skips_member_without_evidence"),
    (
        Authority.compute_cancellation,
        "post.version > revocation.version",
        "False",
        CONVERSION + "old_removal_does_not_override_new_change",
    ),
    (
        conversion.list_unmirrored_removals,
        "in (source, other))",
        "in (source,))",
        CONVERSION + "removed_admin_is_not_mirrored",
    ),
    (
        conversion.list_unmirrored_removals,
        "not other.isdisjoint(removal.references)",
        "False",
        CONVERSION + "removal_is_mirrored_once_in_each_direction",
    ),
    (windows.evict_posts, " + held", "", ANCESTRY + "eviction_keeps_held_post"),
    (
        parents.plan_removals,
        "if authority.list_grants(feed, subject, cited)",
        "",
        FALSE_LINKS + "false_link_in_grant_does_not_protect_its_admin",
    ),
    (
        parents.select_content_parents,
        "replica.is_clean(head) and ",
        "",
        FALSE_LINKS + "false_link_in_content_does_not_exclude_member_from_epoch",
    ),
    (
        parents.select_content_parents,
        " and not adds_control_post(head)",
        "",
        PAGE_COST + "signed_flood_does_not_bypass_allowance",
    ),
    (Replica.check_evidence, "other.is_lazy and", "False and", PAGE_COST + "writer_cannot_require_logs_of_all_members"),
    (
        parents.select_control_parents,
        " or candidate.key == own_key",
        "",
        RECOVERY + "exhausted_allowance_does_not_block_recovery",
    ),
    (Authority.get_generation, "post.timestamp if", "post.order if", RECOVERY + "stolen_key_cannot_raise_generation"),
    (
        conversion.list_unmirrored_key_revocations,
        '== "revoke_key"',
        '== ""',
        RACES + "conversion_keeps_earlier_recovery",
    ),
    (conversion.list_unmirrored_removals, "is_permitted and ", "", RACES + "mirror_does_not_bypass_seniority"),
    (conversion.list_unmirrored_removals, "was_senior or ", "", RACES + "removal_by_original_appointer_is_mirrored"),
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
