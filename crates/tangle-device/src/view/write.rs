//! Publishes messages and changes to them.

use bytes::Bytes;
use tangle_core::{ChangeDenial, ChangeSigner, PostId, PublicKey, TangleId};
use tangle_sync::Time;

use super::PostChange;
use super::limits::MAX_TEXT_BYTES;
use super::reader::FeedReader;
use crate::body::{Body, ChangeKind, ChangedValue};
use crate::error::ViewError;
use crate::{DeviceNode, Result};

/// Returns the body of a message for [`PublishRequest`](crate::PublishRequest).
pub fn encode_message(text: String, reply_to: Option<PostId>) -> Result<Bytes> {
    check_text_size(&text)?;
    Ok(Body::Text { text, reply_to }.encode())
}

fn check_text_size(text: &str) -> Result<()> {
    if text.len() > MAX_TEXT_BYTES {
        return Err(ViewError::TextTooLarge { byte_count: text.len(), limit: MAX_TEXT_BYTES }.into());
    }
    Ok(())
}

fn convert_denial(denial: ChangeDenial) -> ViewError {
    match denial {
        ChangeDenial::AppCannotHide => ViewError::AppCannotHide,
        ChangeDenial::NotAuthor => ViewError::NotAuthor,
        ChangeDenial::NotSignedByApp => ViewError::NotSignedByApp,
        ChangeDenial::NeedsRole(role) => ViewError::ChangeNeedsRole { role },
    }
}

/// A change that is ready to be signed.
pub(crate) struct ChangeDraft {
    pub kind: ChangeKind,
    pub target: PostId,
    /// The new body of an edited message.
    pub content: Bytes,
    /// The target and its latest changes.
    pub parents: Vec<u32>,
}

impl FeedReader<'_> {
    /// Checks that this device's key, or `app_key`, may change `value` of the message at `target_index`.
    pub fn check_change(&mut self, target_index: u32, value: ChangedValue, app_key: Option<PublicKey>) -> Result<()> {
        let (identity, key) = (self.node.get_identity(), app_key.unwrap_or(self.node.get_key()));
        Ok(self.read_graph(|graph| {
            let signer = ChangeSigner { identity, key, is_app: app_key.is_some(), role: graph.get_role(&identity) };
            signer.check_change(value, graph.get_author(target_index)).map_err(convert_denial)
        })??)
    }

    pub fn draft_change(&mut self, target_index: u32, kind: ChangeKind, text: String) -> Result<ChangeDraft> {
        let changes = self.list_relevant_changes(target_index)?;
        let (target, parents) = self.read_graph(|graph| {
            // Direct parents, for each value, spare every peer a traversal when it compares the changes.
            let list_latest = |value| {
                let changes = changes.iter().filter(|change| change.kind.get_value() == value);
                graph.list_maximal(&changes.map(|change| change.index).collect::<Vec<_>>())
            };
            let parents = ChangedValue::ALL.into_iter().flat_map(list_latest).chain([target_index]);
            (graph.get_id(target_index), parents.collect())
        })?;
        Ok(ChangeDraft { kind, target, content: Body::from_text(text).encode(), parents })
    }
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
        let (kind, text) = match change {
            PostChange::Edit { text } => (ChangeKind::Edit, text),
            PostChange::Delete => (ChangeKind::Delete, String::new()),
            PostChange::Restore => (ChangeKind::Restore, String::new()),
            PostChange::SetHidden { is_hidden: true } => (ChangeKind::Hide, String::new()),
            PostChange::SetHidden { is_hidden: false } => (ChangeKind::Show, String::new()),
        };
        check_text_size(&text)?;
        let draft = self.read_feed(feed, |reader| {
            let index = reader.find_message(&target)?;
            reader.check_change(index, kind.get_value(), app_key)?;
            match (reader.get_outcome(index)?.is_deleted(), kind) {
                (true, ChangeKind::Delete) | (false, ChangeKind::Restore) => Ok(None),
                (true, ChangeKind::Restore) | (false, _) => reader.draft_change(index, kind, text).map(Some),
                (true, _) => Err(ViewError::PostDeleted { id: target }.into()),
            }
        })?;
        draft.map_or(Ok(()), |draft| self.publish_change(now, feed, draft, app_key))
    }
}
