//! Groups the log by signing key, for reconciliation.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Graph;
use super::log::NewEntry;
use crate::authorization::{Authority, NONE, get_present};
use crate::paging::{PagedTable, Row, Table};
use crate::{IdentityId, PostId, PublicKey};

/// The posts of one tangle that are signed under one key grant, in log order.
///
/// An honest device has its previous post in each post's past, so every peer holds a prefix of the same sequence.
/// Validity does not require that: a key may fork its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Chain {
    /// The posts' `key_proof`. An `identity_root` belongs to the chain that names it.
    pub key_proof: PostId,
    /// Whether these are identity posts in a feed's log.
    pub is_linked: bool,
    pub length: u32,
    /// The log index of the last post.
    pub tip: u32,
    pub tip_timestamp: u64,
}

/// A chain's `key_proof` and `is_linked`.
type ChainName = (PostId, bool);

impl Row for ChainName {
    const PAGE_ROW_COUNT: u32 = 128;
}

/// The part of a chain that each post changes. It is apart from the name so that fewer bytes are written again.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ChainEnd {
    length: u32,
    tip: u32,
    tip_timestamp: u64,
}

impl Row for ChainEnd {
    const PAGE_ROW_COUNT: u32 = 64;
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ChainIndex {
    names: Table<ChainName>,
    ends: Table<ChainEnd>,
}

impl ChainIndex {
    /// Returns the last post under `key_grant`. It reads all that `append_entry` does for the next one.
    pub fn find_tip(&self, key_grant: u32, is_linked: bool, authority: &Authority) -> Option<u32> {
        let chain = get_present(authority.get_grant(key_grant).chain_indexes[usize::from(is_linked)]);
        if chain.is_none() {
            authority.get_grant_control(key_grant);
        }
        Some(self.ends.get(chain?).tip)
    }

    /// Records log entry `index`, and returns its predecessor or [`NONE`].
    pub fn append_entry(&mut self, index: u32, entry: &NewEntry, authority: &mut Authority) -> u32 {
        let is_linked = entry.kind.is_linked();
        let key_grant = get_present(entry.proofs.key_grant)
            .or_else(|| authority.get_key_grant(entry.kind.get_control()?))
            .expect("only an identity_root has no key_proof, and it grants its own key");
        let mut chain = authority.get_grant(key_grant).chain_indexes[usize::from(is_linked)];
        if chain == NONE {
            chain = self.names.push((authority.get_grant_control(key_grant).id, is_linked));
            self.ends.push(ChainEnd { length: 0, tip: NONE, tip_timestamp: 0 });
            authority.grants.get_mut(key_grant).chain_indexes[usize::from(is_linked)] = chain;
        }
        let end = self.ends.get_mut(chain);
        std::mem::replace(end, ChainEnd { length: end.length + 1, tip: index, tip_timestamp: entry.timestamp }).tip
    }

    pub fn list_tables(&mut self) -> [&mut dyn PagedTable; 2] {
        [&mut self.names, &mut self.ends]
    }

    pub fn estimate_changed_bytes(&self) -> usize {
        self.names.estimate_changed_bytes() + self.ends.estimate_changed_bytes()
    }
}

impl Graph {
    /// Returns the chains that partition the log, in the order of their first posts. It reads a row for each.
    pub fn list_chains(&self) -> Vec<Chain> {
        let mut chains = Vec::with_capacity(self.chains.ends.len() as usize);
        chains.extend(self.iterate_chains());
        chains
    }

    /// Iterates over the result of [`Graph::list_chains`].
    pub fn iterate_chains(&self) -> impl Iterator<Item = Chain> {
        (0..self.chains.ends.len()).map_while(|index| self.get_chain(index))
    }

    /// Returns element `index` of [`Graph::list_chains`].
    #[inline]
    pub fn get_chain(&self, index: u32) -> Option<Chain> {
        let (key_proof, is_linked) = *(index < self.chains.names.len()).then(|| self.chains.names.get(index))?;
        let ChainEnd { mut length, mut tip, mut tip_timestamp } = *self.chains.ends.get(index);
        while tip >= self.visible_count {
            tip = self.get_chain_predecessor(tip)?;
            (length, tip_timestamp) = (length - 1, self.get_timestamp(tip));
        }
        Some(Chain { key_proof, is_linked, length, tip, tip_timestamp })
    }

    /// Returns the post before `index` in its chain, or `None` for the first.
    pub fn get_chain_predecessor(&self, index: u32) -> Option<u32> {
        get_present(self.log.get_entry(index).chain_predecessor)
    }

    /// Tells whether entry `index` starts a chain, and is no identity post in a feed's log.
    pub fn is_first_post_of_key(&self, index: u32) -> bool {
        self.get_chain_predecessor(index).is_none() && !self.log.get_entry(index).kind.is_linked()
    }

    /// Iterates backwards over the posts of the graph's own tangle under `key_grant`, down to index `minimum`.
    fn iterate_own_chain(&self, key_grant: u32, minimum: u32) -> impl Iterator<Item = u32> {
        let tip = self.chains.find_tip(key_grant, false, &self.authority).filter(|&tip| tip >= minimum);
        let get_next = move |&index: &u32| self.get_chain_predecessor(index).filter(|&next| next >= minimum);
        std::iter::successors(tip, get_next).skip_while(|&index| index >= self.len())
    }

    /// Returns the key's last post in this tangle's log.
    pub fn get_latest_post(&self, identity: &IdentityId, key: &PublicKey) -> Option<u32> {
        self.iterate_key_grants(identity, key).filter_map(|grant| self.iterate_own_chain(grant, 0).next()).max()
    }

    /// Iterates over the posts of the graph's own tangle that `identity` signed.
    pub(crate) fn iterate_posts_by(&self, identity: &IdentityId) -> impl Iterator<Item = u32> {
        let controls = self.list_identity_controls(identity).into_iter();
        let key_grants = controls.filter_map(|control| self.authority.get_key_grant(control));
        key_grants.flat_map(|grant| self.iterate_own_chain(grant, 0))
    }

    /// Lists the `content` posts of `identity` from entry `first_index` on, ascending. It visits no other posts.
    pub fn list_content_by(&self, identity: &IdentityId, first_index: u32) -> Vec<u32> {
        let controls = self.list_identity_controls(identity).into_iter();
        let key_grants = controls.filter_map(|control| self.authority.get_key_grant(control));
        let posts = key_grants.flat_map(|grant| self.iterate_own_chain(grant, first_index));
        let mut indexes = Vec::from_iter(posts.filter(|&index| self.is_content(index)));
        indexes.sort_unstable();
        indexes
    }

    /// Returns the number of `content` posts among the entries `range` that `identity` did not write. It visits only
    /// the posts of that identity from the start of `range` on.
    pub fn count_content_by_others(&self, identity: &IdentityId, range: Range<u32>) -> u32 {
        let controls = self.list_identity_controls(identity).into_iter();
        let key_grants = controls.filter_map(|control| self.authority.get_key_grant(control));
        let own_posts = key_grants.flat_map(|grant| self.iterate_own_chain(grant, range.start));
        let own_count = own_posts.filter(|&index| index < range.end && self.is_content(index)).count();
        self.count_content(range) - own_count as u32
    }
}
