//! Edits, deletions and hiding: who may make them, and which one wins.
//!
//! The outcome is a function of a feed's valid posts, so every peer renders a message alike.

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::{Graph, IdentityId, KeyLevel, PostId, PublicKey, Role};

use crate::body::Body;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ChangeKind {
    Edit,
    Delete,
    Hide,
    Unhide,
}

impl ChangeKind {
    /// Returns the kind and the target of the change in `body`.
    pub fn from_body(body: &Body) -> Option<(Self, PostId)> {
        match *body {
            Body::Edit { target, .. } => Some((Self::Edit, target)),
            Body::Deletion { target } => Some((Self::Delete, target)),
            Body::Hiding { target, is_hidden } => Some((if is_hidden { Self::Hide } else { Self::Unhide }, target)),
            Body::Text { .. } | Body::FeedName { .. } => None,
        }
    }
}

/// The signer of a change, with the rights that it has or proves.
#[derive(Clone, Copy, Debug)]
pub(super) struct Authority {
    pub identity: IdentityId,
    pub key: PublicKey,
    pub is_app: bool,
    pub role: Option<Role>,
}

impl Authority {
    /// Checks a change to a message of `author`. The error names the missing right.
    pub fn check_change(&self, kind: ChangeKind, author: (IdentityId, PublicKey)) -> Result<(), &'static str> {
        use ChangeKind::*;
        match kind {
            Hide | Unhide if self.is_app => Err("an app key cannot hide posts or show them again"),
            Hide | Unhide if self.role < Some(Role::Admin) => Err("hiding a post requires the role `admin`"),
            Edit | Delete if self.identity != author.0 => Err("only its author can edit or delete a post"),
            Edit | Delete if self.is_app && self.key != author.1 => Err("an app key can change only its own posts"),
            Edit if self.role < Some(Role::Writer) => Err("editing a post requires the role `writer`"),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Copy)]
struct Change {
    index: u32,
    kind: ChangeKind,
}

/// The combined effect of a message's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Unchanged,
    /// The text is in the post with this log index.
    Edited(u32),
    Deleted,
    Hidden,
}

/// The changes in one feed, by target. A target may arrive after its changes.
#[derive(Default)]
pub(super) struct ChangeIndex(HashMap<PostId, SmallVec<[Change; 2]>>);

impl ChangeIndex {
    /// Records the valid `merge` post at `index`, if its body is a change.
    pub fn add_post(&mut self, index: u32, body: &[u8]) {
        if let Some((kind, target)) = Body::decode(body).as_ref().and_then(ChangeKind::from_body) {
            self.0.entry(target).or_default().push(Change { index, kind });
        }
    }

    /// A deletion is final. Among edits, and among hiding and showing, the last in display order wins.
    pub fn get_outcome(&self, graph: &Graph, target_index: u32) -> Outcome {
        let Some(changes) = self.0.get(&graph.get_id(target_index)) else { return Outcome::Unchanged };
        let author = graph.get_author(target_index);
        let find_last = |kinds: &[ChangeKind]| {
            changes
                .iter()
                .filter(|change| kinds.contains(&change.kind) && change.is_effective(graph, author))
                .max_by(|left, right| graph.compare_display_order(left.index, right.index))
        };
        if find_last(&[ChangeKind::Delete]).is_some() {
            Outcome::Deleted
        } else if find_last(&[ChangeKind::Hide, ChangeKind::Unhide]).is_some_and(|last| last.kind == ChangeKind::Hide) {
            Outcome::Hidden
        } else {
            find_last(&[ChangeKind::Edit]).map_or(Outcome::Unchanged, |edit| Outcome::Edited(edit.index))
        }
    }
}

impl Change {
    /// A change that is concurrent with its signer's revocation has no effect, or a thief could erase or rewrite all
    /// of a person's messages by signing on old parents. A removed member's deletion counts while its key is live.
    fn is_effective(&self, graph: &Graph, author: (IdentityId, PublicKey)) -> bool {
        let (identity, key) = graph.get_author(self.index);
        let (level, role) = graph.get_proven_rights(self.index);
        let authority = Authority { identity, key, is_app: level == KeyLevel::App, role: Some(role) };
        let is_key_live = || graph.list_keys(&identity).iter().any(|info| info.key == key && info.revoked_by.is_none());
        authority.check_change(self.kind, author).is_ok()
            && (!graph.is_late(self.index) || (self.kind == ChangeKind::Delete && is_key_live()))
    }
}
