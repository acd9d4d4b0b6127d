//! Converts between a prefix of this peer's log and the heads by which other peers can name its posts.

use std::collections::BTreeMap;

use super::Graph;

impl Graph {
    /// Returns the posts of this tangle among the first `count` entries that have no child among those, ascending.
    pub fn list_prefix_heads(&self, count: u32) -> Vec<u32> {
        let heads = self.log.list_heads(count.min(self.len())).into_iter();
        heads.filter(|head| !head.is_linked).map(|head| head.index).collect()
    }

    /// Returns, descending, the posts of this tangle below the last of `heads` that are neither `is_excluded`, nor one of
    /// `heads`, nor in the past of one. `is_excluded` must hold for the parents of every entry for which it holds.
    ///
    /// It visits the entries back to the oldest result, and not the whole past.
    pub fn list_posts_outside_past(&self, heads: &[u32], is_excluded: impl Fn(u32) -> bool) -> Vec<u32> {
        let count = heads.iter().max().map_or(0, |last| last + 1);
        // The value tells whether an entry is known to be one of `heads` or in their past.
        let mut frontier = BTreeMap::from_iter(self.list_prefix_heads(count).into_iter().map(|index| (index, false)));
        frontier.extend(heads.iter().map(|&index| (index, true)));
        frontier.retain(|&index, _| !is_excluded(index));
        let mut undecided_count = frontier.values().filter(|is_inside| !**is_inside).count();
        let mut outside = Vec::new();
        while undecided_count > 0
            && let Some((index, is_inside)) = frontier.pop_last()
        {
            if !is_inside {
                undecided_count -= 1;
                outside.push(index);
            }
            for &parent in self.get_parents(index).iter().filter(|&&parent| !is_excluded(parent)) {
                let previous = frontier.get(&parent).copied();
                let is_parent_inside = is_inside || previous == Some(true);
                frontier.insert(parent, is_parent_inside);
                undecided_count =
                    undecided_count + usize::from(!is_parent_inside) - usize::from(previous == Some(false));
            }
        }
        outside
    }
}
