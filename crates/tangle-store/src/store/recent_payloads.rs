//! The payloads of live posts, from their insertion until the end of the turn in which they become durable.
//!
//! Each such post is forwarded in that turn, which would otherwise search the index and read the log for it.

use std::collections::VecDeque;

use tangle_core::{TangleId, VerifiedPost};

use super::Store;
use crate::entry::Payload;

const MAX_RECENT_PAYLOADS: usize = 64;
/// Larger insertions and reads are those of backlogs.
const MAX_BATCH_POSTS: usize = 8;

/// Oldest first, each with its tangle and its log index. The graphs of these tangles are open.
#[derive(Default)]
pub(super) struct RecentPayloads(VecDeque<(TangleId, u32, Payload)>);

impl RecentPayloads {
    /// Records `posts`, which are the entries of `tangle` from `first_index` on.
    pub fn add_posts(&mut self, tangle: &TangleId, first_index: u32, posts: &[VerifiedPost]) {
        if posts.len() > MAX_BATCH_POSTS {
            return;
        }
        // The body of a detached post may be stored apart from it.
        let is_whole = |post: &VerifiedPost| !post.kind().is_control() && !post.body().is_detached();
        for (index, post) in (first_index..).zip(posts).filter(|(_, post)| is_whole(post)) {
            if self.0.len() == MAX_RECENT_PAYLOADS {
                self.0.pop_front();
            }
            self.0.push_back((*tangle, index, (post.signature(), post.body().clone())));
        }
    }

    /// Must precede any change of the tangle's log other than an append.
    pub fn remove_tangle(&mut self, tangle: &TangleId) {
        self.0.retain(|(other, ..)| other != tangle);
    }

    fn find_payload(&self, tangle: &TangleId, index: u32) -> Option<&Payload> {
        let found = self.0.iter().find(|(other, other_index, _)| *other_index == index && other == tangle);
        found.map(|(.., payload)| payload)
    }
}

impl Store {
    /// Returns the payloads of the durable entries at the ascending `indexes`, if all are recent and none can be withheld or
    /// erased. The tangle's changes must have been applied.
    pub(super) fn find_recent_payloads(&self, tangle: &TangleId, indexes: &[u32]) -> Option<Vec<Payload>> {
        let (recent, first_index) = (&self.graph_cache.recent_payloads, *indexes.first()?);
        if indexes.len() > MAX_BATCH_POSTS {
            return None;
        }
        let payloads =
            indexes.iter().map(|&index| recent.find_payload(tangle, index).cloned()).collect::<Option<_>>()?;
        let number = self.tangles.get(tangle)?.number?;
        let is_served = first_index >= self.get_indexed(tangle)?.withheld_end_index
            && self.content.pending_blobs.get_snapshot(number).is_none()
            && self.list_pending_erasures(number).indexes.is_empty();
        is_served.then_some(payloads)
    }

    /// Ends a turn. An erasure takes several, so it is pending for as long as its entry's payload is here.
    pub(super) fn expire_recent_payloads(&mut self) {
        let mut recent = std::mem::take(&mut self.graph_cache.recent_payloads);
        recent.0.retain(|(tangle, index, _)| *index >= self.get_durable_count(tangle));
        self.graph_cache.recent_payloads = recent;
    }
}
