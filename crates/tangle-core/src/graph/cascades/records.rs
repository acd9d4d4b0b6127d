//! Cascade records, which of them are in force, and the bodies with which removals name them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::limits::MAX_PROOF_CHAIN_LENGTH;
use crate::{ControlField, Graph, IdentityId, KeyInfo, Post, PostId, PublicKey};

/// The most records that one record endorses. The oldest come first, so a thief's later records displace none.
const MAX_ENDORSED_RECORDS: usize = 256;

/// An `identity_merge` that starts a cascade, endorses earlier records, or both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CascadeRecord {
    pub id: PostId,
    pub identity: IdentityId,
    /// The keys that `signer` added stay, even if a subject added `signer`.
    pub signer: PublicKey,
    /// The subjects of a cascade against keys. Those of one against admins are in a [`RemovalCause::Subject`] removal.
    pub keys: Vec<PublicKey>,
    /// The subjects of a cascade whose removal has no [`RemovalCause`]. `id` is then that removal.
    pub admins: Vec<IdentityId>,
    pub endorsed_ids: Vec<PostId>,
    /// Whether the person gave the command on the evaluating device.
    pub is_local: bool,
}

/// The body of a `revoke` that belongs to a cascade, with the ID of the cascade's record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RemovalCause {
    /// It removes the admins that the cascade is against.
    Subject(PostId),
    /// It takes the roles that derive from the cascade's subjects.
    Addition(PostId),
}

impl RemovalCause {
    pub fn encode(self) -> Bytes {
        let (field, id) = match self {
            Self::Subject(id) => (ControlField::CascadeSubject, id),
            Self::Addition(id) => (ControlField::CascadeAddition, id),
        };
        field.encode_id(&id)
    }

    pub fn decode(post: &Post) -> Option<Self> {
        let subject = ControlField::CascadeSubject.find_id(post).map(Self::Subject);
        subject.or_else(|| ControlField::CascadeAddition.find_id(post).map(Self::Addition))
    }
}

/// The keys of all identities: the evaluating person's from their log, and the others from a feed's links.
#[derive(Clone, Copy)]
pub(super) struct KeyDirectory<'a> {
    pub identity_log: &'a Graph,
    pub feed: &'a Graph,
}

impl KeyDirectory<'_> {
    pub fn find_key(&self, identity: &IdentityId, key: &PublicKey) -> Option<KeyInfo> {
        self.identity_log.find_key(identity, key).or_else(|| self.feed.find_key(identity, key))
    }

    pub fn is_revoked(&self, identity: &IdentityId, key: &PublicKey) -> bool {
        self.find_key(identity, key).is_none_or(|info| info.revoked_by.is_some())
    }

    /// Returns the first result of `select` for `key` and the keys that added it. Its second argument has the keys that
    /// it has already been called with.
    pub fn search_issuers<T>(
        &self,
        identity: &IdentityId,
        key: &PublicKey,
        select: impl Fn(&KeyInfo, &[PublicKey]) -> Option<T>,
    ) -> Option<T> {
        let (mut visited_keys, mut key) = (Vec::new(), *key);
        while !visited_keys.contains(&key) && visited_keys.len() <= MAX_PROOF_CHAIN_LENGTH {
            let info = self.find_key(identity, &key)?;
            if let Some(result) = select(&info, &visited_keys) {
                return Some(result);
            }
            visited_keys.push(key);
            key = info.added_by;
        }
        None
    }
}

/// Records, indexed by the keys that they name.
pub(super) struct KeySubjects<'a> {
    directory: KeyDirectory<'a>,
    records: BTreeMap<(IdentityId, PublicKey), Vec<&'a CascadeRecord>>,
}

impl<'a> KeySubjects<'a> {
    pub fn new(directory: KeyDirectory<'a>, records: impl IntoIterator<Item = &'a CascadeRecord>) -> Self {
        let mut index = BTreeMap::<_, Vec<_>>::new();
        for record in records {
            record.keys.iter().for_each(|key| index.entry((record.identity, *key)).or_default().push(record));
        }
        Self { directory, records: index }
    }

    /// Returns a record that `is_eligible` and that covers `key`: it names `key`, or a key that added `key` other than
    /// through the record's signer. Only a `request`, which is about to revoke them, covers live keys.
    pub fn find_record(
        &self,
        (identity, key): &(IdentityId, PublicKey),
        request: Option<&CascadeRecord>,
        is_eligible: impl Fn(&CascadeRecord) -> bool,
    ) -> Option<&'a CascadeRecord> {
        if self.records.is_empty() {
            return None;
        }
        let is_revoked = self.directory.is_revoked(identity, key);
        self.directory.search_issuers(identity, key, |info, descendants| {
            let mut records = self.records.get(&(*identity, info.key))?.iter().copied();
            records.rfind(|record| {
                (is_revoked && info.revoked_by.is_some() || request.is_some_and(|request| request.id == record.id))
                    && !descendants.contains(&record.signer)
                    && is_eligible(record)
            })
        })
    }
}

/// Returns those of `records` that are in force, if `request` is signed.
///
/// A record is in force while its signer is live. Afterwards a thief may have signed it, so it needs the endorsement of a live
/// key, and no cascade in force may cover its signer.
pub(super) fn select_records_in_force<'a>(
    directory: KeyDirectory<'a>,
    records: &[&'a CascadeRecord],
    request: Option<&'a CascadeRecord>,
) -> Vec<&'a CascadeRecord> {
    let is_covered = |subjects: &KeySubjects, record: &CascadeRecord| {
        subjects.find_record(&(record.identity, record.signer), request, |_| true).is_some()
    };
    let requested_keys = KeySubjects::new(directory, request);
    let (live, mut endorsed): (Vec<_>, Vec<_>) = records.iter().copied().partition(|record| {
        !directory.is_revoked(&record.identity, &record.signer) && !is_covered(&requested_keys, record)
    });
    let endorsements =
        BTreeSet::from_iter(live.iter().flat_map(|record| record.endorsed_ids.iter().map(|id| (record.identity, id))));
    endorsed.retain(|record| endorsements.contains(&(record.identity, &record.id)));
    let subjects = KeySubjects::new(directory, live.iter().copied().chain(request));
    endorsed.retain(|record| !is_covered(&subjects, record));
    let subjects = KeySubjects::new(directory, endorsed.iter().copied());
    endorsed.retain(|record| !is_covered(&subjects, record));
    [endorsed, live].concat()
}

impl Graph {
    /// In an identity log, returns the IDs that the record of a revocation endorses: those of `records` that stay in force
    /// without a live signer. `request` has the revoked keys. Their own records are among the result unless `is_cascading`.
    pub fn list_endorsed_records(
        &self,
        records: &[CascadeRecord],
        request: &CascadeRecord,
        is_cascading: bool,
    ) -> Vec<PostId> {
        let directory = KeyDirectory { identity_log: self, feed: self };
        let mut records = select_records_in_force(directory, &Vec::from_iter(records), is_cascading.then_some(request));
        records.retain(|record| {
            request.keys.contains(&record.signer) || directory.is_revoked(&record.identity, &record.signer)
        });
        // A cascade revokes all keys that it covers. A record that covers a live key would turn its later retirement into a theft.
        let is_revoked = |key| self.find_key(&self.tangle, key).is_some_and(|info| info.revoked_by.is_some());
        records.retain(|&record| {
            record.keys.iter().all(is_revoked) && self.list_keys_added_by(&record.keys, &record.signer).is_empty()
        });
        records.sort_by_key(|record| self.get_index(&record.id));
        records.iter().map(|record| record.id).take(MAX_ENDORSED_RECORDS).collect()
    }
}
