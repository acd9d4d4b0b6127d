//! A subset of the open graphs, in the order of their last updates, with a size for each.

use std::collections::BTreeMap;

use tangle_core::TangleId;

/// A graph's key in one [`GraphQueue`], while it is in that.
#[derive(Default)]
pub(super) struct QueuePosition(Option<u64>);

#[derive(Default)]
pub(super) struct GraphQueue {
    graphs: BTreeMap<u64, (TangleId, usize)>,
    next_position: u64,
    byte_count: usize,
}

impl GraphQueue {
    pub fn len(&self) -> usize {
        self.graphs.len()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_oldest(&self) -> Option<(TangleId, usize)> {
        self.graphs.values().next().copied()
    }

    /// Makes `tangle` the newest graph.
    pub fn push_graph(&mut self, position: &mut QueuePosition, tangle: TangleId, byte_count: usize) {
        self.remove_graph(position);
        position.0 = Some(self.next_position);
        self.graphs.insert(self.next_position, (tangle, byte_count));
        self.next_position += 1;
        self.byte_count += byte_count;
    }

    pub fn remove_graph(&mut self, position: &mut QueuePosition) {
        if let Some((_, byte_count)) = position.0.take().and_then(|position| self.graphs.remove(&position)) {
            self.byte_count -= byte_count;
        }
    }
}
