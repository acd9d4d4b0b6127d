//! The feeds of this relay in which each identity has signed a post.
//!
//! A stolen device can use a role that its owner's feed list never names, so a device that revokes a key asks all relays. Only
//! the identity's own posts make an entry, so nobody else can make its devices download a feed.
//!
//! Values stay in memory and requests are rare, so each feed has a packed list of author prefixes, and a request scans them all.

use std::collections::BTreeSet;
use std::ops::Range;
use std::task::Poll;

use tangle_core::{Graph, IdentityId, TangleId};
use tangle_store::{Store, StoreError};

use crate::limits::{AUTHOR_SCAN_STEPS_PER_TICK, MAX_LISTED_AUTHOR_FEEDS};
use crate::values::{read_value, write_value};

/// The feed and the chunk's number follow it. The value has up to `CHUNK_AUTHOR_COUNT` author prefixes.
const CHUNK_PREFIX: &[u8] = b"relay/authors/";
/// The value is the greatest tangle that may have posts of an earlier release without entries, or `None`.
const SCAN_KEY: &[u8] = b"relay/author_scan";
/// The index of an earlier build, which had only the admins.
const OBSOLETE_PREFIX: &[u8] = b"relay/admin_feeds/";
/// A new author rewrites one chunk.
const CHUNK_AUTHOR_COUNT: usize = 128;
/// A parked step reads its chains again.
const CHAINS_PER_SCAN_STEP: u32 = 128;

/// An identity is a hash, so a stranger needs 2^64 attempts for the prefix of a given one.
type AuthorPrefix = [u8; 8];

fn get_author_prefix(identity: &IdentityId) -> AuthorPrefix {
    *identity.0.first_chunk().expect("an identity has 32 bytes")
}

/// Everyone owns some feeds that nobody else can read.
fn has_other_readers(graph: &Graph) -> bool {
    graph.is_feed() && (graph.is_public() || graph.get_granted_identity_count() > 1)
}

/// Adds the authors of the committed entries `range` of `tangle`.
pub(super) fn index_authors(store: &mut Store, tangle: &TangleId, range: Range<u32>) -> Result<(), StoreError> {
    let list_authors = |graph: &Graph| {
        if !has_other_readers(graph) {
            return Vec::new();
        }
        let range = range.start..range.end.min(graph.len());
        // The owner's first posts precede the first grant.
        let owner = graph
            .iterate_control_posts(range.clone())
            .next()
            .and_then(|_| graph.get_root())
            .map(|root| root.identity());
        range
            .filter(|&index| graph.is_first_post_of_key(index))
            .map(|index| graph.get_author(index).0)
            .chain(owner)
            .collect()
    };
    let authors = store.read_graph(tangle, list_authors)?;
    add_authors(store, tangle, &authors);
    Ok(())
}

fn add_authors(store: &mut Store, feed: &TangleId, authors: &[IdentityId]) {
    if authors.is_empty() {
        return;
    }
    let key_prefix = [CHUNK_PREFIX, &feed.0].concat();
    let create_key = |number: usize| [&key_prefix[..], &(number as u32).to_be_bytes()].concat();
    // Most feeds have one chunk, and listing the values takes ten times as long as getting one.
    let first_chunk = store.get_value(&create_key(0)).unwrap_or_default();
    let chunks = match first_chunk.len() / size_of::<AuthorPrefix>() + authors.len() <= CHUNK_AUTHOR_COUNT {
        true => vec![(&[][..], first_chunk)],
        false => store.list_values(&key_prefix),
    };
    let mut prefixes = Vec::from_iter(chunks.iter().flat_map(|(_, chunk)| chunk.as_chunks().0).copied());
    let (stored_count, mut new_prefixes) = (prefixes.len(), BTreeSet::from_iter(authors.iter().map(get_author_prefix)));
    prefixes.iter().for_each(|prefix| _ = new_prefixes.remove(prefix));
    prefixes.extend(new_prefixes);
    for (number, chunk) in prefixes.chunks(CHUNK_AUTHOR_COUNT).enumerate().skip(stored_count / CHUNK_AUTHOR_COUNT) {
        // The record that these entries are unprocessed ends with the same commit.
        store.put_value_deferred(&create_key(number), chunk.as_flattened().to_vec());
    }
}

/// Lists the feeds of `identity`, and deletes the chunks of all feeds that this relay has dropped.
pub(super) fn list_feeds(store: &mut Store, identity: &IdentityId) -> Vec<TangleId> {
    let (prefix, mut feeds, mut obsolete_keys) = (get_author_prefix(identity), Vec::new(), Vec::new());
    for (key, chunk) in store.list_values(CHUNK_PREFIX) {
        let Some(feed) = key[CHUNK_PREFIX.len()..].first_chunk().copied().map(TangleId::from_bytes) else { continue };
        if !store.contains_tangle(&feed) {
            obsolete_keys.push(key.to_vec());
        } else if feeds.len() < MAX_LISTED_AUTHOR_FEEDS && chunk.as_chunks().0.contains(&prefix) {
            feeds.push(feed);
        }
    }
    obsolete_keys.iter().for_each(|key| store.delete_value(key));
    feeds
}

/// Indexes the tangles that an earlier release has stored, once.
#[derive(Default)]
pub(super) struct InitialScan {
    /// Ascending. The last is read first.
    tangles: Vec<TangleId>,
    /// The chains of the last tangle that have been read.
    chain_count: u32,
}

impl InitialScan {
    pub fn load(store: &mut Store) -> Self {
        let obsolete_keys = Vec::from_iter(store.list_values(OBSOLETE_PREFIX).into_iter().map(|(key, _)| key.to_vec()));
        obsolete_keys.iter().for_each(|key| store.delete_value(key));
        let last_tangle: Option<TangleId> =
            read_value(store, SCAN_KEY).unwrap_or(Some(TangleId::from_bytes([0xff; 32])));
        let mut tangles = last_tangle.map_or_else(Vec::new, |_| store.list_tangles());
        tangles.retain(|tangle| Some(*tangle) <= last_tangle);
        tangles.sort_unstable();
        if tangles.is_empty() && last_tangle.is_some() {
            write_value(store, SCAN_KEY, &None::<TangleId>);
        }
        Self { tangles, chain_count: 0 }
    }

    /// Runs once a tick, and after each load. It skips a tangle that cannot be read, which a repair commits again.
    pub fn advance(&mut self, store: &mut Store) {
        for _ in 0..AUTHOR_SCAN_STEPS_PER_TICK {
            let Some(&tangle) = self.tangles.last() else { return };
            let range = self.chain_count..self.chain_count + CHAINS_PER_SCAN_STEP;
            let read = |graph: &Graph| list_chain_authors(graph, range.clone());
            let Poll::Ready(result) = store.try_read(|store| store.read_graph(&tangle, read)) else { return };
            let (authors, has_more_chains) = result
                .inspect_err(|error| tracing::warn!(%tangle, %error, "cannot index the authors of a feed"))
                .unwrap_or_default();
            add_authors(store, &tangle, &authors);
            self.chain_count = if has_more_chains { range.end } else { 0 };
            if !has_more_chains {
                self.tangles.pop();
                if self.tangles.len().is_multiple_of(AUTHOR_SCAN_STEPS_PER_TICK) {
                    write_value(store, SCAN_KEY, &self.tangles.last());
                }
            }
        }
    }
}

/// Returns the authors of the chains `range`, and whether more chains follow.
fn list_chain_authors(graph: &Graph, range: Range<u32>) -> (Vec<IdentityId>, bool) {
    if !has_other_readers(graph) {
        return Default::default();
    }
    let has_more_chains = graph.get_chain(range.end).is_some();
    let chains = range.map_while(|index| graph.get_chain(index)).filter(|chain| !chain.is_linked);
    (chains.map(|chain| graph.get_author(chain.tip).0).collect(), has_more_chains)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tangle_store::{MemoryDisk, StoreOptions};

    use super::*;

    #[test]
    fn each_author_takes_8_bytes_once_and_a_dropped_feed_none() {
        let store = &mut Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_relay()).unwrap();
        store.run_until_idle().unwrap();
        let feed = TangleId::from_bytes([1; 32]);
        let authors = Vec::from_iter(
            (0..300u32).map(|seed| blake3::hash(&seed.to_le_bytes())).map(|hash| IdentityId::from_bytes(hash.into())),
        );
        [0..1, 0..128, 100..129, 50..300, 0..300]
            .into_iter()
            .for_each(|range| add_authors(store, &feed, &authors[range]));
        store.run_until_idle().unwrap();
        let first_key = [CHUNK_PREFIX, &feed.0, &[0; 4]].concat();
        assert!(store.is_value_uncommitted(&first_key), "the index has caused a commit of its own");
        let chunks = Vec::from_iter(store.list_values(CHUNK_PREFIX).into_iter().map(|(_, chunk)| chunk));
        assert_eq!(Vec::from_iter(chunks.iter().map(|chunk| chunk.len())), [1024, 1024, 44 * 8]);
        let prefixes = BTreeSet::from_iter(chunks.concat().as_chunks::<8>().0.iter().copied());
        assert_eq!(prefixes, authors.iter().map(get_author_prefix).collect());
        assert_eq!((list_feeds(store, &authors[0]), store.list_values(CHUNK_PREFIX).len()), (Vec::new(), 0));
    }
}
