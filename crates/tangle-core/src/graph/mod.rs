//! The index of one tangle.
#![allow(unused_variables, clippy::todo)]

mod types;

pub use types::*;

use crate::{IdentityId, PostId, PublicKey, Rejection, Role, TangleId, VerifiedPost};

/// One tangle, with the identity posts that it links. `Send`, not `Sync`. Every `u32` is a log index.
#[derive(Clone)]
pub struct Graph(std::cell::Cell<TangleId>);

impl Graph {
    pub fn new(tangle: TangleId) -> Self {
        todo!()
    }
    pub fn tangle(&self) -> TangleId {
        todo!()
    }
    /// Judges, holds or appends the posts, in any order. Held posts are restored through this too.
    pub fn insert(&mut self, posts: Vec<VerifiedPost>) -> InsertOutcome {
        todo!()
    }

    // Restoring: each call appends exactly one entry.
    pub fn reserve(&mut self, entry_count: usize) {
        todo!()
    }
    pub fn restore_content(&mut self, entry: StoredContent<'_>) -> Result<(), RestoreError> {
        todo!()
    }
    pub fn restore_control(&mut self, post: VerifiedPost) -> Result<(), RestoreError> {
        todo!()
    }
    pub fn restore_rejected(&mut self, id: PostId, rejection: Rejection) {
        todo!()
    }
    /// The most recent rejections, oldest first.
    pub fn list_rejected(&self) -> Vec<(PostId, Rejection)> {
        todo!()
    }
    pub fn estimate_memory_bytes(&self) -> usize {
        todo!()
    }

    // The log.
    pub fn len(&self) -> u32 {
        todo!()
    }
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    pub fn is_feed(&self) -> bool {
        todo!()
    }
    pub fn is_public(&self) -> bool {
        todo!()
    }
    pub fn get_root(&self) -> Option<&VerifiedPost> {
        todo!()
    }
    /// Whether the post is in the log or held.
    pub fn contains(&self, id: &PostId) -> bool {
        todo!()
    }
    pub fn get_verdict(&self, id: &PostId) -> Option<Verdict> {
        todo!()
    }
    pub fn get_index(&self, id: &PostId) -> Option<u32> {
        todo!()
    }
    pub fn get_id(&self, index: u32) -> PostId {
        todo!()
    }
    pub fn get_parents(&self, index: u32) -> &[u32] {
        todo!()
    }
    pub fn get_links(&self, index: u32) -> &[u32] {
        todo!()
    }
    pub fn get_timestamp(&self, index: u32) -> u64 {
        todo!()
    }
    pub fn get_author(&self, index: u32) -> (IdentityId, PublicKey) {
        todo!()
    }
    pub fn is_control(&self, index: u32) -> bool {
        todo!()
    }
    pub fn is_content(&self, index: u32) -> bool {
        todo!()
    }
    pub fn get_control_post(&self, index: u32) -> Option<&VerifiedPost> {
        todo!()
    }
    pub fn get_content_count(&self) -> u32 {
        todo!()
    }
    pub fn get_head_count(&self) -> usize {
        todo!()
    }
    pub fn list_heads(&self) -> Vec<u32> {
        todo!()
    }
    /// Ascending, including `indexes`.
    pub fn list_causal_past(&self, indexes: &[u32]) -> Vec<u32> {
        todo!()
    }
    pub fn get_checkpoint(&self, count: u32) -> Checkpoint {
        todo!()
    }
    /// The identity's posts in log order: a whole identity log, or the part that a feed links.
    pub fn list_identity_posts(&self, identity: &IdentityId) -> Vec<VerifiedPost> {
        todo!()
    }
    /// The key's last post in the log.
    pub fn get_latest_post(&self, identity: &IdentityId, key: &PublicKey) -> Option<u32> {
        todo!()
    }

    // Held posts.
    pub fn get_held_count(&self) -> usize {
        todo!()
    }
    pub fn get_held_bytes(&self) -> usize {
        todo!()
    }
    pub fn get_held_post(&self, id: &PostId) -> Option<&VerifiedPost> {
        todo!()
    }
    pub fn list_held_posts(&self) -> Vec<VerifiedPost> {
        todo!()
    }
    pub fn list_missing_ancestors(&self) -> Vec<PostId> {
        todo!()
    }
    pub fn discard_held(&mut self, ids: &[PostId]) {
        todo!()
    }
    /// Over a limit, discards held posts (unknown keys first, then the keys with the most) and returns their IDs.
    pub fn trim_held(&mut self, max_count: usize, max_bytes: usize) -> Vec<PostId> {
        todo!()
    }

    // Access.
    pub fn get_principal(&self, key: &PublicKey) -> Result<Principal, PrincipalError> {
        todo!()
    }
    pub fn get_read_access(&self, principal: &Principal) -> ReadAccess {
        todo!()
    }
    pub fn get_write_status(&self, identity: &IdentityId, key: &PublicKey) -> WriteStatus {
        todo!()
    }
    pub fn can_write(&self, identity: &IdentityId, key: &PublicKey) -> bool {
        todo!()
    }
    pub fn get_role(&self, identity: &IdentityId) -> Option<Role> {
        todo!()
    }
    pub fn list_members(&self) -> Vec<Member> {
        todo!()
    }
    pub fn list_keys(&self, identity: &IdentityId) -> Vec<KeyInfo> {
        todo!()
    }

    // Display. Both lists are in ascending display order; `None` is the oldest or the newest end.
    pub fn list_page_after(&self, after: Option<u32>, limit: usize, filter: PageFilter) -> Vec<u32> {
        todo!()
    }
    pub fn list_page_before(&self, before: Option<u32>, limit: usize, filter: PageFilter) -> Vec<u32> {
        todo!()
    }
    pub fn is_concurrent_with_revocation(&self, index: u32) -> bool {
        todo!()
    }
    pub fn explain_post(&self, id: &PostId) -> Option<Explanation> {
        todo!()
    }

    // Reports.
    /// In an identity log: the live keys that `keys` added, directly or transitively.
    pub fn list_keys_added_by(&self, keys: &[PublicKey]) -> Vec<KeyInfo> {
        todo!()
    }
    /// The members with a live grant that these keys of `identity` issued, directly or transitively.
    pub fn list_members_added_by_keys(&self, identity: &IdentityId, keys: &[PublicKey]) -> Vec<Member> {
        todo!()
    }
    pub fn list_members_added_by_admins(&self, admins: &[IdentityId]) -> Vec<Member> {
        todo!()
    }
    pub fn list_lapsed_grants(&self) -> Vec<LapsedGrant> {
        todo!()
    }
    /// The `revoke_key` posts of `identity_log` that still need a `key_notice` in this feed. One notice covers all.
    pub fn list_due_key_notices(&self, identity_log: &Graph) -> Vec<PostId> {
        todo!()
    }
}
