//! Identity logs that arrive outside a channel: in a contact ticket, an invite request or a peer's `Hello`.

use std::str::FromStr;

use bytes::Bytes;
use tangle_core::{
    Graph, IdentityId, TicketError, VerifiedPost, decode_posts, decode_ticket, encode_ticket, verify_posts,
};

use crate::limits::MAX_PRESENTED_IDENTITY_POSTS;
use crate::{Error, Result};

const CONTACT_PREFIX: &str = "contact";

/// An identity with as much of its identity log as is known. It parses from an identity ID or a contact ticket.
#[derive(Clone, Debug)]
pub struct Contact {
    pub identity: IdentityId,
    /// Valid posts of the identity log, ancestors first.
    pub posts: Vec<VerifiedPost>,
}

impl Contact {
    /// Tells whether `text` has a ticket, or the start of a contact ticket, rather than an ID or a name.
    pub fn is_ticket(text: &str) -> bool {
        !matches!(decode_ticket::<Bytes>(CONTACT_PREFIX, text), Err(TicketError::MissingPrefix { .. }))
    }

    /// Decodes an identity log from `encode_posts` whose first post is the root, and keeps its valid posts.
    pub(crate) fn from_encoded_log(encoded_log: Bytes) -> Result<Self> {
        let create_error = |cause: &str| Error::InvalidInput(format!("the identity log {cause}"));
        let posts = decode_posts(encoded_log).map_err(|error| create_error(&format!("is malformed: {error}")))?;
        if posts.len() > MAX_PRESENTED_IDENTITY_POSTS {
            let post_count = posts.len();
            return Err(Error::TooLarge(format!(
                "the identity log has {post_count} posts; the limit is {MAX_PRESENTED_IDENTITY_POSTS}"
            )));
        }
        let root = posts.first().filter(|post| post.kind().is_root() && post.kind().is_in_identity_log());
        let identity = root.ok_or_else(|| create_error("does not start with an `identity_root`"))?.id();
        let (verified, invalid) = verify_posts(posts);
        if !invalid.is_empty() {
            return Err(create_error("has a post with an invalid signature"));
        }
        Ok(Self { identity, posts: Graph::new(identity).insert(verified).appended })
    }
}

impl FromStr for Contact {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        if Self::is_ticket(text) {
            return Self::from_encoded_log(decode_ticket(CONTACT_PREFIX, text)?);
        }
        let identity = text.parse().map_err(|error| {
            Error::InvalidInput(format!("expected an identity ID or a ticket that starts with `contact-`: {error}"))
        })?;
        Ok(Self { identity, posts: Vec::new() })
    }
}

pub(crate) fn encode_contact_ticket(encoded_log: &Bytes) -> String {
    encode_ticket(CONTACT_PREFIX, encoded_log)
}
