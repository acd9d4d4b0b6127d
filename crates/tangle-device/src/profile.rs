//! The bodies of identity-log posts: the person's name, the keys' names and the location of the feed list.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::encryption::KeyRecord;
use tangle_core::{Graph, IdentityId, Kind, Post, PostId, Signature, TangleId};

/// The JSON in the body of an `add_key` or `identity_merge`, after any [`KeyRecord`]. Unknown fields are ignored, so that
/// later versions can add some.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProfileRecord {
    /// In an `identity_merge`, the person's display name; in an `add_key`, the name of the device or application.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Counts only in a post of the recovery key, so that a stolen key cannot redirect a recovery.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub feed_list: Option<TangleId>,
    /// The signature of the feed list's root, whose other fields follow from the `add_key` before this post.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub feed_list_signature: Option<Signature>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub personal_feed: Option<TangleId>,
    /// In an `identity_merge`, the keys against which its signer runs a cascade.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cascade_keys: Vec<String>,
    /// Makes an `identity_merge` a cascade record. It lists the earlier records that stay in force without a live signer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endorsed_cascades: Option<Vec<PostId>>,
    /// In an `identity_merge`, a post of the feed list that unblocks someone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unblock: Option<PostId>,
    /// In an `identity_merge`, a sealed value that suspends or resumes a conversation in the person's apps.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub app_access: Option<String>,
}

impl ProfileRecord {
    pub fn with_name(name: Option<&str>) -> Self {
        Self { name: name.map(str::to_owned), ..Self::default() }
    }

    /// Returns an empty record for a body that is not one.
    pub fn decode(post: &Post) -> Self {
        serde_json::from_slice(KeyRecord::split_body(post.body().bytes_or_empty()).1).unwrap_or_default()
    }

    pub fn encode(&self) -> Bytes {
        if *self == Self::default() {
            return Bytes::new();
        }
        serde_json::to_vec(self).expect("a record has only string fields").into()
    }
}

/// Returns the name in the body of an identity post.
pub fn decode_name(post: &Post) -> Option<String> {
    ProfileRecord::decode(post).name
}

/// Returns the personal feed that the recovery key of `identity` has named in `graph`.
pub(crate) fn find_personal_feed(graph: &Graph, identity: &IdentityId) -> Option<TangleId> {
    let recovery_key = graph.list_keys(identity).first()?.key;
    let posts = graph.iterate_identity_posts(identity).filter(|post| post.header().key == recovery_key);
    let feeds = posts.filter_map(|post| Some((post.header().timestamp, ProfileRecord::decode(post).personal_feed?)));
    feeds.min().map(|(_, feed)| feed)
}

/// Returns the display name that the posts of `identity` in `graph` give: the last in display order, which follows
/// causality, of those that are not concurrent with the revocation of their key.
pub fn get_display_name(graph: &Graph, identity: &IdentityId) -> Option<String> {
    let names = iterate_display_names(graph, identity);
    names.max_by(|left, right| graph.compare_display_order(left.0, right.0)).map(|(_, name)| name)
}

/// Iterates over the present and former display names of `identity`, each with the log index of its post.
pub(crate) fn iterate_display_names(graph: &Graph, identity: &IdentityId) -> impl Iterator<Item = (u32, String)> {
    let posts = graph.list_identity_posts(identity).into_iter();
    posts
        .filter(|post| matches!(post.kind(), Kind::IdentityMerge))
        .filter_map(|post| Some((graph.get_index(&post.id())?, decode_name(&post)?)))
        .filter(|(index, _)| !graph.is_concurrent_with_key_revocation(*index))
}
