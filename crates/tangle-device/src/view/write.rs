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
        let (identity, key) = (self.context.identity.id, app_key.unwrap_or(self.context.key));
        Ok(self.read_graph(|graph| {
            let signer = ChangeSigner { identity, key, is_app: app_key.is_some(), role: graph.get_role(&identity) };
            signer.check_change(value, graph.get_author(target_index)).map_err(convert_denial)
        })??)
    }

    /// Tells whether the message at `index` has had a ban, and its text or a part of its files has not come back.
    fn is_content_missing(&mut self, index: u32) -> Result<bool> {
        Ok(self.get_outcome(index)?.winners[1..].iter().any(Option::is_some)
            && (self.render_posts(&[index])?[0].get_newest_state() == super::TextState::Missing
                || !self.context.get_store_mut().has_all_parts(&self.feed, index)?))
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
            PostChange::Remove => (ChangeKind::Remove, String::new()),
            PostChange::SetHidden { is_hidden: true } => (ChangeKind::Hide, String::new()),
            PostChange::SetHidden { is_hidden: false } => (ChangeKind::Show, String::new()),
        };
        check_text_size(&text)?;
        let draft = self.read_feed(feed, |reader| {
            let index = reader.find_message(&target)?;
            reader.check_change(index, kind.get_value(), app_key)?;
            let outcome = reader.get_outcome(index)?;
            let (winner, is_removed) = (
                outcome.get_winner(kind.get_value()),
                outcome.get_kind(ChangedValue::Visibility) == ChangeKind::Remove,
            );
            let is_needed = match (kind, winner.filter(|winner| winner.kind == kind)) {
                (ChangeKind::Delete | ChangeKind::Remove, Some(winner)) => reader.is_signer_revoked(winner)?,
                (ChangeKind::Delete, None) => true,
                (ChangeKind::Restore, _) => outcome.is_deleted() || reader.is_content_missing(index)?,
                _ if outcome.is_deleted() => return Err(ViewError::PostDeleted { id: target }.into()),
                (ChangeKind::Edit, _) if is_removed => return Err(ViewError::PostRemoved { id: target }.into()),
                // It would lift the removal's ban.
                (ChangeKind::Hide, _) => !is_removed,
                _ => true,
            };
            is_needed.then(|| reader.draft_change(index, kind, text)).transpose()
        })?;
        let Some(draft) = draft else { return Ok(()) };
        self.check_followed(&feed)?;
        self.publish_changes(now, vec![(feed, vec![draft])], app_key).map(drop)
    }
}
