//! Private conversations, following a person, and blocking. `docs/specification/annotations.md` has the rules.
//!
//! A request is an annotation in a feed that both people share, sealed to its recipient. The answers and the blocks are
//! annotations in the recipient's feed list, so all of that person's devices have them.

mod blocks;
mod conversations;
mod enforcement;
mod inbox;

use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, PostId, TangleId};

pub(super) use self::conversations::is_conversation_name;
pub(crate) use self::enforcement::{BlockAction, BlockEnforcement};
pub(crate) use self::inbox::Inbox;

const PURPOSE: &str = "tangle v1 contact request";

/// It is stored and sent by its index, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestKind {
    /// The sender has created this feed, and granted the recipient a role in it.
    Conversation(TangleId),
    /// The sender asks to read the recipient's personal feed.
    Follow,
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
    /// Returns what an answer dismisses. A repeated request for one conversation stays answered.
    fn get_dismissed_id(&self) -> PostId {
        if let RequestKind::Conversation(feed) = self.kind { feed } else { self.id }
    }
}
