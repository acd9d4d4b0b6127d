//! Posts as a reader sees them.

use tangle_core::{Attachment, IdentityId, PostId, PublicKey, TangleId, Verdict};

use crate::OwnPostState;
use crate::body::ChangeKind;

/// A post with every edit, deletion and hiding applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RenderedPost {
    pub id: PostId,
    pub feed: TangleId,
    pub identity: IdentityId,
    pub key: PublicKey,
    pub timestamp: u64,
    /// The display name, with a suffix if another person in the feed has a similar one.
    pub author_name: String,
    /// Empty unless `state` is `Original` or `Edited`.
    pub text: String,
    pub state: TextState,
    /// `Missing` or `AwaitingKey` if the winning edit is in that state. `text` and `state` are then an earlier version's.
    pub pending_edit: Option<TextState>,
    /// Whether the device lacks the original of an edited or hidden post, so that `reply_to` and `attachments` are unknown.
    pub is_original_missing: bool,
    pub reply_to: Option<PostId>,
    /// That of the original, while `state` is `Original` or `Edited`.
    pub data: Option<crate::TypedData>,
    /// Present if an app's key signed the message: the name under which its author approved that app.
    pub app_name: Option<String>,
    /// Empty unless `state` is `Original` or `Edited`.
    pub attachments: Vec<Attachment>,
    /// Empty if the message is deleted, removed or hidden.
    pub reactions: Vec<super::Reaction>,
    pub is_concurrent_with_revocation: bool,
    /// Present if a key on this device signed the post or a change that is in effect: the least saved of those.
    pub own_state: Option<OwnPostState>,
}

impl RenderedPost {
    /// Returns the state of the newest text, which is not the one in `text` while an edit is pending.
    pub fn get_newest_state(&self) -> TextState {
        self.pending_edit.unwrap_or(self.state)
    }
}

/// What [`RenderedPost::text`] holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TextState {
    Original,
    Edited,
    Deleted,
    Hidden,
    /// An admin has removed the post, which erases it.
    Removed,
    /// The post is held, is not a message, or has a body that this version cannot decode.
    Unsupported,
    /// The text has not arrived so far, or was erased before the post was restored.
    Missing,
    /// The text is encrypted under an epoch that has not been sealed to this device yet.
    AwaitingKey,
}

/// Where a page starts and in which direction it extends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageCursor {
    /// Forwards from this post, or from the oldest one.
    After(Option<PostId>),
    /// Backwards from this post, or from the newest one.
    Before(Option<PostId>),
}

/// Consecutive messages of a feed, in ascending display order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    pub posts: Vec<RenderedPost>,
    /// Whether more posts follow in the direction of the cursor.
    pub has_more: bool,
    /// The arrival sequence number at the time of the page. Later posts are the events after it.
    pub sequence: u64,
    /// The post of any kind that had arrived last in the feed at that time.
    pub last_arrived_id: Option<PostId>,
}

/// What arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// The message itself.
    Post,
    /// A change of the message, a reaction to it, or the arrival of a text that was missing.
    Update,
    /// A `revoke` or `key_notice`, which is the event's post. It can label earlier messages.
    Revocation,
    /// The event's post brought a key for which earlier messages were waiting.
    Key,
}

/// A message that became visible or changed, or a revocation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PostEvent {
    /// The position in the device's arrival order. It survives restarts.
    pub sequence: u64,
    /// Resumes the events after this one.
    pub cursor: super::EventCursor,
    pub kind: EventKind,
    /// The post as it is now, so a replayed event never has deleted text.
    pub post: RenderedPost,
}

/// The events of a range of the arrival order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EventBatch {
    pub events: Vec<PostEvent>,
    /// The end of the range.
    pub sequence: u64,
    /// The `cursor` of the next call.
    pub cursor: super::EventCursor,
    pub has_more: bool,
    /// The feed of the next event, if that waits for a body which is on its way. An event is sent only once.
    pub awaited_feed: Option<TangleId>,
}

/// A change to a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PostChange {
    Edit {
        text: String,
    },
    /// Erases an own post. Repeating a revoked key's deletion confirms it.
    Delete,
    /// Undoes a deletion.
    Restore,
    /// Erases any post, as an admin. Repeating a revoked admin's removal confirms it.
    Remove,
    /// Hides a post without erasing it, or shows a hidden or removed one again.
    SetHidden {
        is_hidden: bool,
    },
}

impl PostChange {
    pub fn get_kind(&self) -> ChangeKind {
        match self {
            Self::Edit { .. } => ChangeKind::Edit,
            Self::Delete => ChangeKind::Delete,
            Self::Restore => ChangeKind::Restore,
            Self::Remove => ChangeKind::Remove,
            Self::SetHidden { is_hidden: true } => ChangeKind::Hide,
            Self::SetHidden { is_hidden: false } => ChangeKind::Show,
        }
    }
}

/// The changes that count for one message, and their effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangeHistory {
    /// In display order.
    pub changes: Vec<PostId>,
    /// Those that are concurrent with their signer's revocation.
    pub labelled_changes: Vec<PostId>,
    /// The winning edit, or the message itself.
    pub text_source: PostId,
    pub is_deleted: bool,
    pub visibility: ChangeKind,
}

/// Selects among the changes of revoked keys and admins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChangeFilter {
    pub feed: Option<TangleId>,
    pub key: Option<PublicKey>,
    pub identity: Option<IdentityId>,
    /// The earliest time, by default seven days ago. A change counts from its claimed time, or from its arrival on this
    /// device if that was much later. A labelled change is selected whatever its time.
    pub since_ms: Option<u64>,
}

/// A change whose key or admin role has since been revoked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RevokedChange {
    pub id: PostId,
    pub feed: TangleId,
    pub target: PostId,
    pub kind: ChangeKind,
    pub identity: IdentityId,
    pub author_name: String,
    pub key: PublicKey,
    pub timestamp: u64,
    pub is_concurrent_with_revocation: bool,
    /// Whether it has erased or hidden a post of the same person whose key was revoked by then. Only the person can tell which
    /// of the two keys was the thief's.
    pub is_disputed: bool,
}

/// The result of [`DeviceNode::undo_changes`](crate::DeviceNode::undo_changes).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UndoReport {
    /// The texts, deletions and visibilities that were set back.
    pub value_count: usize,
    /// The changes that stay in effect, because the device lacks the earlier text or the erased post.
    pub deferred_ids: Vec<PostId>,
    /// The posts and edits that have those earlier texts, with their feeds.
    pub absent_texts: Vec<(TangleId, PostId)>,
    /// The posts whose deletions or removals were undone, with their feeds.
    pub restored_posts: Vec<(TangleId, PostId)>,
    /// The posts that stay erased, because the device lacks their texts, or files that the homes may have. `deferred_ids` has their changes.
    pub absent_posts: Vec<(TangleId, PostId)>,
    /// How many of `restored_posts` lack a file, which neither this device nor the homes have.
    pub missing_file_count: usize,
}

/// Where the text of a deleted or removed post can still be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyHolder {
    /// The feed's homes keep it for a restore. Their operators may have set another period than the default.
    Relays,
    /// The author's devices keep it for a restore, except one that deleted it. Each has its own setting.
    AuthorDevices,
    /// A member's device erases it when it receives the change, which that of a former member never does.
    OfflineDevices,
    /// Export files and backups from before the change keep it, though no peer takes it back from them.
    EarlierExports,
}

/// A post of any kind and verdict.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PostDetail {
    pub id: PostId,
    pub tangle: TangleId,
    pub verdict: Verdict,
    /// `None` for a rejected post, of which only the ID and the reason are stored.
    pub stored: Option<(RenderedPost, PostSummary)>,
}

/// The header of a post, with names in place of identities.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PostSummary {
    pub id: PostId,
    pub kind: &'static str,
    pub identity: IdentityId,
    pub author_name: String,
    pub key: PublicKey,
    pub timestamp: u64,
    pub parents: Vec<PostId>,
    pub links: Vec<PostId>,
    /// The names of the people, or the keys, that a control post grants or revokes.
    pub subjects: Vec<String>,
    /// The role or key level that the post grants, or the role that a `revoke` keeps.
    pub level: Option<String>,
    /// What the post does, in English.
    pub description: String,
}

/// The evidence for a post's verdict.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PostExplanation {
    pub verdict: Verdict,
    /// One sentence in English.
    pub reason: String,
    /// The grants of the signing key, up to the `identity_root`.
    pub key_chain: Vec<PostSummary>,
    /// The grants of the author's role, up to the `feed_root`.
    pub role_chain: Vec<PostSummary>,
    /// The revocation that rejects or labels the post.
    pub revocation: Option<PostSummary>,
    /// The ancestors that a held post waits for.
    pub missing: Vec<PostId>,
}
