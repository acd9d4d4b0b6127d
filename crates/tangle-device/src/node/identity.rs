//! The person's identity log, and what the device derives from it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tangle_core::{
    CascadeRecord, Graph, IdentityId, KeyLevel, KeyProof, Kind, Post, PostId, Principal, PrincipalError, PublicKey,
    TangleId, VerifiedPost,
};
use tangle_sync::{ControlMessage, Hello, Salt};

use crate::contact::{encode_contact_ticket, encode_excerpt};
use crate::profile::{ProfileRecord, get_display_name};

/// A copy of the identity log, because composing needs it beside a feed's graph, and its derived values.
pub(crate) struct IdentityState {
    pub id: IdentityId,
    pub log: Graph,
    pub principal: Result<Principal, PrincipalError>,
    /// Whether the device's key was added as an app key, even if it is revoked.
    pub is_app: bool,
    pub name: Option<String>,
    /// The feed lists that the recovery key has named. There are several only after a recovery that knew of none.
    pub feed_lists: Vec<TangleId>,
    pub personal_feed: Option<TangleId>,
    /// The recovery key, if it added this device's key and thus signed its posts on this device.
    pub local_recovery_key: Option<PublicKey>,
    /// The signer of each `revoke_key`.
    pub revocations: BTreeMap<PostId, PublicKey>,
    pub cascade_records: Vec<CascadeRecord>,
    pub key_proof: Option<KeyProof>,
    /// An excerpt of the log that proves this device's key.
    pub encoded_log: Bytes,
    pub contact: String,
}

/// Returns the record that `post` is, if any.
pub(super) fn decode_cascade_record(post: &VerifiedPost) -> Option<CascadeRecord> {
    let body = (*post.kind() == Kind::IdentityMerge).then(|| ProfileRecord::decode(post))?;
    (body.endorsed_cascades.is_some() || !body.cascade_keys.is_empty()).then(|| CascadeRecord {
        id: post.id(),
        identity: post.tangle(),
        signer: post.header().key,
        keys: body.cascade_keys.iter().filter_map(|key| key.parse().ok()).collect(),
        admins: Vec::new(),
        endorsed_ids: body.endorsed_cascades.unwrap_or_default(),
        is_local: false,
    })
}

impl IdentityState {
    pub fn new(log: Graph, key: &PublicKey) -> Self {
        let id = log.tangle();
        let posts: Vec<Post> = log.list_identity_posts(&id).into_iter().map(|post| post.into_post()).collect();
        let recovery_key = log.get_root().map(|root| root.header().key);
        let recovery_posts = || posts.iter().filter(|post| Some(post.header().key) == recovery_key);
        let mut records: Vec<_> =
            recovery_posts().map(|post| (post.header().timestamp, ProfileRecord::decode(post))).collect();
        records.sort_by_key(|(timestamp, record)| (*timestamp, record.feed_list));
        let is_added_by_recovery =
            recovery_posts().any(|post| matches!(post.kind(), Kind::AddKey { key: added, .. } if added == key));
        let is_app = posts
            .iter()
            .any(|post| matches!(post.kind(), Kind::AddKey { key: added, level: KeyLevel::App, .. } if added == key));
        let revocations = posts.iter().filter(|post| post.kind().is_revocation());
        let encoded_log = encode_excerpt(&log, key);
        // A new device holds its `add_key` until the rest of a long log has arrived.
        let find_held_proof = || {
            let held_posts = log.list_held_posts().into_iter().map(Post::from);
            KeyProof::from_posts(&Vec::from_iter(posts.iter().cloned().chain(held_posts)), key)
        };
        Self {
            id,
            principal: log.get_principal(key),
            is_app,
            name: get_display_name(&log, &id),
            feed_lists: records.iter().filter_map(|(_, record)| record.feed_list).collect(),
            personal_feed: records.iter().find_map(|(_, record)| record.personal_feed),
            local_recovery_key: recovery_key.filter(|_| is_added_by_recovery),
            revocations: revocations.map(|post| (post.id(), post.header().key)).collect(),
            cascade_records: log.iterate_identity_posts(&id).filter_map(decode_cascade_record).collect(),
            contact: encode_contact_ticket(&encoded_log),
            key_proof: KeyProof::from_log(&log, key).or_else(find_held_proof),
            encoded_log,
            log,
        }
    }

    pub fn create_hello(&self, roster_version: u64, salt: Salt) -> ControlMessage {
        let hello = Hello::new(Some(self.id), self.key_proof.as_ref(), roster_version, salt);
        ControlMessage::Hello(Hello { features: hello.features.union(tangle_sync::Features::RELAY_PROBES), ..hello })
    }

    pub fn is_revoked(&self) -> bool {
        self.principal == Err(PrincipalError::Revoked)
    }

    /// Returns the level of the device's key while it is live.
    pub fn get_level(&self) -> Option<KeyLevel> {
        self.principal.as_ref().ok().map(|principal| principal.level)
    }

    /// Tells whether the key is live and acts as the person in every feed.
    pub fn is_live_device(&self) -> bool {
        matches!(self.get_level(), Some(KeyLevel::Standard | KeyLevel::Manage))
    }
}
