//! The entries that both ends of a channel had when it opened, which its chunks name by short references.

use std::ops::Range;

use bytes::Bytes;
use tangle_core::{DecodeError, Dictionary, Graph};

use super::state::ChannelKey;
use super::{ChannelError, Engine};
use crate::limits::{MAX_EARLY_AUTHORS, MAX_EARLY_POSTS};

/// The intersection of the two sets that a channel compared. It is empty until the difference is known.
#[derive(Default)]
pub(super) struct SharedEntries {
    count: u32,
    /// Ascending: the entries below `count` that the peer lacked.
    excluded: Box<[Range<u32>]>,
}

impl SharedEntries {
    pub fn new(count: u32, excluded: &[Range<u32>]) -> Self {
        Self { count, excluded: excluded.into() }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn contains(&self, index: u32) -> bool {
        let find_next_range = || self.excluded.get(self.excluded.partition_point(|range| range.end <= index));
        index < self.count && find_next_range().is_none_or(|range| index < range.start)
    }
}

impl Engine {
    /// Removes the references from the start of a received `chunk`, and returns what they stand for.
    pub(super) fn resolve_references(
        &mut self,
        key: ChannelKey,
        chunk: &mut Bytes,
    ) -> Result<Option<Box<Dictionary>>, ChannelError> {
        let Some(channel) = self.channels.get(&key).filter(|_| Dictionary::has_references(chunk)) else {
            return Ok(None);
        };
        let graph = self.store.get_graph(&channel.tangle)?;
        let graph = graph.ok_or(DecodeError::UnknownReference)?;
        let dictionary = Dictionary::resolve_references(chunk, graph, |index| channel.shared.contains(index));
        Ok(Some(Box::new(dictionary?)))
    }
}

/// Tells whether an opener's `unconfirmed` entries should wait for the answer to its `Open`. Before it they can use no
/// references, so each author would cost about 110 bytes more.
pub(super) fn has_many_authors(graph: &Graph, unconfirmed: Range<u32>) -> bool {
    let is_first_of_author =
        |index: &u32| graph.get_chain_predecessor(*index).is_none_or(|other| other < unconfirmed.start);
    let indexes = (unconfirmed.start..unconfirmed.end.min(graph.len())).take(MAX_EARLY_POSTS);
    indexes.filter(is_first_of_author).nth(MAX_EARLY_AUTHORS).is_some()
}
