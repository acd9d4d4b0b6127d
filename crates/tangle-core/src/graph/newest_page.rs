//! What a peer needs to show the newest page of a feed of format 2, without the feed's other content.

use std::collections::BTreeSet;

use super::{Graph, PageFilter};
use crate::authorization::ControlSet;
use crate::{Order, visit_past_faults};

/// The control and `merge` posts from the root on that are searched for the `merge` with the feed's name.
const NAME_SEARCH_COUNT: usize = 4;

impl Graph {
    /// Lists, ascending, the last `post_count` messages up to `horizon`, their changes, the feed's name, all control posts
    /// of the feed, and the causal pasts of those. It visits no other message.
    pub fn list_newest_page_entries(&self, horizon: Order, post_count: usize) -> Vec<u32> {
        let mut indexes = BTreeSet::from_iter(self.iterate_newest_posts(horizon, PageFilter::Content).take(post_count));
        let mut changes = Vec::new();
        let later_entries = self.iterate_non_content_indexes(indexes.first().map_or(0..0, |&first| first..self.len()));
        visit_past_faults(later_entries, |index| {
            changes.extend(self.get_target(index).filter(|target| indexes.contains(target)).map(|_| index));
        });
        let first_entries = self.iterate_non_content_indexes(self.root.map_or(0..0, |(root, _)| root..self.len()));
        let names = first_entries.take(NAME_SEARCH_COUNT).filter(|&index| self.get_target(index).is_none());
        indexes.extend(changes.into_iter().chain(names).chain(self.list_heads()));

        let mut histories = Vec::new();
        visit_past_faults(&indexes, |&index| histories.push(self.get_history(index)));
        let sets = &self.authority.sets;
        let controls = sets.list_members(sets.compute_union(histories), ControlSet::EMPTY, 0);
        visit_past_faults(controls, |control| _ = indexes.insert(self.authority.get_control(control).log_index));
        Vec::from_iter(indexes)
    }
}
