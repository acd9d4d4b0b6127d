//! Each identity's **sponsor**: the vouched admin who gave it a role. An identity is **vouched for** if its sponsors lead to the operator.

use smallvec::SmallVec;
use tangle_core::IdPrefix;
use tangle_store::Store;

use super::decision::{is_blocked, is_vouched_by_operator};
use super::table::{Layout, Table};
use crate::limits::{MAX_SPONSOR_DEPTH, MAX_SPONSORED_IDENTITIES};

/// A record has the identity's prefix, a version and the sponsor's prefix.
pub(super) const LAYOUT: Layout = Layout {
    prefix: b"relay/sponsors/",
    bucket_count: 1 << 14,
    key_bytes: 8,
    record_bytes: 17,
    max_bucket_records: 4096,
    max_records: MAX_SPONSORED_IDENTITIES,
    max_direct_bytes: 128,
    reserved_key: None,
};

/// The sponsor of those whose identity logs an earlier release has stored. It wins over all others of its version.
pub(super) const EARLIER_RELEASE: IdPrefix = [u8::MAX; 8];

/// An identity, its sponsor, and so on. It ends before an identity that the operator has vouched for, so that one's is empty.
pub(super) type Chain = SmallVec<[IdPrefix; 8]>;

/// Returns the version and the sponsor.
fn find_record(table: &Table, store: &Store, identity: &IdPrefix) -> Option<(u8, IdPrefix)> {
    let record = table.find_record(store, identity)?;
    Some((record[LAYOUT.key_bytes], *record.last_chunk()?))
}

pub(super) fn find_sponsor(table: &Table, store: &Store, identity: &IdPrefix) -> Option<IdPrefix> {
    find_record(table, store, identity).map(|(_, sponsor)| sponsor)
}

pub(super) fn create_record(identity: &IdPrefix, version: u8, sponsor: &IdPrefix) -> Vec<u8> {
    [&identity[..], &[version], sponsor].concat()
}

/// Returns the record that replaces the sponsor of `identity`, unless its versions are used up.
pub(super) fn create_next_record(
    table: &Table,
    store: &Store,
    identity: &IdPrefix,
    sponsor: &IdPrefix,
) -> Option<Vec<u8>> {
    let version = find_record(table, store, identity).map_or(Some(0), |(version, _)| version.checked_add(1))?;
    Some(create_record(identity, version, sponsor))
}

/// Returns `None` if `identity` is not vouched for: its sponsors end, form a cycle, or include a blocked identity.
pub(super) fn find_chain(table: &Table, store: &Store, mut identity: IdPrefix) -> Option<Chain> {
    let mut chain = Chain::new();
    while chain.len() <= MAX_SPONSOR_DEPTH && !is_blocked(store, &identity) {
        if identity == EARLIER_RELEASE || is_vouched_by_operator(store, &identity) {
            return Some(chain);
        }
        chain.push(identity);
        identity = find_sponsor(table, store, &identity)?;
    }
    None
}
