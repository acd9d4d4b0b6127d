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
    /// The bodies of the `merge` posts that directly precede it.
    pub records: Vec<Bytes>,
}

impl FeedReader<'_> {
    /// Checks that this device's key, or `app_key`, may change `value` of the message at `target_index`.
    pub fn check_change(&mut self, target_index: u32, value: ChangedValue, app_key: Option<PublicKey>) -> Result<()> {
        let (identity, key) = (self.context.identity.id, app_key.unwrap_or(self.context.key));
        let is_app = app_key.is_some() || self.context.identity.get_level() == Some(tangle_core::KeyLevel::App);
        Ok(self.read_graph(|graph| {
            let signer = ChangeSigner { identity, key, is_app, role: graph.get_role(&identity) };
            signer.check_change(value, graph.get_author(target_index)).map_err(convert_denial)
        })??)
    }

    /// Tells whether a change of `kind` makes the message at `index` readable again, so that the device must have its bytes.
    /// That includes the repetition of a restore whose text or files have not come back.
    fn is_restore(&mut self, index: u32, kind: ChangeKind) -> Result<bool> {
        let outcome = self.get_outcome(index)?;
        let (is_deleted, visibility) = (outcome.is_deleted(), outcome.get_kind(ChangedValue::Visibility));
        Ok(match kind {
            ChangeKind::Restore if visibility == ChangeKind::Remove => false,
            ChangeKind::Restore if is_deleted => true,
            ChangeKind::Show if is_deleted || visibility == ChangeKind::Hide => false,
            ChangeKind::Show if visibility == ChangeKind::Remove => true,
            ChangeKind::Restore | ChangeKind::Show if outcome.get_winner(kind.get_value()).is_some() => {
                self.awaits_restored_bytes(index)?
                    || (kind == ChangeKind::Restore
                        && !self.context.get_store_mut().has_all_parts(&self.feed, index)?)
            }
            _ => false,
        })
    }

    /// Tells whether bytes of the restored message at `index` are withheld or missing here, or were when a fetch began.
    pub fn awaits_restored_bytes(&mut self, index: u32) -> Result<bool> {
        let id = self.read_graph(|graph| graph.get_id(index))?;
        let store = self.context.get_store_mut();
        Ok(store.has_retained_request(&self.feed, &id) || store.lacks_restored_bytes(&self.feed, index)?)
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
        Ok(ChangeDraft { kind, target, content: Body::from_text(text).encode(), parents, records: Vec::new() })
    }
}

impl DeviceNode {
    /// Starts to fetch the bytes that `change` needs, if it restores the message `target`, and returns whether it does.
    /// [`get_restore_progress`](Self::get_restore_progress) follows the fetch.
    pub fn prepare_change(
        &mut self,
        feed: TangleId,
        target: PostId,
        change: &PostChange,
        app_key: Option<PublicKey>,
    ) -> Result<bool> {
        let kind = change.get_kind();
        let index = self.read_feed(feed, |reader| {
            let index = reader.find_message(&target)?;
            reader.check_change(index, kind.get_value(), app_key)?;
            Ok(reader.is_restore(index, kind)?.then_some(index))
        })?;
        let Some(index) = index else { return Ok(false) };
        self.check_followed(&feed)?;
        self.get_store_mut().request_retained_copy(&feed, index)?;
        Ok(true)
    }

    /// Signs a change to the message `target`, with `app_key` or else the device's key. It refuses a change that peers
    /// would ignore, and a restore while the device lacks the message's text or files. The change is shown after the next
    /// commit.
    pub fn change_post(
        &mut self,
        now: Time,
        feed: TangleId,
        target: PostId,
        change: PostChange,
        app_key: Option<PublicKey>,
    ) -> Result<()> {
        let kind = change.get_kind();
        let text = if let PostChange::Edit { text } = change { text } else { String::new() };
        check_text_size(&text)?;
        let draft = self.read_feed(feed, |reader| {
            let index = reader.find_message(&target)?;
            reader.check_change(index, kind.get_value(), app_key)?;
            let outcome = reader.get_outcome(index)?;
            let (winner, is_removed) = (
                outcome.get_winner(kind.get_value()),
                outcome.get_kind(ChangedValue::Visibility) == ChangeKind::Remove,
            );
            let is_restore = reader.is_restore(index, kind)?;
            if is_restore && !reader.context.get_store_mut().has_all_bytes(&feed, index)? {
                return Err(ViewError::NoRetainedCopy { id: target }.into());
            }
            let is_needed = match (kind, winner.filter(|winner| winner.kind == kind)) {
                (ChangeKind::Delete | ChangeKind::Remove, Some(winner)) => {
                    reader.context.get_store_mut().mark_erasure_seen(&feed, index)?;
                    // An earlier restore that is still fetching must not override this change.
                    reader.context.get_store_mut().cancel_retained_requests(&feed, &[target].into());
                    reader.is_signer_revoked(winner)?
                        || reader.read_graph(|graph| winner.is_deletion_concurrent_with_departure(graph))?
                }
                (ChangeKind::Delete, None) => true,
                (ChangeKind::Restore, _) => outcome.is_deleted() || is_restore,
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
        self.publish_changes(now, vec![(feed, vec![draft])], app_key)?;
        if matches!(kind, ChangeKind::Restore | ChangeKind::Show) {
            self.get_store_mut().finish_retained_requests(&feed, &[target].into());
        }
        Ok(())
    }
}
