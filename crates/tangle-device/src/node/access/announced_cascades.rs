//! The cascades against keys, as identity logs record them for other devices.
//!
//! Such a record removes nobody. It only keeps the grants of those keys from sparing the subjects of another cascade.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{Graph, IdentityId, Issuers, KeyLevel, Kind, PublicKey, VerifiedPost};
use tangle_store::Store;
use tangle_sync::Time;

use crate::error::log_failure;
use crate::node::Context;
use crate::profile::ProfileRecord;

/// The revocation of `keys` is stored already, so a failure only leaves the cascade unannounced.
pub(super) fn announce_cascade(context: &mut Context, now: Time, keys: &[PublicKey]) {
    for keys in keys.chunks(MAX_SUBJECTS) {
        let record =
            ProfileRecord { cascade_keys: keys.iter().map(PublicKey::to_string).collect(), ..Default::default() };
        let post = |context: &mut Context| context.post_to_identity_log(now, Kind::IdentityMerge, record.encode());
        if let Some(result) = Store::try_step(context, post) {
            log_failure("announce a cascade", result);
        }
    }
}

/// The keys of the own identity log whose records do not count. A thief controls the log's length and the number of feeds,
/// so one value serves all feeds.
pub(super) struct DistrustedKeys {
    /// The keys that a cascade against the issuers would revoke.
    suspect_keys: BTreeSet<PublicKey>,
    /// The keys that the log's records name.
    stolen_keys: BTreeSet<PublicKey>,
}

impl DistrustedKeys {
    fn new(own_log: &Graph, issuers: &[Issuers]) -> Self {
        let mut suspect_keys = BTreeSet::new();
        for issuers in issuers {
            if let Issuers::Keys { keys, trusted_key, .. } = issuers {
                let added_keys = own_log.list_keys_added_by(keys, trusted_key).into_iter().map(|info| info.key);
                suspect_keys.extend(added_keys.chain(keys.iter().copied()));
            }
        }
        Self { suspect_keys, stolen_keys: list_records(own_log).into_iter().flat_map(|(_, keys)| keys).collect() }
    }
}

/// The keys of the cascades that one feed links, by the identity and the key that signed them.
pub(super) struct AnnouncedCascades(BTreeMap<(IdentityId, PublicKey), Vec<PublicKey>>);

impl AnnouncedCascades {
    /// A thief could name a retired device, so it omits the signers that `feed` or `own_log` revokes, unless they were
    /// retired after the record, and those that a cascade against `issuers` would revoke.
    ///
    /// Calls with the same `own_log` and `issuers` can share `key_cache`.
    pub fn from_feed(feed: &Graph, own_log: &Graph, issuers: &[Issuers], key_cache: &OnceCell<DistrustedKeys>) -> Self {
        let mut cascades = BTreeMap::<_, Vec<_>>::new();
        let records = list_records(feed);
        let mut stolen_keys = BTreeSet::new();
        for (post, keys) in &records {
            stolen_keys.extend(keys.iter().map(|key| (post.tangle(), *key)));
        }
        for (post, keys) in records.iter().filter(|(post, _)| feed.has_been_admin(&post.tangle())) {
            let (identity, signer) = (post.tangle(), post.header().key);
            let is_own = identity == own_log.tangle();
            let is_live = feed.find_write_revocation(&identity, &signer).is_none()
                && (!is_own || own_log.get_principal(&signer).is_ok());
            let own_keys = is_own.then(|| key_cache.get_or_init(|| DistrustedKeys::new(own_log, issuers)));
            let is_suspect = |key: &PublicKey| own_keys.is_some_and(|keys| keys.suspect_keys.contains(key));
            let is_stolen = |key: &PublicKey| {
                is_suspect(key)
                    || stolen_keys.contains(&(identity, *key))
                    || own_keys.is_some_and(|keys| keys.stolen_keys.contains(key))
            };
            if !is_suspect(&signer)
                && (is_live || is_signer_retired(if is_own { own_log } else { feed }, post, is_stolen))
            {
                for &key in keys {
                    if feed.find_write_revocation(&identity, &key).is_some() {
                        cascades.entry((identity, signer)).or_default().push(key);
                    }
                }
            }
        }
        Self(cascades)
    }

    pub fn list_issuers(&self) -> Vec<Issuers<'_>> {
        self.0.iter().map(|(&(identity, trusted_key), keys)| Issuers::Keys { identity, keys, trusted_key }).collect()
    }
}

/// Lists the posts of `graph` that announce a cascade, each with its keys.
fn list_records(graph: &Graph) -> Vec<(&VerifiedPost, Vec<PublicKey>)> {
    let merges = graph.iterate_control_posts(0..graph.len()).filter(|post| *post.kind() == Kind::IdentityMerge);
    let parse_keys =
        |post| Vec::from_iter(ProfileRecord::decode(post).cascade_keys.iter().filter_map(|key| key.parse().ok()));
    merges.map(|post| (post, parse_keys(post))).filter(|(_, keys)| !keys.is_empty()).collect()
}

/// Tells whether a device has revoked the signer of `record` after that post, and `is_stolen` selects neither the signer nor a
/// key that added it. A recovery does not say which keys were stolen.
fn is_signer_retired(graph: &Graph, record: &VerifiedPost, is_stolen: impl Fn(&PublicKey) -> bool) -> bool {
    let find_key = |key: &PublicKey| graph.find_key(&record.tangle(), key);
    let signer = find_key(&record.header().key);
    let revocation = signer.as_ref().and_then(|info| graph.get_index(&info.revoked_by?));
    let Some((revocation, record_index)) = revocation.zip(graph.get_index(&record.id())) else { return false };
    let revoker = graph.get_control_post(revocation).and_then(|post| find_key(&post.header().key));
    let mut visited_keys = BTreeSet::new();
    let mut chain =
        std::iter::successors(signer, |info| find_key(&info.added_by)).take_while(|info| visited_keys.insert(info.key));
    graph.is_in_past_of_any(record_index, &[revocation])
        && revoker.is_some_and(|info| info.level != KeyLevel::Recovery)
        && !chain.any(|info| is_stolen(&info.key))
}
