//! The operator's signed decisions: which identities and feeds are blocked, and for which identities it vouches.

use serde::{Deserialize, Serialize};
use tangle_core::{IdPrefix, IdentityId, PublicKey, SecretKey, Signature, SignedRoster, TangleId};
use tangle_store::Store;
use tangle_sync::{Refusal, RefusalCode};

use super::table::Layout;
use crate::limits::{BLOCK_RETRY_DELAY, MAX_DECISIONS};

const DECISION_DOMAIN: &[u8] = b"tangle/decision/v1\0";
/// The ID and the list, which are the key; the key generation and the version, big-endian; `is_listed`; the signer.
const SIGNED_BYTES: usize = 32 + 1 + 2 + 8 + 1 + 32;

/// The key of the [`DecisionFloor`]. Its list is unknown to 5e1c89f8, which only passes the record on. It is the
/// greatest key, so a pull brings it after the decisions that were signed again for it.
const FLOOR_KEY: [u8; 33] = [u8::MAX; 33];

pub(super) const LAYOUT: Layout = Layout {
    prefix: b"relay/decision/",
    bucket_count: 256,
    key_bytes: 33,
    record_bytes: SIGNED_BYTES + 64,
    max_bucket_records: 1024,
    max_records: MAX_DECISIONS,
    max_direct_bytes: usize::MAX,
    reserved_key: Some(&FLOOR_KEY),
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PolicyList {
    BlockedIdentities = 0,
    BlockedFeeds = 1,
    VouchedIdentities = 2,
}

impl PolicyList {
    const ALL: [Self; 3] = [Self::BlockedIdentities, Self::BlockedFeeds, Self::VouchedIdentities];
}

/// Adds `id` to `list`, or removes it. Of two decisions about the same entry, the one of the later key generation
/// holds, and then the one with the higher version. So no decision of a stolen key outranks those of its replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    pub id: TangleId,
    pub list: PolicyList,
    /// The number of key changes in the signer's roster.
    pub key_generation: u16,
    /// The Unix time of the decision in milliseconds, or more if an earlier decision had that.
    pub version: u64,
    pub is_listed: bool,
}

/// The least key generation and version of a valid decision. The operator raises it after signing all listed entries
/// again, which ends a replaced key's decisions and frees the records of withdrawn ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DecisionFloor {
    pub key_generation: u16,
    pub version: u64,
}

impl DecisionFloor {
    /// Returns the record of the floor.
    pub fn sign(&self, operator_key: &SecretKey) -> Vec<u8> {
        sign_record(&FLOOR_KEY, *self, false, operator_key)
    }

    /// Returns the highest floor that admits `record`.
    fn decode(record: &[u8]) -> Option<Self> {
        let (key_generation, rest) = record.get(LAYOUT.key_bytes..)?.split_first_chunk()?;
        Some(Self {
            key_generation: u16::from_be_bytes(*key_generation),
            version: u64::from_be_bytes(*rest.first_chunk()?),
        })
    }

    /// Returns the highest floor among `records` that the operator of `roster` has signed.
    pub(crate) fn decode_signed(records: &[u8], roster: &SignedRoster) -> Self {
        let floors = records.chunks_exact(LAYOUT.record_bytes).filter(|record| record.starts_with(&FLOOR_KEY));
        floors.filter(|record| is_signed(record, roster)).filter_map(Self::decode).max().unwrap_or_default()
    }

    pub(super) fn find_record(store: &Store) -> Option<&[u8]> {
        LAYOUT.iterate_records(store, &FLOOR_KEY).next()
    }

    pub(super) fn read(store: &Store) -> Self {
        Self::find_record(store).and_then(Self::decode).unwrap_or_default()
    }

    pub(super) fn admits(&self, record: &[u8]) -> bool {
        Self::decode(record) >= Some(*self)
    }
}

fn sign_record(key: &[u8], rank: DecisionFloor, is_listed: bool, operator_key: &SecretKey) -> Vec<u8> {
    let (key_generation, version) = (rank.key_generation.to_be_bytes(), rank.version.to_be_bytes());
    let signed = [key, &key_generation, &version, &[is_listed.into()], &operator_key.public_key().0].concat();
    let signature = operator_key.sign(&[DECISION_DOMAIN, &signed].concat());
    [&signed[..], &signature.0].concat()
}

impl Decision {
    /// Returns a decision that the present operator keys of `roster` may sign.
    pub fn new(roster: &SignedRoster, (list, id): (PolicyList, TangleId), version: u64, is_listed: bool) -> Self {
        Self { id, list, key_generation: roster.roster.get_key_changes().len() as u16, version, is_listed }
    }

    /// Returns the record of the decision.
    pub fn sign(&self, operator_key: &SecretKey) -> Vec<u8> {
        sign_record(&[&self.id.0[..], &[self.list as u8]].concat(), self.get_rank(), self.is_listed, operator_key)
    }

    /// Returns the highest floor that admits the decision.
    pub fn get_rank(&self) -> DecisionFloor {
        DecisionFloor { key_generation: self.key_generation, version: self.version }
    }

    /// Returns `None` for a list of a later release. It does not verify the signature.
    fn decode(record: &[u8]) -> Option<Self> {
        let (id, rest) = record.split_first_chunk()?;
        let (&[list], rest) = rest.split_first_chunk()?;
        let (key_generation, rest) = rest.split_first_chunk()?;
        let (version, rest) = rest.split_first_chunk()?;
        Some(Self {
            id: TangleId::from_bytes(*id),
            list: *PolicyList::ALL.get(usize::from(list))?,
            key_generation: u16::from_be_bytes(*key_generation),
            version: u64::from_be_bytes(*version),
            is_listed: *rest.first()? != 0,
        })
    }

    /// Returns the decisions among `records` that the operator of `roster` has signed.
    pub(crate) fn decode_signed(records: &[u8], roster: &SignedRoster) -> Vec<Self> {
        let records = records.chunks_exact(LAYOUT.record_bytes);
        records.filter(|record| is_signed(record, roster)).filter_map(Self::decode).collect()
    }
}

pub(super) fn is_signed(record: &[u8], roster: &SignedRoster) -> bool {
    let verify = || {
        let (signed, signature) = record.split_last_chunk()?;
        let signer = PublicKey(*signed.last_chunk()?);
        let is_operator = match u16::from_be_bytes(*signed.get(LAYOUT.key_bytes..)?.first_chunk()?).checked_sub(1) {
            Some(index) => roster.roster.get_key_changes().get(usize::from(index))?.keys.contains(&signer),
            None => signer == roster.operator_key,
        };
        Some(is_operator && signer.verify(&[DECISION_DOMAIN, signed].concat(), &Signature(*signature)))
    };
    verify().unwrap_or(false)
}

pub(super) fn iterate_decisions(records: &[u8]) -> impl Iterator<Item = Decision> {
    records.chunks_exact(LAYOUT.record_bytes).filter_map(Decision::decode)
}

/// The prefixes of all blocked IDs, and of some unblocked ones. Most IDs then need no search among the vouchings.
#[derive(Default)]
pub(super) struct BlockFilter(foldhash::HashSet<IdPrefix>);

impl BlockFilter {
    pub fn load(store: &Store) -> Self {
        let mut filter = Self::default();
        (0..LAYOUT.bucket_count).for_each(|index| filter.add_records(LAYOUT.read_bucket(store, index)));
        filter
    }

    pub fn add_records(&mut self, records: &[u8]) {
        let is_block = |decision: &Decision| decision.is_listed && decision.list != PolicyList::VouchedIdentities;
        self.0.extend(iterate_decisions(records).filter(is_block).map(|decision| decision.id.get_prefix()));
    }

    pub fn may_be_blocked(&self, id: &TangleId) -> bool {
        self.0.contains(&id.get_prefix())
    }
}

/// Tells whether `list` has an ID that starts with `prefix`.
fn is_listed(store: &Store, list: PolicyList, prefix: &[u8]) -> bool {
    let mut decisions = LAYOUT.iterate_records(store, prefix).filter_map(Decision::decode);
    decisions.any(|decision| decision.list == list && decision.is_listed)
}

pub(super) fn is_blocked(store: &Store, identity: &IdPrefix) -> bool {
    is_listed(store, PolicyList::BlockedIdentities, identity)
}

pub(super) fn is_vouched_by_operator(store: &Store, identity: &IdPrefix) -> bool {
    is_listed(store, PolicyList::VouchedIdentities, identity)
}

pub(crate) fn check_identity(store: &Store, identity: &IdentityId) -> Result<(), Refusal> {
    check_list(store, PolicyList::BlockedIdentities, identity, || {
        format!("the network's operator has blocked identity {identity}; ask the operator to unblock it")
    })
}

pub(super) fn check_feed(store: &Store, feed: &TangleId) -> Result<(), Refusal> {
    check_list(store, PolicyList::BlockedFeeds, feed, || {
        format!("the network's operator has blocked feed {feed}; unfollow it, or ask the operator to unblock it")
    })
}

fn check_list(
    store: &Store,
    list: PolicyList,
    id: &TangleId,
    describe_block: impl FnOnce() -> String,
) -> Result<(), Refusal> {
    match is_listed(store, list, &id.0) {
        true => Err(Refusal::new(RefusalCode::IdentityNotAllowed, describe_block(), BLOCK_RETRY_DELAY)),
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use tangle_core::Roster;

    use super::*;

    #[test]
    fn only_an_unchanged_record_of_the_operator_counts() {
        let [operator_key, other_key] = [1, 2].map(|seed| SecretKey::from_bytes([seed; 32]));
        let relay = tangle_core::RelayInfo::new(other_key.public_key(), "relay:1".to_owned(), String::new());
        let roster = SignedRoster::sign(Roster::new(1, vec![relay]), &operator_key).unwrap();
        let decision = Decision::new(&roster, (PolicyList::BlockedFeeds, [3; 32].into()), 255, true);
        let record = decision.sign(&operator_key);
        assert_eq!(Decision::decode_signed(&record, &roster), [decision]);
        assert!(record < Decision { version: 256, is_listed: false, ..decision }.sign(&operator_key));
        assert!(!is_signed(&decision.sign(&other_key), &roster));
        let next_generation = Decision { key_generation: 1, version: 0, ..decision }.sign(&operator_key);
        assert!(record < next_generation && !is_signed(&next_generation, &roster));
        for index in 0..record.len() {
            let mut changed = record.clone();
            changed[index] ^= 1;
            assert!(!is_signed(&changed, &roster), "byte {index}");
        }
    }
}
