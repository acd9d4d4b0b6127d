//! Read markers in post format 2, where no message is in another's past. A message among a marker's heads stands for the
//! messages of its key up to its order. A control post, which is the person's join, stands for those of all keys.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use tangle_core::{Graph, Order, PublicKey};

/// The head with the greatest order for each key, and under `None` among the control posts.
#[derive(Default)]
pub(super) struct OrderHeads(BTreeMap<Option<PublicKey>, (Order, u32)>);

impl OrderHeads {
    pub fn add_heads(&mut self, graph: &Graph, indexes: impl Iterator<Item = u32>) {
        for index in indexes {
            let Some(order) = graph.get_order(index) else { continue };
            let key = (!graph.is_control(index)).then(|| graph.get_author(index).1);
            let head = self.0.entry(key).or_insert((order, index));
            *head = (order, index).max(*head);
        }
    }

    /// Lists the heads by ascending order, with the control post last, so that a limit on their number drops the oldest keys.
    pub fn list_indexes(&self) -> Vec<u32> {
        let mut heads = Vec::from_iter(self.0.iter().map(|(key, head)| (key.is_none(), *head)));
        heads.sort_unstable();
        heads.into_iter().map(|(_, (_, index))| index).collect()
    }

    /// Selects the messages among the `unread` entries that the heads stand for, and the other posts before the first
    /// remaining message. A change of an unread message thus stays unread.
    pub fn select_covered(&self, graph: &Graph, unread: Vec<Range<u32>>) -> RangeSet<u32> {
        let (mut covered, mut has_unread_message) = (RangeSet::new(), false);
        for index in unread.into_iter().flatten().filter(|_| !self.0.is_empty()) {
            let is_covered_by = |key| self.0.get(&key).map(|head| head.0) >= graph.get_order(index);
            let is_covered = match graph.is_content(index) {
                true => is_covered_by(None) || is_covered_by(Some(graph.get_author(index).1)),
                false => !has_unread_message,
            };
            if is_covered {
                covered.insert(index..index + 1);
            } else {
                has_unread_message = true;
            }
        }
        covered
    }
}
