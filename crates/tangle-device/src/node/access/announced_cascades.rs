//! The cascades against keys, as identity logs record them for other devices.
//!
//! Such a record removes nobody. It only keeps the grants of those keys from sparing the subjects of another cascade.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::limits::MAX_SUBJECTS;
use tangle_core::{Graph, IdentityId, Issuers, Kind, PublicKey};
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

/// The keys of the cascades that one feed links, by the identity and the key that signed them.
pub(super) struct AnnouncedCascades(BTreeMap<(IdentityId, PublicKey), Vec<PublicKey>>);

impl AnnouncedCascades {
    /// A thief could name a retired device, so it omits the signers that `feed` or `own_log` revokes, and those that a
    /// cascade against `issuers` would.
    pub fn from_feed(feed: &Graph, own_log: &Graph, issuers: &[Issuers]) -> Self {
        let mut suspect_keys = BTreeSet::new();
        for issuers in issuers {
            if let Issuers::Keys { keys, trusted_key, .. } = issuers {
                let added_keys = own_log.list_keys_added_by(keys, trusted_key).into_iter().map(|info| info.key);
                suspect_keys.extend(added_keys.chain(keys.iter().copied()));
            }
        }
        let mut cascades = BTreeMap::<_, Vec<_>>::new();
        for post in feed.iterate_control_posts(0..feed.len()).filter(|post| *post.kind() == Kind::IdentityMerge) {
            let (identity, signer) = (post.tangle(), post.header().key);
            let is_suspect = identity == own_log.tangle()
                && (suspect_keys.contains(&signer) || own_log.get_principal(&signer).is_err());
            if !is_suspect && feed.has_been_admin(&identity) && feed.find_write_revocation(&identity, &signer).is_none()
            {
                for key in ProfileRecord::decode(post).cascade_keys.iter().filter_map(|key| key.parse().ok()) {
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
