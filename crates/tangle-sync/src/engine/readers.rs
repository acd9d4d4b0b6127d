//! Who may read each small tangle, so that a home answers an unchanged `Open` without opening a graph.

use std::ops::Range;

use tangle_core::{Graph, IdentityId, KeyLevel, Principal, TangleId};

use crate::KeyedSlab;
use crate::limits::{MAX_CACHED_READERS, MAX_CACHED_READERS_PER_TANGLE};

struct Readers {
    /// The length of the log that the entry is true for.
    entry_count: u32,
    /// `None` for everyone.
    identities: Option<Box<[IdentityId]>>,
}

impl Readers {
    /// An entry takes as much memory as two identities.
    fn get_weight(&self) -> usize {
        2 + self.identities.as_ref().map_or(0, |identities| identities.len())
    }
}

/// It only confirms full access. Every other answer comes from the graph.
#[derive(Default)]
pub(super) struct ReaderCache {
    tangles: KeyedSlab<TangleId, Readers>,
    weight: usize,
    /// False on a node that serves no gateway, whose commits then add no entries.
    is_in_use: bool,
}

impl ReaderCache {
    /// Tells whether `principal` is known to have full access to `tangle`, whose log has `entry_count` entries.
    pub fn contains(&self, tangle: &TangleId, entry_count: u32, principal: &Principal) -> bool {
        self.tangles.get(tangle).filter(|readers| readers.entry_count == entry_count).is_some_and(|readers| {
            let is_member =
                |identities: &[_]| principal.level != KeyLevel::App && identities.contains(&principal.identity);
            readers.identities.as_deref().is_none_or(is_member)
        })
    }

    /// Adds the readers of `graph`, unless they are many or their access depends on the key.
    pub fn add_graph(&mut self, graph: &Graph) {
        self.is_in_use = true;
        let identities = match () {
            _ if graph.is_identity_log() => None,
            _ if !graph.is_feed() || graph.has_key_revocation() => return,
            _ if graph.is_public() => None,
            _ if graph.get_granted_identity_count() > MAX_CACHED_READERS_PER_TANGLE => return,
            _ => Some(graph.list_members().iter().map(|member| member.identity).collect()),
        };
        self.remove_tangle(&graph.tangle());
        if self.weight >= MAX_CACHED_READERS {
            (self.tangles, self.weight) = Default::default();
        }
        let readers = Readers { entry_count: graph.len(), identities };
        self.weight += readers.get_weight();
        self.tangles.find_or_insert(graph.tangle(), || readers);
    }

    /// Follows the commit of `range`.
    pub fn handle_commit(&mut self, graph: &Graph, range: &Range<u32>, has_control_post: bool) {
        match self.tangles.get_mut(&graph.tangle()) {
            Some(readers) if !has_control_post && readers.entry_count == range.start => readers.entry_count = range.end,
            _ if self.is_in_use && has_control_post && range.end == graph.len() => self.add_graph(graph),
            _ => {}
        }
    }

    /// Removes the entry of `tangle` if it covers an index from `first_index` on, which other posts may now have.
    pub fn remove_if_rewritten(&mut self, tangle: &TangleId, first_index: u32) {
        if self.tangles.get(tangle).is_some_and(|readers| readers.entry_count > first_index) {
            self.remove_tangle(tangle);
        }
    }

    fn remove_tangle(&mut self, tangle: &TangleId) {
        self.weight -= self.tangles.remove(tangle).map_or(0, |readers| readers.get_weight());
    }
}
