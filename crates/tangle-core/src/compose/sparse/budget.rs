//! Limits what one admin and its appointees add to the pasts of other members' posts.

use foldhash::{HashMap, HashSet};

use super::lateness::Lateness;
use crate::authorization::{ControlSet, get_present};
use crate::limits::{CITATION_BUDGET, MAX_MEASURED_POSTS, OWNER_CITATION_BUDGET};
use crate::{Graph, Kind, Post, visit_past_faults};

/// The bytes that one unit of a budget stands for, roughly.
const UNIT_BYTES: usize = 256;

/// The appointee of the owner at the top of a proof chain.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Appointer {
    Owner,
    /// All grants with `seniors` share one budget, since one admin may have issued them before the conversion.
    Converted,
    Subject(u32),
}

/// Dropped posts have a budget of their own, so that a revoked key displaces nothing.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Account {
    appointer: Appointer,
    is_dropped: bool,
}

impl Account {
    fn get_budget(self) -> usize {
        if self.appointer == Appointer::Owner && !self.is_dropped { OWNER_CITATION_BUDGET } else { CITATION_BUDGET }
    }
}

struct Candidate {
    control: u32,
    account: Account,
    /// The length of the author's proof chain, whether its key is dead, and whether it is no `revoke`. Lower ones go first.
    priority: (usize, bool, bool),
    history_count: usize,
}

/// A kept entry has half the weight of any other, since each member has two grants.
fn compute_size(post: &Post) -> usize {
    let header = post.header();
    let kept_count = header.format_2.as_ref().map_or(0, |fields| fields.seen.kept.len());
    let entry_count = header.parents.len() + header.links.len() + header.count_list_entries() - kept_count.div_ceil(2);
    1 + (entry_count * size_of::<crate::PostId>() + post.body().len()) / UNIT_BYTES
}

/// Tells whether the history of the post `control` fits in the owner's budget.
pub(super) fn is_history_small(graph: &Graph, control: u32) -> bool {
    let (authority, history) = (&graph.authority, graph.authority.get_control(control).history);
    let sum_sizes = || {
        let controls = authority.sets.list_members(history, ControlSet::EMPTY, 0).into_iter();
        controls.map(|control| compute_size(authority.get_post(control))).sum::<usize>()
    };
    authority.sets.count_members(history) <= OWNER_CITATION_BUDGET && sum_sizes() <= OWNER_CITATION_BUDGET
}

/// Some control posts with their pasts, by control index.
#[derive(Clone, Default)]
pub(super) struct Selection {
    pub cited: Vec<u32>,
    pub history: HashSet<u32>,
}

impl Selection {
    /// Adds those of `controls` whose pasts fit in new budgets, the smallest of each priority first.
    pub fn extend_within_budget(&mut self, feed: &Graph, lateness: &Lateness, controls: &[u32]) {
        let (authority, mut candidates) = (&feed.authority, Vec::new());
        visit_past_faults(controls, |&control| candidates.push(describe_candidate(feed, lateness, control)));
        candidates.sort_by_key(|candidate| (candidate.priority, candidate.history_count));
        let mut measured_counts = HashMap::<Account, usize>::default();
        candidates.retain(|candidate| {
            let measured_count = measured_counts.entry(candidate.account).or_default();
            let is_affordable = *measured_count + candidate.history_count <= MAX_MEASURED_POSTS;
            *measured_count += if is_affordable { candidate.history_count } else { 0 };
            is_affordable
        });
        let list_history = |candidate: &Candidate| {
            authority.sets.list_members(authority.get_control(candidate.control).history, ControlSet::EMPTY, 0)
        };
        let mut sizes = HashMap::default();
        let members = std::collections::BTreeSet::from_iter(candidates.iter().flat_map(list_history));
        visit_past_faults(members, |control| _ = sizes.insert(control, compute_size(authority.get_post(control))));
        let sum_sizes = |controls: &[u32]| controls.iter().map(|control| sizes[control]).sum::<usize>();
        candidates.sort_by_cached_key(|candidate| (candidate.priority, sum_sizes(&list_history(candidate))));

        let mut totals = HashMap::<Account, usize>::default();
        for candidate in candidates {
            let mut added = list_history(&candidate);
            added.retain(|control| !self.history.contains(control));
            let (total, size) = (totals.entry(candidate.account).or_default(), sum_sizes(&added));
            if *total + size <= candidate.account.get_budget() {
                *total += size;
                self.history.extend(added);
                self.cited.push(candidate.control);
            }
        }
    }

    /// Lists the smallest canceller of each of the dead `grants` that this selection does not cancel.
    pub fn list_missing_cancellers(&self, feed: &Graph, grants: impl IntoIterator<Item = u32>) -> Vec<u32> {
        let mut added = std::collections::BTreeSet::new();
        visit_past_faults(grants, |grant| {
            let cancellers = feed.list_logged_cancellers(grant);
            if !cancellers.iter().any(|canceller| self.history.contains(canceller) || added.contains(canceller)) {
                added.extend(feed.select_smallest_control(cancellers));
            }
        });
        Vec::from_iter(added)
    }
}

/// An identity post is charged by the present role of its author.
fn describe_candidate(feed: &Graph, lateness: &Lateness, control: u32) -> Candidate {
    let authority = &feed.authority;
    let (row, post) = (authority.get_control(control), authority.get_post(control));
    let role_grant = get_present(row.proofs.role_grant).or_else(|| feed.find_live_role_grant(&post.identity()));
    let chain = Vec::from_iter(role_grant.into_iter().flat_map(|grant| authority.iterate_chain(grant)));
    let has_seniors = |grant: u32| {
        let fields = &authority.get_post(authority.get_grant(grant).control).header().format_2;
        fields.as_ref().is_some_and(|fields| !fields.seniors.is_empty())
    };
    let appointer = match chain[..] {
        [.., top, _] if has_seniors(top) => Appointer::Converted,
        [.., top, _] => Appointer::Subject(authority.get_grant(top).subject),
        _ => Appointer::Owner,
    };
    Candidate {
        control,
        account: Account { appointer, is_dropped: lateness.is_dropped(control) },
        priority: (
            chain.len() + usize::from(appointer == Appointer::Converted),
            authority.is_cancelled(row.proofs.key_grant, feed.history),
            !matches!(post.kind(), Kind::Revoke { .. }),
        ),
        history_count: authority.sets.count_members(row.history),
    }
}
