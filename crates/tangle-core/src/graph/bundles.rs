//! What a peer needs to show a page of a feed of format 2, without the feed's other posts.
//!
//! A message's **bundle** is the message, its changes, the posts that decide their labels, and the causal pasts of those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::{HashMap, HashSet};

use super::{Graph, PageFilter};
use crate::authorization::ControlSet;
use crate::{Order, visit_past_faults};

/// The control and `merge` posts from the root on that are searched for the `merge` with the feed's name.
const NAME_SEARCH_COUNT: usize = 4;
/// The messages that are searched for other authors than one who has written half of a page.
const MAX_SEARCHED_MESSAGES: usize = 512;
/// The entries that the sources of a post's label, or a reader's grant, may add. Others follow with the control posts.
const MAX_OPTIONAL_ENTRIES: usize = 512;
/// Bundles below this size share one stage.
const MIN_STAGE_ENTRIES: usize = 64;

/// The posts of a bundle, without their pasts.
#[derive(Clone, Debug, Default)]
pub struct Bundle {
    pub posts: Vec<u32>,
    /// Groups of posts, each of which is left out if its past is large.
    pub optional_groups: Vec<Vec<u32>>,
}

/// Lists the entries of causal pasts. Many posts have the same history, which is read once.
struct PastReader<'a, F> {
    graph: &'a Graph,
    known_controls: ControlSet,
    is_missing: F,
    controls_by_history: HashMap<ControlSet, Vec<u32>>,
}

impl<F: Fn(u32) -> bool> PastReader<'_, F> {
    /// Returns the missing ones of `posts` and their ancestors, ascending.
    fn list_missing_entries(&mut self, posts: &[u32]) -> Vec<u32> {
        let (graph, mut stack, mut visited) = (self.graph, posts.to_vec(), BTreeSet::new());
        let mut histories = HashSet::default();
        while let Some(index) = stack.pop() {
            if (self.is_missing)(index) && visited.insert(index) {
                histories.insert(graph.get_history(index));
                let parents = graph.get_target(index).map_or(&[][..], |_| graph.get_parents(index));
                stack.extend(parents.iter().filter(|&&parent| !graph.is_control(parent)));
            }
        }
        let mut entries = Vec::from_iter(visited);
        for history in histories {
            entries.extend(&*self.controls_by_history.entry(history).or_insert_with(|| {
                let controls = graph.authority.sets.list_members(history, self.known_controls, 0);
                let mut indexes = graph.list_control_log_indexes(&controls);
                indexes.retain(|&index| (self.is_missing)(index));
                indexes
            }));
        }
        entries.sort_unstable();
        entries.dedup();
        entries
    }

    fn list_bundle_entries(&mut self, bundle: &Bundle) -> Vec<u32> {
        let mut entries = self.list_missing_entries(&bundle.posts);
        let max_count = entries.len() + MAX_OPTIONAL_ENTRIES;
        for group in &bundle.optional_groups {
            let mut added = self.list_missing_entries(group);
            added.retain(|index| entries.binary_search(index).is_err());
            if entries.len() + added.len() <= max_count {
                entries.append(&mut added);
                entries.sort_unstable();
            }
        }
        entries
    }
}

impl Graph {
    /// Lists the last `post_count` messages before entry `before`, or else up to `horizon`. If one author has more than half
    /// of them, earlier messages of others are added. All posts with an ended proof count as one author's.
    pub fn list_page_messages(&self, before: Option<u32>, horizon: Order, post_count: usize) -> Vec<u32> {
        let (mut page, mut counts, mut counted_total) = (Vec::new(), BTreeMap::new(), 0);
        for (position, index) in self
            .iterate_posts_before(before, horizon, PageFilter::Content)
            .take(MAX_SEARCHED_MESSAGES.max(post_count))
            .enumerate()
        {
            let proofs = self.log.get_entry(index).proofs;
            let has_ended = [proofs.key_grant, proofs.role_grant].into_iter().any(|grant| !self.is_live(grant));
            let count: &mut usize = counts.entry((!has_ended).then(|| self.get_author(index).0)).or_default();
            let is_counted = 2 * *count < post_count;
            page.extend((is_counted || position < post_count).then_some(index));
            *count += usize::from(is_counted);
            counted_total += usize::from(is_counted);
            if counted_total >= post_count {
                break;
            }
        }
        page
    }

    /// Returns the `merge` post that has the name of an honest members-only feed.
    pub fn find_name_post(&self) -> Option<u32> {
        let first_entries = self.iterate_non_content_indexes(self.root?.0..self.len()).take(NAME_SEARCH_COUNT);
        first_entries.into_iter().find(|&index| self.get_references(index).is_some_and(|post| !post.has_target))
    }

    /// Lists the groups of posts that decide the label of the `content` or `merge` entry `index`: each revocation that ends
    /// one of its proofs, with the posts that lead from its spans to that entry, and the author's live grant.
    pub fn list_label_sources(&self, index: u32) -> Vec<Vec<u32>> {
        let (authority, proofs) = (&self.authority, self.log.get_entry(index).proofs);
        if self.is_control(index) || (self.is_live(proofs.key_grant) && self.is_live(proofs.role_grant)) {
            return Vec::new();
        }
        let mut revocations = authority.list_ending_revocations(proofs, 0);
        revocations.retain(|&revocation| authority.sets.contains(self.history, revocation));
        revocations.truncate(MAX_OPTIONAL_ENTRIES);
        let create_group = |revocation: u32| {
            let path = self.iterate_spans(revocation).find_map(|span| self.find_span_path(index, span));
            path.into_iter().flatten().chain([revocation]).collect()
        };
        let role_posts =
            (!self.is_live(proofs.role_grant)).then(|| self.find_smallest_grant(&self.get_author(index).0));
        let revocations = self.list_control_log_indexes(&revocations).into_iter().map(create_group);
        role_posts.flatten().map(|grant| vec![grant]).into_iter().chain(revocations).collect()
    }

    /// Divides the entries of `bundles` that are `is_missing` into ascending stages, each of which has the ancestors that
    /// the earlier ones lack. A bundle follows all that are under half its size. No entry below `known_count` is missing.
    pub fn list_bundle_stages(
        &self,
        bundles: &[Bundle],
        known_count: u32,
        is_missing: impl Fn(u32) -> bool,
    ) -> Vec<Vec<u32>> {
        let known_controls = self.get_controls_before(known_count);
        let mut reader =
            PastReader { graph: self, known_controls, is_missing, controls_by_history: HashMap::default() };
        let mut stages: BTreeMap<u32, Vec<u32>> = BTreeMap::new();
        visit_past_faults(bundles, |bundle| {
            let entries = reader.list_bundle_entries(bundle);
            let stage =
                stages.entry((entries.len() + 1).max(MIN_STAGE_ENTRIES).next_power_of_two().ilog2()).or_default();
            stage.extend(entries);
            // The stable sort merges the two ascending runs.
            stage.sort();
            stage.dedup();
        });
        let mut listed = HashSet::default();
        stages.values_mut().for_each(|stage| stage.retain(|&index| listed.insert(index)));
        stages.into_values().filter(|stage| !stage.is_empty()).collect()
    }

    /// Lists, ascending, the feed's control posts among the entries `range`, and those of the entries that they link.
    pub fn list_control_entries(&self, range: Range<u32>) -> Vec<u32> {
        let (authority, known_controls) = (&self.authority, self.get_controls_before(range.start));
        let mut controls = authority.sets.list_members(self.get_controls_before(range.end), known_controls, 0);
        visit_past_faults(&controls, |&control| _ = authority.get_control(control));
        // A union would add nodes to the stored sets, so each history is compared with the largest one so far.
        let (mut listed, mut largest) = (HashSet::default(), (0, known_controls));
        for control in controls.iter().rev().map(|&control| (control, authority.get_control(control))) {
            if !control.1.is_identity_post() && !listed.contains(&control.0) {
                let members = authority.sets.list_members(control.1.history, largest.1, controls[0]);
                largest = if members.len() > largest.0 { (members.len(), control.1.history) } else { largest };
                listed.extend(members);
            }
        }
        controls.retain(|control| listed.contains(control));
        let mut indexes = self.list_control_log_indexes(&controls);
        indexes.sort_unstable();
        indexes
    }

    /// In format 2, returns a digest of the `content` and `merge` posts among the first `count` entries.
    pub fn get_content_digest(&self, count: u32) -> Option<[u8; 32]> {
        self.log.get_content_digest(Some(count).filter(|count| *count <= self.len())?)
    }

    fn get_controls_before(&self, count: u32) -> ControlSet {
        if count < self.len() { self.log.find_controls_before(count).unwrap_or(self.history) } else { self.history }
    }

    fn list_control_log_indexes(&self, controls: &[u32]) -> Vec<u32> {
        let mut indexes = Vec::with_capacity(controls.len());
        visit_past_faults(controls, |&control| indexes.push(self.authority.get_control(control).log_index));
        indexes
    }
}
