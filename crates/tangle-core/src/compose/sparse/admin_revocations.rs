//! The revocations about a feed's admins, which every message and every sparse grant has in its past.

use std::sync::Arc;

use super::budget::Selection;
use super::lateness::Lateness;
use crate::authorization::{ControlSet, Subject};
use crate::{Graph, KeyLevel, Kind, Role, visit_past_faults};

/// The number of each admin's latest summaries that are examined.
const EXAMINED_SUMMARY_COUNT: usize = 2;

/// The lists have control indexes.
pub(super) struct AdminRevocations {
    /// The feed posts among the revocations that are in the past of no other.
    pub heads: Vec<u32>,
    /// `heads` with a summary in place of those that it covers, and the `revoke_key` posts that those lack.
    pub cited: Vec<u32>,
}

/// The result of the last [`AdminRevocations::load`].
#[derive(Clone)]
pub(crate) struct AdminRevocationCache {
    history: ControlSet,
    /// The result of `list_admin_counters`.
    counters: Vec<u32>,
    revocations: Arc<AdminRevocations>,
}

impl AdminRevocationCache {
    pub fn estimate_memory_bytes(&self) -> usize {
        let AdminRevocations { heads, cited } = &*self.revocations;
        size_of::<Self>() + (self.counters.len() + heads.len() + cited.len()) * size_of::<u32>()
    }
}

/// Lists values of which one changes with each new post that can change the [`AdminRevocations`] of the whole log.
fn list_admin_counters(feed: &Graph) -> Vec<u32> {
    let (authority, mut counters) = (&feed.authority, Vec::new());
    visit_past_faults(authority.iterate_admins(), |admin| {
        let (identity, details) = (admin.get_identity(), admin.get_details());
        let root = authority.find_control(&identity);
        counters.extend([
            (admin.grants.len() + details.revocations.len() + details.notices.len()) as u32,
            root.map_or(0, |root| authority.get_control(root).previous_identity_post),
            authority.get_summaries(&identity).0,
        ]);
    });
    counters
}

impl AdminRevocations {
    /// It computes them only after a post about an admin.
    pub fn load(feed: &Graph) -> Arc<Self> {
        let cache = feed.admin_revocations.borrow().clone();
        if let Some(cache) = cache.as_ref().filter(|cache| cache.history == feed.history) {
            return cache.revocations.clone();
        }
        if feed.is_reading_prefix() {
            return Arc::new(Self::compute(feed));
        }
        let counters = list_admin_counters(feed);
        let cached = cache.filter(|cache| cache.counters == counters).map(|cache| cache.revocations.clone());
        let revocations = cached.unwrap_or_else(|| Arc::new(Self::compute(feed)));
        let cache = AdminRevocationCache { history: feed.history, counters, revocations: revocations.clone() };
        feed.admin_revocations.replace(Some(Box::new(cache)));
        revocations
    }

    fn compute(feed: &Graph) -> Self {
        let (authority, lateness) = (&feed.authority, &Lateness::new(feed));
        let (mut candidates, mut admin_grants, mut live_admins) = (Vec::new(), Vec::new(), Vec::new());
        visit_past_faults(authority.iterate_admins(), |admin| {
            let identity = admin.get_identity();
            let (grants, is_live) =
                (Vec::from_iter(feed.iterate_admin_grants(&identity)), feed.get_role(&identity) >= Some(Role::Admin));
            if !grants.iter().all(|&grant| lateness.is_dropped(authority.get_grant(grant).control)) {
                candidates.extend(list_candidates(feed, lateness, admin, is_live));
            }
            admin_grants.extend(grants);
            live_admins.extend(is_live.then_some(identity));
        });
        let mut selection = Selection::default();
        selection.extend_within_budget(feed, lateness, &candidates);
        let cancellers = selection.list_missing_cancellers(feed, admin_grants);
        if !cancellers.is_empty() {
            let candidates = [std::mem::take(&mut selection).cited, cancellers].concat();
            selection.extend_within_budget(feed, lateness, &candidates);
        }
        let heads = feed.list_maximal_controls(selection.cited.clone());

        let summaries = live_admins.iter().flat_map(|admin| {
            let summaries = authority.sets.list_members(authority.get_summaries(admin), ControlSet::EMPTY, 0);
            summaries.into_iter().rev().take(EXAMINED_SUMMARY_COUNT)
        });
        add_best_summary(feed, lateness, &mut selection, &heads, summaries);

        // An app key can neither change another key's post nor sign a `revoke`.
        let identity_posts = live_admins.iter().flat_map(|admin| feed.list_identity_controls(admin));
        let key_grants = identity_posts.filter_map(|control| authority.get_key_grant(control));
        let device_grants = key_grants.filter(|&grant| authority.get_grant(grant).get_level() > KeyLevel::App);
        let key_revocations = selection.list_missing_cancellers(feed, device_grants);
        selection.extend_within_budget(feed, lateness, &key_revocations);
        Self { heads, cited: feed.list_maximal_controls(selection.cited) }
    }
}

/// Lists the `revoke` and `key_notice` posts about `admin` that are not dropped. Unless `is_live`, it omits those that were signed
/// under a lower role, and the notices that a removal has superseded.
fn list_candidates(feed: &Graph, lateness: &Lateness, admin: &Subject, is_live: bool) -> Vec<u32> {
    let (authority, details, mut candidates) = (&feed.authority, admin.get_details(), Vec::new());
    let is_notice = |control: u32| details.notices.binary_search(&control).is_ok();
    let is_needed = |control: u32| {
        let role = authority.get_grant(authority.get_control(control).proofs.role_grant).get_role();
        let is_removal = |ending: u32| matches!(authority.get_post(ending).kind(), Kind::Revoke { .. });
        role >= Role::Admin && !(is_notice(control) && lateness.iterate_timely_endings(control).any(is_removal))
    };
    visit_past_faults(details.revocations.iter().chain(&details.notices), |&control| {
        if feed.contains_control_index(control) && (is_live || is_needed(control)) && !lateness.is_dropped(control) {
            candidates.push(control);
        }
    });
    candidates
}

/// Adds the one of `summaries` that replaces the most `heads`, and whose past adds only merges and identity posts of its author.
fn add_best_summary(
    feed: &Graph,
    lateness: &Lateness,
    selection: &mut Selection,
    heads: &[u32],
    summaries: impl Iterator<Item = u32>,
) {
    let (authority, mut candidates) = (&feed.authority, Vec::new());
    visit_past_faults(summaries, |summary| {
        let row = authority.get_control(summary);
        let replaced_count = heads.iter().filter(|&&head| authority.sets.contains(row.history, head)).count();
        let is_eligible = replaced_count > 1
            && feed.contains_control_index(summary)
            && authority.get_grant(row.proofs.role_grant).get_role() >= Role::Admin
            && authority.get_grant(row.proofs.key_grant).get_level() > KeyLevel::App
            && lateness.iterate_endings(summary).next().is_none();
        candidates.extend(is_eligible.then_some((std::cmp::Reverse(replaced_count), summary)));
    });
    candidates.sort_unstable();
    for (_, summary) in candidates {
        let (author, mut extended) = (authority.get_post(summary).identity(), selection.clone());
        extended.extend_within_budget(feed, lateness, &[summary]);
        let is_permitted = |&control: &u32| {
            let post = authority.get_post(control);
            post.identity() == author && (post.kind().is_in_identity_log() || *post.kind() == Kind::ControlMerge)
        };
        if extended.history.contains(&summary) && extended.history.difference(&selection.history).all(is_permitted) {
            *selection = extended;
            return;
        }
    }
}
