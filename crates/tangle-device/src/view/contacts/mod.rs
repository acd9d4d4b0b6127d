//! Private conversations, following a person, and blocking. `docs/specification/annotations.md` has the rules.
//!
//! A request is an annotation in a feed that both people share, sealed to its recipient. The answers and the blocks are
//! annotations in the recipient's feed list, so all of that person's devices have them.

mod blocks;
mod closures;
mod conversations;
mod enforcement;
mod inbox;

use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, PostId, TangleId};

pub(crate) use self::closures::Resumptions;
pub(crate) use self::conversations::{escape_feed_name, unescape_feed_name};
pub(crate) use self::enforcement::{BlockAction, BlockEnforcement};
pub(crate) use self::inbox::Inbox;

const PURPOSE: &str = "tangle v1 contact request";

/// It is stored and sent by its index, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RequestKind {
    /// The sender has created this feed, and granted the recipient a role in it.
    Conversation(TangleId),
    /// The sender asks to read the recipient's personal feed.
    Follow,
    /// The sender has written in a conversation that the recipient has stopped following, with the annotation `closure`.
    Resumption { feed: TangleId, closure: PostId },
}

impl RequestKind {
    pub fn get_conversation(self) -> Option<TangleId> {
        match self {
            Self::Conversation(feed) | Self::Resumption { feed, .. } => Some(feed),
            Self::Follow => None,
        }
    }
}

/// A request to this person that waits for an answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ContactRequest {
    pub id: PostId,
    pub kind: RequestKind,
    pub sender: IdentityId,
    pub sender_name: String,
    /// The shared feed that has the request.
    pub feed: TangleId,
    pub timestamp: u64,
}

impl ContactRequest {
    /// Returns what the requests that are listed and answered as one have in common.
    fn get_group(&self) -> (IdentityId, bool) {
        (self.sender, self.kind == RequestKind::Follow)
    }

    /// Returns what an answer dismisses. A repeated request for one conversation stays answered.
    fn get_dismissed_id(&self) -> PostId {
        match self.kind {
            RequestKind::Conversation(id) | RequestKind::Resumption { closure: id, .. } => id,
            RequestKind::Follow => self.id,
        }
    }
}
