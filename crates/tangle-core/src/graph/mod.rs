//! The index of one tangle: its valid posts, their verdicts, and everything derived from them.

mod access;
mod append;
mod chains;
mod display_order;
mod explanation;
mod held;
mod insert;
mod label;
mod log;
mod prefetch;
mod reader_set;
mod rejected;
mod reports;
mod types;

use std::cell::RefCell;
use std::collections::BTreeSet;

use foldhash::HashMap;
use smallvec::SmallVec;

pub use self::chains::Chain;
use self::chains::ChainIndex;
use self::display_order::DisplayIndex;
use self::held::HeldPool;
use self::label::PastCache;
use self::log::{EntryKind, Log};
use self::rejected::RejectedPosts;
pub use self::types::*;
use crate::authorization::{Authority, Control, ControlSet, NONE, Proofs};
use crate::index_table::get_allocated_bytes;
use crate::{IdentityId, Kind, PostId, PublicKey, Rejection, TangleId, VerifiedPost};
pub use reader_set::ReaderSet;

/// One tangle, with the identity posts that it links.
///
/// The **log** has exactly the valid posts and the identity posts in their pasts, ancestors first.
/// Every `u32` in this API is an index into it; a method panics if one is not below [`Graph::len`].
/// Only control posts and held posts are kept whole. Queries fill caches, so a graph is `Send` but
/// not `Sync`.
#[derive(Clone)]
pub struct Graph {
    tangle: TangleId,
    log: Log,
    /// Queries ignore the entries from this index on. See [`Graph::read_prefix`].
    visible_count: u32,
    chains: ChainIndex,
    pub(crate) authority: Authority,
    /// The control posts in the log.
    pub(crate) history: ControlSet,
    /// The control indexes of the own control posts of the tangle, in log order.
    own_controls: Vec<u32>,
    /// The control indexes of each linked identity's posts, in log order.
    linked_controls: HashMap<IdentityId, SmallVec<[u32; 4]>>,
    /// The control indexes of valid identity posts that only rejected posts link. They count as held.
    unlinked_controls: BTreeSet<u32>,
    /// The control index of the tangle's root, or [`NONE`].
    root: u32,
    /// The grants for the log indexes of a stored `key_proof` and `role_proof`.
    restored_proofs: HashMap<(u32, u32), Proofs>,
    held: HeldPool,
    rejected: RejectedPosts,
    display_index: RefCell<DisplayIndex>,
    past_cache: RefCell<PastCache>,
}

impl Graph {
    pub fn new(tangle: TangleId) -> Self {
        Self {
            tangle,
            log: Log::default(),
            visible_count: u32::MAX,
            chains: ChainIndex::default(),
            authority: Authority::default(),
            history: ControlSet::EMPTY,
            own_controls: Vec::new(),
            linked_controls: HashMap::default(),
            unlinked_controls: BTreeSet::new(),
            root: NONE,
            restored_proofs: HashMap::default(),
            held: HeldPool::default(),
            rejected: RejectedPosts::default(),
            display_index: RefCell::default(),
            past_cache: RefCell::default(),
        }
    }

    pub fn tangle(&self) -> TangleId {
        self.tangle
    }

    /// Returns the number of log entries.
    pub fn len(&self) -> u32 {
        self.log.len().min(self.visible_count)
    }

    /// Calls `read` with the graph as it was when its log had `count` entries.
    pub fn read_prefix<T>(&mut self, count: u32, read: impl FnOnce(&Self) -> T) -> T {
        let history = self.history;
        let hidden = self.log.list_non_content_indexes(count..self.len()).iter();
        let mut hidden: Vec<u32> = hidden.filter_map(|&index| self.get_control_index(index)).collect();
        if !hidden.is_empty() {
            hidden.sort_unstable();
            let sets = &self.authority.sets;
            let members = sets.list_members(history, sets.insert_members(ControlSet::EMPTY, &hidden), 0);
            self.history = sets.insert_members(ControlSet::EMPTY, &members);
        }
        self.visible_count = count;
        let result = read(self);
        (self.history, self.visible_count) = (history, u32::MAX);
        result
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get_root(&self) -> Option<&VerifiedPost> {
        self.authority
            .controls
            .get(self.root as usize)
            .filter(|root| root.log_index < self.len())
            .map(|root| &root.post)
    }

    /// Returns whether the root has arrived and is a `feed_root`.
    pub fn is_feed(&self) -> bool {
        self.get_root().is_some_and(|root| matches!(root.kind(), Kind::FeedRoot { .. }))
    }

    /// Returns whether the root has arrived and is an `identity_root`.
    pub fn is_identity_log(&self) -> bool {
        self.get_root().is_some() && !self.is_feed()
    }

    pub fn is_public(&self) -> bool {
        self.get_root().is_some_and(|root| matches!(root.kind(), Kind::FeedRoot { is_public: true, .. }))
    }

    /// Returns whether the post is in the log or held.
    pub fn contains(&self, id: &PostId) -> bool {
        self.get_index(id).is_some() || self.get_held_post(id).is_some()
    }

    /// Returns `None` for a post that has not arrived, was discarded, or whose rejection is forgotten.
    pub fn get_verdict(&self, id: &PostId) -> Option<Verdict> {
        if self.get_index(id).is_some() {
            Some(Verdict::Valid)
        } else if self.get_held_post(id).is_some() {
            Some(Verdict::Held)
        } else {
            self.rejected.get_rejection(id).cloned().map(Verdict::Rejected)
        }
    }

    /// Returns the valid, held and rejected posts with an ID in `ids`. It visits every post, unless all of `ids`
    /// share their first 6 bytes.
    pub fn list_known_ids(&self, ids: &std::ops::RangeInclusive<PostId>) -> Vec<PostId> {
        let prefixes = ids.start().get_hashed_prefix()..=ids.end().get_hashed_prefix();
        let is_match = |index: &u32| prefixes.contains(&self.log.get_id(*index).get_hashed_prefix());
        let indexes: Vec<u32> = match prefixes.start() == prefixes.end() {
            true => self.log.iterate_candidates(ids.start()).filter(is_match).collect(),
            false => (0..self.len()).filter(is_match).collect(),
        };
        let valid = indexes.into_iter().map(|index| self.log.get_id(index));
        let held = self.list_held_posts().into_iter().map(|post| post.id());
        let rejected = self.list_rejected().into_iter().map(|(id, _)| id);
        valid.copied().chain(held).chain(rejected).filter(|id| ids.contains(id)).collect()
    }

    pub fn get_index(&self, id: &PostId) -> Option<u32> {
        self.log.find_index(id).filter(|&index| index < self.len())
    }

    /// Returns the entry whose ID starts with `prefix`, if exactly one of those is `is_eligible`.
    pub fn find_by_prefix(&self, prefix: &crate::IdPrefix, is_eligible: impl Fn(u32) -> bool) -> Option<u32> {
        self.log.find_by_prefix(prefix, is_eligible)
    }

    pub fn get_id(&self, index: u32) -> PostId {
        *self.log.get_id(index)
    }

    /// Returns the parents in the order of the post's header.
    pub fn get_parents(&self, index: u32) -> &[u32] {
        self.log.split_edges(index).0
    }

    /// Returns the links in the order of the post's header.
    pub fn get_links(&self, index: u32) -> &[u32] {
        self.log.split_edges(index).1
    }

    /// Returns the claimed timestamp.
    pub fn get_timestamp(&self, index: u32) -> u64 {
        self.log.get_timestamp(index)
    }

    /// Returns the author and the signing key.
    pub fn get_author(&self, index: u32) -> (IdentityId, PublicKey) {
        if let Some(post) = self.get_control_post(index) {
            return (post.identity(), post.header().key);
        }
        let subject = self.authority.get_grant_subject(self.log.get_proofs(index).key_grant);
        (subject.get_tangle(), subject.get_key())
    }

    pub fn is_control(&self, index: u32) -> bool {
        matches!(self.log.get_entry(index).kind, EntryKind::Control | EntryKind::Linked)
    }

    pub fn is_content(&self, index: u32) -> bool {
        self.log.get_entry(index).kind == EntryKind::Content
    }

    /// Returns `None` for `content` and `merge` posts.
    pub fn get_control_post(&self, index: u32) -> Option<&VerifiedPost> {
        Some(&self.authority.get_control(self.get_control_index(index)?).post)
    }

    fn get_control_index(&self, index: u32) -> Option<u32> {
        self.is_control(index).then(|| self.authority.find_control(self.log.get_id(index)))?
    }

    /// Returns the control posts in the causal past of entry `index`, including itself.
    pub(crate) fn get_history(&self, index: u32) -> ControlSet {
        self.log.get_entry(index).history
    }

    pub fn get_content_count(&self) -> u32 {
        self.log.get_content_count()
    }

    /// Returns the control and `merge` posts among the entries `range`, ascending, without visiting the others.
    pub fn list_non_content_indexes(&self, range: std::ops::Range<u32>) -> &[u32] {
        self.log.list_non_content_indexes(range)
    }

    /// Iterates over the control posts among the entries `range`, without visiting the `content` posts.
    pub fn iterate_control_posts(&self, range: std::ops::Range<u32>) -> impl Iterator<Item = &VerifiedPost> {
        self.list_non_content_indexes(range).iter().filter_map(|&index| self.get_control_post(index))
    }

    /// Returns the key level and the role that the proofs of a `content` or `merge` post give it.
    pub fn get_proven_rights(&self, index: u32) -> (crate::KeyLevel, crate::Role) {
        let Proofs { key_grant, role_grant } = self.log.get_proofs(index);
        (self.authority.get_grant(key_grant).get_level(), self.authority.get_grant(role_grant).get_role())
    }

    /// Returns the entries that a `content` or `merge` post names as its `key_proof` and its `role_proof`.
    pub fn get_proof_indexes(&self, index: u32) -> (u32, u32) {
        let Proofs { key_grant, role_grant } = self.log.get_proofs(index);
        (self.authority.get_grant_control(key_grant).log_index, self.authority.get_grant_control(role_grant).log_index)
    }

    pub fn get_head_count(&self) -> usize {
        self.log.get_head_count()
    }

    /// Returns the posts of this tangle that have no child, ascending.
    pub fn list_heads(&self) -> Vec<u32> {
        self.log.iterate_heads().filter(|&index| self.log.get_entry(index).kind != EntryKind::Linked).collect()
    }

    /// Returns `indexes` and their causal pasts, ascending.
    pub fn list_causal_past(&self, indexes: &[u32]) -> Vec<u32> {
        self.log.list_causal_past(indexes)
    }

    /// Returns the checkpoint of the first `count` entries, or of the whole log if it is shorter.
    pub fn get_checkpoint(&self, count: u32) -> Checkpoint {
        self.log.get_checkpoint(count.min(self.len()))
    }

    /// Returns the checkpoint of the first `count` entries without `removed`, which is ascending and below `count`.
    /// Returns `None` if a removed entry has a child that remains.
    pub fn get_checkpoint_without(&self, count: u32, removed: &[u32]) -> Option<Checkpoint> {
        self.log.get_checkpoint_without(count, removed)
    }

    /// Returns the identity's posts in log order: a whole identity log, or the part that a feed links.
    pub fn list_identity_posts(&self, identity: &IdentityId) -> Vec<VerifiedPost> {
        self.iterate_identity_controls(identity).map(|control| control.post.clone()).collect()
    }

    pub(crate) fn iterate_identity_controls<'a>(
        &'a self,
        identity: &IdentityId,
    ) -> impl Iterator<Item = &'a Control> + use<'a> {
        let controls = match self.linked_controls.get(identity) {
            Some(controls) => controls.as_slice(),
            None if *identity == self.tangle && self.is_identity_log() => &self.own_controls,
            None => &[],
        };
        controls.iter().map(|&control| self.authority.get_control(control))
    }

    /// Returns the key's last post in this tangle's log.
    pub fn get_latest_post(&self, identity: &IdentityId, key: &PublicKey) -> Option<u32> {
        let grants = self.authority.iterate_grants(identity, &key.0, self.history);
        grants.filter_map(|grant| self.chains.find_own_tip(grant)).max()
    }

    /// Remembers a rejection from before a restart.
    pub fn restore_rejected(&mut self, id: PostId, rejection: Rejection) {
        self.rejected.insert_rejection(id, rejection);
    }

    /// Returns the remembered rejections, oldest first.
    pub fn list_rejected(&self) -> Vec<(PostId, Rejection)> {
        self.rejected.list_rejections()
    }

    /// Returns about the memory that the graph has allocated, in constant time.
    pub fn estimate_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.log.estimate_memory_bytes()
            + self.chains.estimate_memory_bytes()
            + self.authority.estimate_memory_bytes()
            + get_allocated_bytes(&self.own_controls)
            + self.linked_controls.capacity() * size_of::<(IdentityId, SmallVec<[u32; 4]>)>()
            + self.restored_proofs.capacity() * size_of::<((u32, u32), Proofs)>()
            + self.get_held_bytes()
            + self.rejected.estimate_memory_bytes()
            + self.display_index.borrow().estimate_memory_bytes()
            + self.past_cache.borrow().estimate_memory_bytes()
    }
}

impl std::fmt::Debug for Graph {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut output = formatter.debug_struct("Graph");
        output.field("tangle", &self.tangle).field("len", &self.len()).field("held_count", &self.get_held_count());
        output.finish_non_exhaustive()
    }
}
