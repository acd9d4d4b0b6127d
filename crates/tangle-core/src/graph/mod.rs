//! The index of one tangle: its valid posts, their verdicts, and everything derived from them.

mod access;
mod append;
mod bundles;
mod cancelled_proofs;
mod cascades;
mod chains;
mod conversion;
mod dense_context;
mod display_order;
mod explanation;
mod held;
mod insert;
mod label;
mod links;
mod log;
mod lookup;
mod pages;
mod prefixes;
mod reachability;
mod rejected;
mod reports;
mod spans;
mod types;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::bundles::Bundle;
pub use self::cancelled_proofs::CancelledProofs;
pub use self::cascades::{Addition, CascadeInputs, CascadePlan, CascadeRecord, GrantOrigins, RemovalCause};
pub use self::chains::Chain;
use self::chains::ChainIndex;
pub use self::conversion::{ConversionPlan, GrantCopy, IssuedChange, RemovalCopy, RoleCopies, RoleSummary};
use self::held::HeldPool;
use self::log::{EntryKind, Log};
pub use self::pages::PAGE_FORMAT_VERSION;
use self::reachability::PastCache;
use self::rejected::RejectedPosts;
pub(crate) use self::spans::Run;
pub use self::types::*;
use crate::authorization::{Authority, ControlSet, ProofPrefixes, Proofs, get_present};
use crate::compose::AdminRevocationCache;
use crate::paging::Pager;
use crate::{
    Header, IdentityId, Kind, Order, PageFault, PostFormat, PostId, PublicKey, Rejection, TangleId, VerifiedPost,
    catch_page_fault,
};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum RootKind {
    IdentityLog,
    Feed { is_public: bool },
}

/// One tangle, with the identity posts that it links.
///
/// The **log** has exactly the valid posts and the identity posts in their pasts, ancestors first.
/// Every `u32` in this API is an index into it, and must be below [`Graph::len`].
/// Only control posts and held posts are kept whole. Queries fill caches, so a graph is `Send` but not `Sync`.
///
/// A graph with a [`PageSource`](crate::PageSource) keeps in memory only its heads, its held and rejected posts and its
/// latest changes. Any method of such a graph may raise a [`PageFault`]. A clone reads all pages, and has no source.
#[derive(Clone)]
pub struct Graph {
    tangle: TangleId,
    log: Log,
    /// Queries ignore the entries from this index on. See [`Graph::read_prefix`].
    visible_count: u32,
    chains: ChainIndex,
    pub(crate) authority: Authority,
    /// The visible control posts in the log.
    pub(crate) history: ControlSet,
    /// The valid identity posts that only rejected posts link, with their control indexes. They count as held.
    unlinked_controls: BTreeMap<PostId, (u32, VerifiedPost)>,
    /// The log index and the kind of the tangle's root.
    root: Option<(u32, RootKind)>,
    /// A `history`, and its number of members.
    member_count: Cell<(ControlSet, u32)>,
    held: HeldPool,
    /// The formerly held posts with their log indexes, ascending, while a prefix may hide them.
    released_posts: Vec<(u32, VerifiedPost)>,
    rejected: RejectedPosts,
    past_cache: RefCell<PastCache>,
    pub(crate) admin_revocations: RefCell<Option<Box<AdminRevocationCache>>>,
    pager: Option<Arc<Pager>>,
}

impl Graph {
    /// Creates an empty graph that stays wholly in memory.
    pub fn new(tangle: TangleId) -> Self {
        Self {
            tangle,
            log: Log::default(),
            visible_count: u32::MAX,
            chains: ChainIndex::default(),
            authority: Authority::new(tangle),
            history: ControlSet::EMPTY,
            unlinked_controls: BTreeMap::new(),
            root: None,
            member_count: Cell::default(),
            held: HeldPool::default(),
            released_posts: Vec::new(),
            rejected: RejectedPosts::default(),
            past_cache: RefCell::default(),
            admin_revocations: RefCell::default(),
            pager: None,
        }
    }

    pub fn tangle(&self) -> TangleId {
        self.tangle
    }

    /// Returns the number of log entries.
    pub fn len(&self) -> u32 {
        self.log.len().min(self.visible_count)
    }

    /// Calls `read` with the graph as it was when its log had `count` entries. A later entry has the verdict
    /// [`Verdict::Held`]. `read` must not keep a clone of the graph.
    pub fn read_prefix<T>(&mut self, count: u32, read: impl FnOnce(&Self) -> T) -> Result<T, PageFault> {
        let history = self.history;
        let result = catch_page_fault(|| {
            (self.history, self.visible_count) = (self.log.find_controls_before(count).unwrap_or(history), count);
            read(self)
        });
        (self.history, self.visible_count) = (history, u32::MAX);
        result
    }

    /// Declares that [`Graph::read_prefix`] will not be called with less than `count` again.
    pub fn set_committed_count(&mut self, count: u32) {
        if self.released_posts.first().is_some_and(|(index, _)| *index < count) {
            self.released_posts.retain(|(index, _)| *index >= count);
            self.released_posts.shrink_to_fit();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get_root(&self) -> Option<&VerifiedPost> {
        self.get_root_kind().and(self.root).and_then(|(index, _)| self.get_control_post(index))
    }

    fn get_root_kind(&self) -> Option<RootKind> {
        self.root.filter(|(index, _)| *index < self.visible_count).map(|(_, kind)| kind)
    }

    /// Returns whether the root has arrived and is a `feed_root`.
    pub fn is_feed(&self) -> bool {
        matches!(self.get_root_kind(), Some(RootKind::Feed { .. }))
    }

    /// Returns whether the root has arrived and is an `identity_root`.
    pub fn is_identity_log(&self) -> bool {
        self.get_root_kind() == Some(RootKind::IdentityLog)
    }

    pub fn is_public(&self) -> bool {
        self.get_root_kind() == Some(RootKind::Feed { is_public: true })
    }

    /// Returns the format of the root, or [`PostFormat::V1`] until that has arrived.
    pub fn format(&self) -> PostFormat {
        if self.log.content_index.is_some() { PostFormat::V2 } else { PostFormat::V1 }
    }

    /// Returns the signed order of a feed post of format 2.
    pub fn get_order(&self, index: u32) -> Option<Order> {
        let entry = self.log.get_entry(index);
        entry.has_signed_order.then(|| entry.order_times.to_order())
    }

    /// Returns the target in the header of a `merge` post of format 2.
    pub fn get_target(&self, index: u32) -> Option<u32> {
        self.get_references(index)?.has_target.then(|| self.get_parents(index)[0])
    }

    /// Returns the announcement that an encrypted body of entry `index` names with `position`, which the log may lack.
    pub fn get_epoch(&self, index: u32, position: usize) -> Option<PostId> {
        match self.format() {
            PostFormat::V1 => self.get_parents(index).get(position).map(|&parent| self.get_id(parent)),
            PostFormat::V2 => self.get_references(index)?.epoch,
        }
    }

    pub fn get_id(&self, index: u32) -> PostId {
        self.log.get_entry(index).id
    }

    /// Returns the parents in the order of the post's header.
    pub fn get_parents(&self, index: u32) -> &[u32] {
        self.log.get_entry(index).get_parents()
    }

    /// Returns the links in the order of the post's header.
    pub fn get_links(&self, index: u32) -> &[u32] {
        self.log.get_entry(index).get_links()
    }

    /// Returns the claimed timestamp.
    pub fn get_timestamp(&self, index: u32) -> u64 {
        self.log.get_entry(index).timestamp
    }

    /// Returns the author and the signing key.
    pub fn get_author(&self, index: u32) -> (IdentityId, PublicKey) {
        if let Some(post) = self.get_control_post(index) {
            return (post.identity(), post.header().key);
        }
        let subject = self.authority.get_grant_subject(self.log.get_entry(index).proofs.key_grant);
        (subject.get_tangle(), subject.get_key())
    }

    pub fn is_control(&self, index: u32) -> bool {
        self.get_control_index(index).is_some()
    }

    pub fn is_content(&self, index: u32) -> bool {
        self.log.get_entry(index).kind == EntryKind::Content
    }

    /// Tells whether entry `index` is a `merge` or a `control_merge`.
    pub fn is_merge(&self, index: u32) -> bool {
        match self.log.get_entry(index).kind {
            EntryKind::Merge => true,
            EntryKind::Control(control) if self.format() == PostFormat::V2 => {
                *self.authority.get_post(control).kind() == Kind::ControlMerge
            }
            _ => false,
        }
    }

    /// Returns `None` for `content` and `merge` posts.
    pub fn get_control_post(&self, index: u32) -> Option<&VerifiedPost> {
        Some(self.authority.get_post(self.get_control_index(index)?))
    }

    fn get_control_index(&self, index: u32) -> Option<u32> {
        self.log.get_entry(index).kind.get_control()
    }

    /// Returns the control posts in the causal past of entry `index`, including itself.
    pub(crate) fn get_history(&self, index: u32) -> ControlSet {
        self.log.get_entry(index).history
    }

    pub fn get_content_count(&self) -> u32 {
        self.count_content(0..self.len())
    }

    /// Returns the number of `content` posts among the entries `range`, without visiting them.
    pub fn count_content(&self, range: Range<u32>) -> u32 {
        let count_before = |index: u32| index.min(self.len()) - self.log.count_non_content(index.min(self.len()));
        count_before(range.end).saturating_sub(count_before(range.start))
    }

    /// Iterates over the control and `merge` posts among the entries `range`, without visiting the others.
    pub fn iterate_non_content_indexes(&self, range: Range<u32>) -> impl DoubleEndedIterator<Item = u32> {
        self.log.iterate_non_content_indexes(range.start..range.end.min(self.len()))
    }

    /// Iterates over the control posts among the entries `range`, without visiting the `content` posts.
    pub fn iterate_control_posts(&self, range: Range<u32>) -> impl Iterator<Item = &VerifiedPost> {
        self.iterate_non_content_indexes(range).filter_map(|index| self.get_control_post(index))
    }

    /// Returns the key level and the role that the proofs of a `content` or `merge` post give it.
    pub fn get_proven_rights(&self, index: u32) -> (crate::KeyLevel, crate::Role) {
        let Proofs { key_grant, role_grant } = self.log.get_entry(index).proofs;
        (self.authority.get_grant(key_grant).get_level(), self.authority.get_grant(role_grant).get_role())
    }

    /// Returns the entries that a `content` or `merge` post names as its `key_proof` and its `role_proof`.
    pub fn get_proof_indexes(&self, index: u32) -> (u32, u32) {
        self.log.get_entry(index).proof_posts.indexes
    }

    /// Yields the log indexes of the `key_proof` and the `role_proof` of any entry, as far as it has them.
    pub(crate) fn iterate_proofs(&self, index: u32) -> impl Iterator<Item = u32> {
        let Proofs { key_grant, role_grant } = self.log.get_entry(index).proofs;
        [key_grant, role_grant]
            .into_iter()
            .filter_map(get_present)
            .map(|grant| self.authority.get_grant_control(grant).log_index)
    }

    pub(crate) fn get_proof_prefixes(&self, index: u32) -> ProofPrefixes {
        self.log.get_entry(index).proof_posts.prefixes
    }

    /// Rebuilds the header of a `content` or `merge` post.
    pub fn build_header(&self, index: u32) -> Header {
        let ((identity, key), (key_proof, role_proof)) = (self.get_author(index), self.get_proof_ids(index));
        let list_ids = |indexes: &[u32]| indexes.iter().map(|&index| self.get_id(index)).collect();
        Header {
            tangle: Some(self.tangle),
            identity: Some(identity),
            key,
            timestamp: self.get_timestamp(index),
            parents: list_ids(self.get_parents(index)),
            links: list_ids(self.get_links(index)),
            key_proof: Some(key_proof),
            role_proof: Some(role_proof),
            kind: if self.is_content(index) { Kind::Content } else { Kind::Merge },
            format_2: self.get_content_extension(index).map(Into::into),
        }
    }

    /// Reads the pages that the header of entry `index` needs.
    pub fn prefetch_header(&self, index: u32) {
        let entry = self.log.get_entry(index);
        entry.get_parents().iter().chain(entry.get_links()).for_each(|&ancestor| _ = self.log.get_entry(ancestor));
        if self.get_control_post(index).is_none() {
            let _ = (self.get_author(index), self.get_proof_ids(index), self.get_references(index));
        }
    }

    /// Returns the `key_proof` and the `role_proof` of a `content` or `merge` post, without reading their entries.
    pub fn get_proof_ids(&self, index: u32) -> (PostId, PostId) {
        let Proofs { key_grant, role_grant } = self.log.get_entry(index).proofs;
        (self.authority.get_grant_control(key_grant).id, self.authority.get_grant_control(role_grant).id)
    }

    /// Tells whether every entry is a head or in the past of one. In format 2, content is neither.
    pub fn do_heads_cover_log(&self) -> bool {
        self.format() == PostFormat::V1
    }

    pub fn get_head_count(&self) -> usize {
        self.log.count_heads(self.len()) as usize
    }

    /// Returns the posts of this tangle that have no child, ascending. In format 2, only control posts count as either.
    pub fn list_heads(&self) -> Vec<u32> {
        self.log.list_heads(self.len()).iter().filter(|head| !head.is_linked).map(|head| head.index).collect()
    }

    /// Returns `indexes` and their causal pasts, ascending. It reads all of those entries.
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
        self.iterate_identity_posts(identity).cloned().collect()
    }

    /// Iterates over the result of [`Graph::list_identity_posts`].
    pub fn iterate_identity_posts<'a>(
        &'a self,
        identity: &IdentityId,
    ) -> impl DoubleEndedIterator<Item = &'a VerifiedPost> + use<'a> {
        self.list_identity_controls(identity).into_iter().map(|control| self.authority.get_post(control))
    }

    /// Returns the control indexes of the identity's posts in log order.
    pub(crate) fn list_identity_controls(&self, identity: &IdentityId) -> Vec<u32> {
        let get_control = |control| self.authority.get_control(control);
        let root = self.authority.find_control(identity).filter(|&root| get_control(root).identity_root == root);
        let last = root.map(|root| get_control(root).previous_identity_post);
        let get_previous =
            |&control: &u32| (Some(control) != root).then(|| get_control(control).previous_identity_post);
        let controls = std::iter::successors(last, get_previous);
        let mut controls: Vec<u32> = controls.filter(|&control| get_control(control).log_index < self.len()).collect();
        controls.reverse();
        controls
    }

    /// Remembers a rejection from before a restart.
    pub fn restore_rejected(&mut self, id: PostId, rejection: Rejection) {
        self.rejected.insert_rejection(id, rejection);
    }

    /// Returns the remembered rejections, oldest first.
    pub fn list_rejected(&self) -> Vec<(PostId, Rejection)> {
        self.rejected.list_rejections()
    }
}

impl std::fmt::Debug for Graph {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut output = formatter.debug_struct("Graph");
        output.field("tangle", &self.tangle).field("len", &self.len()).field("held_count", &self.get_held_count());
        output.finish_non_exhaustive()
    }
}
