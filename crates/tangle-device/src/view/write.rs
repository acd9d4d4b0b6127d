//! Publishes messages and changes to them.

use bytes::Bytes;
use tangle_core::{PostId, PublicKey, TangleId};
use tangle_sync::Time;

use super::PostChange;
use super::changes::{Authority, ChangeKind, Outcome};
use super::limits::MAX_TEXT_BYTES;
use crate::body::Body;
use crate::{DeviceNode, Error, PublishRequest, Result};

/// Returns the body of a message for [`PublishRequest`], or [`Error::TooLarge`].
pub fn encode_message(text: String, reply_to: Option<PostId>) -> Result<Bytes> {
    check_text_size(&text)?;
    Ok(Body::Text { text, reply_to }.encode())
}

fn check_text_size(text: &str) -> Result<()> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(Error::TooLarge(format!("text has {} bytes; the limit is {MAX_TEXT_BYTES}", text.len())));
    }
    Ok(())
}

impl DeviceNode {
    /// Signs a change to the message `target`, with `app_key` or else the device's key. It refuses a change that peers
    /// would ignore. The change is shown after the next commit.
    pub fn change_post(
        &mut self,
        now: Time,
        feed: TangleId,
        target: PostId,
        change: PostChange,
        app_key: Option<PublicKey>,
    ) -> Result<()> {
        let body = match change {
            PostChange::Edit { text } => check_text_size(&text).map(|()| Body::Edit { target, text })?,
            PostChange::Delete => Body::Deletion { target },
            PostChange::SetHidden { is_hidden } => Body::Hiding { target, is_hidden },
        };
        let (kind, _) = ChangeKind::from_body(&body).expect("each of the bodies above is a change");
        let (identity, key) = (self.get_identity(), app_key.unwrap_or(self.get_key()));
        let outcome = self.read_feed(feed, |reader| {
            let graph = reader.get_graph();
            let index = reader.find_durable_index(&target).filter(|index| graph.is_content(*index));
            let index = index.ok_or_else(|| Error::NotFound(format!("post {target} is not a shown message")))?;
            let authority = Authority { identity, key, is_app: app_key.is_some(), role: graph.get_role(&identity) };
            authority.check_change(kind, graph.get_author(index)).map_err(|reason| Error::Forbidden(reason.into()))?;
            Ok(reader.index.changes.get_outcome(graph, index))
        })?;
        match (outcome, kind) {
            (Outcome::Deleted, ChangeKind::Delete) => Ok(()),
            (Outcome::Deleted, _) => Err(Error::Conflict(format!("post {target} has been deleted"))),
            _ => {
                let request = PublishRequest {
                    bodies: vec![body.encode()],
                    is_merge: true,
                    app_key,
                    ..PublishRequest::default()
                };
                self.publish(now, feed, request).map(drop)
            }
        }
    }
}
