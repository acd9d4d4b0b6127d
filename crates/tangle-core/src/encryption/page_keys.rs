//! Finds the key posts with which a member opens an epoch of a feed of format 2, without the feed's other control posts.

use std::collections::{BTreeMap, BTreeSet, btree_map};

use super::{Audience, KeyPost, LINK_BYTES};
use crate::{Graph, IdentityId, Kind, PostFormat, PostId};

/// The control and `merge` posts after a grant that are searched for its shares. They follow a batch of grants.
const MAX_SEARCHED_POSTS: usize = 2048;
/// The same, after the first share that was found.
const MAX_SHARE_DISTANCE: usize = 4;
/// The announcements whose links are followed.
const MAX_VISITED_EPOCHS: usize = 32;

impl Graph {
    /// Returns the body of entry `index` if that is a key post of format 2.
    pub fn get_key_post(&self, index: u32) -> Option<KeyPost> {
        let post = self.get_control_post(index).filter(|post| *post.kind() == Kind::ControlMerge)?;
        KeyPost::decode(post.body().bytes()?)
    }

    pub fn is_private_epoch(&self, index: u32) -> bool {
        matches!(self.get_key_post(index), Some(KeyPost::PrivateEpoch { .. }))
    }

    /// Tells whether `id` is a post of format 2 that names an epoch whose announcement is not in the log.
    pub fn lacks_epoch(&self, id: &PostId) -> bool {
        let find_epoch = || self.get_references(self.get_index(id)?)?.epoch;
        self.format() == PostFormat::V2 && find_epoch().is_some_and(|epoch| !self.contains_control(&epoch))
    }

    /// Lists, for each of the announcements `epochs` that `reader` can open, the key posts that this takes: one with an
    /// envelope for `reader`, and the announcements from there along the links. Epochs that need a long search are left out.
    pub fn list_key_paths(&self, reader: &IdentityId, epochs: &BTreeSet<u32>) -> Vec<Vec<u32>> {
        // By announcement: the key post that opens it, unless it has the envelope itself.
        let mut sources = BTreeMap::new();
        sources.extend(epochs.iter().filter(|&&epoch| self.is_sealed_to(epoch, reader)).map(|&epoch| (epoch, None)));
        if let Some(&min_index) = epochs.iter().find(|epoch| !sources.contains_key(epoch)) {
            self.list_first_envelopes(reader)
                .into_iter()
                .for_each(|(epoch, share)| _ = sources.entry(epoch).or_insert(share));
            let mut unvisited = BTreeSet::from_iter(sources.keys().copied());
            for _ in 0..MAX_VISITED_EPOCHS {
                let Some(later) = unvisited.pop_last() else { break };
                for &earlier in self.get_linked_epochs(later).iter().filter(|&&earlier| earlier >= min_index) {
                    if let btree_map::Entry::Vacant(entry) = sources.entry(earlier) {
                        entry.insert(Some(later));
                        unvisited.insert(earlier);
                    }
                }
            }
        }
        let list_path = |&epoch: &u32| std::iter::successors(Some(epoch), |index| *sources.get(index)?).collect();
        epochs.iter().filter(|epoch| sources.contains_key(epoch)).map(list_path).collect()
    }

    fn is_sealed_to(&self, index: u32, reader: &IdentityId) -> bool {
        matches!(self.get_key_post(index), Some(KeyPost::Epoch { .. }))
            && !self.get_past(index).list_audience_members(&Audience::Members(vec![*reader])).is_empty()
    }

    fn get_linked_epochs(&self, index: u32) -> &[u32] {
        let Some(KeyPost::Epoch { parts, .. }) = self.get_key_post(index) else { return &[] };
        let parents = self.get_parents(index);
        &parents[..parents.len().min(parts.common_bytes as usize / LINK_BYTES)]
    }

    /// Lists the epochs that `reader` got after its first live grant, each with its share unless it was announced then.
    fn list_first_envelopes(&self, reader: &IdentityId) -> Vec<(u32, Option<u32>)> {
        let grants =
            self.iterate_role_grants(reader).filter(|&grant| !self.authority.is_cancelled(grant, self.history));
        let grants = Vec::from_iter(grants.map(|grant| self.authority.get_grant_control(grant)));
        let start_index = grants.iter().map(|grant| grant.log_index).min().unwrap_or(self.len());
        let (mut envelopes, mut end_position) = (Vec::new(), MAX_SEARCHED_POSTS);
        for (position, index) in self.iterate_non_content_indexes(start_index..self.len()).enumerate() {
            match self.get_key_post(index) {
                _ if position >= end_position => break,
                Some(KeyPost::Share { target: Some(target), .. }) if grants.iter().any(|grant| grant.id == target) => {
                    envelopes.push((self.get_parents(index)[0], Some(index)));
                    end_position = end_position.min(position + MAX_SHARE_DISTANCE);
                }
                Some(KeyPost::Epoch { .. }) if self.is_sealed_to(index, reader) => {
                    envelopes.push((index, None));
                    break;
                }
                _ => {}
            }
        }
        envelopes
    }
}
