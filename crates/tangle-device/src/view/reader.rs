//! Reads and renders the committed posts of one tangle.

use bytes::Bytes;
use tangle_core::{
    AttachmentManifest, COMMON_PART, ChangeBody, ClearBody, Graph, KeyLevel, Post, PostId, TangleId, select_winner,
};
use tangle_store::RetainedReader;

use super::limits::{MAX_EARLIER_EDIT_COUNT, MAX_SHOWN_NAME_CHARACTERS};
use super::{ChangeHistory, OutcomeCache, RenderedPost, TextState};
use crate::body::{Body, ChangeKind, ChangedValue};
use crate::error::ViewError;
use crate::node::{Context, Outbox};
use crate::{Plaintext, Result, TypedData};

const UNNAMED_APP: &str = "app";

/// A tangle whose rows cover its committed log.
pub(super) struct FeedReader<'a> {
    pub context: &'a mut Context,
    pub outbox: &'a Outbox,
    pub cache: &'a mut OutcomeCache,
    pub feed: TangleId,
    /// Whether the caller discards posts with missing bodies and reads them again, so that they need no late arrival.
    pub waits_for_bodies: bool,
    pub entry_count: u32,
}

impl FeedReader<'_> {
    pub fn read_graph<T>(&mut self, read: impl FnOnce(&Graph) -> T) -> Result<T> {
        Ok(self.context.get_store_mut().read_graph(&self.feed, read)?)
    }

    /// Returns the log index of the content post `id`.
    pub fn find_message(&mut self, id: &PostId) -> Result<u32> {
        let index = self.read_graph(|graph| graph.get_index(id).filter(|&index| graph.is_content(index)))?;
        Ok(index.ok_or(ViewError::NotMessage { id: *id })?)
    }

    pub fn read_posts(&mut self, indexes: &[u32]) -> Result<Vec<Post>> {
        let posts = self.context.get_store_mut().read_posts_at(&self.feed, indexes)?;
        self.check_complete(posts, indexes)
    }

    pub fn check_complete<T>(&self, posts: Vec<T>, indexes: &[u32]) -> Result<Vec<T>> {
        if posts.len() != indexes.len() {
            return Err(ViewError::FeedInRepair { feed: self.feed }.into());
        }
        Ok(posts)
    }

    /// Returns the text of the message or edit at `index`, also if it is only retained, or `None` if the device lacks it
    /// or its key. The text is empty if this version cannot decode it.
    pub fn read_text(&mut self, index: u32) -> Result<Option<String>> {
        let store = self.context.get_store_mut();
        let Some((_, mut content)) =
            store.read_retained_bodies(&self.feed, &[index], usize::MAX, RetainedReader::Local)?.pop()
        else {
            return Ok(None);
        };
        if ClearBody::decode(&content).is_some_and(|body| body.parts.is_some()) {
            let Some(part) = store.read_retained_part(&self.feed, index, COMMON_PART)? else { return Ok(None) };
            content = part;
        }
        let post = self.read_posts(&[index])?.remove(0);
        Ok(self.decrypt_content(&post, content)?.ok().map(|content| decode_edit(&post, &content)))
    }

    /// Returns the body of `post`, which is entry `index`, or its common part if it has parts. Without it, returns why.
    pub fn read_content(&mut self, post: &Post, index: u32) -> Result<Result<Bytes, TextState>> {
        let content = match post.body().get_parts_root() {
            Some(_) => self.context.get_store_mut().read_part(&self.feed, index, COMMON_PART)?,
            None => post.body().bytes().cloned(),
        };
        if content.is_none() && !self.waits_for_bodies {
            self.watch_missing_entry(index);
        }
        content.map_or(Ok(Err(TextState::Missing)), |content| self.decrypt_content(post, content))
    }

    fn watch_missing_entry(&mut self, index: u32) {
        self.context.has_uncommitted_read |= self.context.get_store_mut().watch_missing_entry(&self.feed, index);
    }

    /// A malformed ciphertext gives no bytes.
    fn decrypt_content(&mut self, post: &Post, content: Bytes) -> Result<Result<Bytes, TextState>> {
        Ok(match self.context.decrypt_body(post, content)? {
            Plaintext::AwaitingKey => Err(TextState::AwaitingKey),
            plaintext => Ok(plaintext.into_bytes().unwrap_or_default()),
        })
    }

    /// Renders entries, in the order of `indexes`.
    pub fn render_posts(&mut self, indexes: &[u32]) -> Result<Vec<RenderedPost>> {
        let posts = self.read_posts(indexes)?;
        self.render_loaded_posts(&posts, indexes)
    }

    /// Renders `posts`, which are the entries `indexes`.
    pub fn render_loaded_posts(&mut self, posts: &[Post], indexes: &[u32]) -> Result<Vec<RenderedPost>> {
        let mut rendered_posts = Vec::with_capacity(posts.len());
        for (post, &index) in posts.iter().zip(indexes) {
            let mut rendered = self.render_header(post)?;
            rendered.own_state = self.outbox.find_own_post_state(self.context, &post.tangle(), &post.id());
            if matches!(post.kind(), tangle_core::Kind::Content) {
                self.render_text(post, index, &mut rendered)?;
            }
            rendered_posts.push(rendered);
        }
        Ok(rendered_posts)
    }

    /// Renders a post without its text.
    pub fn render_header(&mut self, post: &Post) -> Result<RenderedPost> {
        Ok(RenderedPost {
            id: post.id(),
            feed: post.tangle(),
            identity: post.identity(),
            key: post.header().key,
            timestamp: post.header().timestamp,
            author_name: self.get_name(&post.identity())?,
            text: String::new(),
            state: if post.body().is_detached() { TextState::Missing } else { TextState::Unsupported },
            pending_edit: None,
            is_original_missing: false,
            reply_to: None,
            data: None,
            app_name: None,
            attachments: Vec::new(),
            reactions: Vec::new(),
            is_concurrent_with_revocation: false,
            own_state: None,
        })
    }

    fn render_text(&mut self, post: &Post, index: u32, rendered: &mut RenderedPost) -> Result<()> {
        let outcome = self.get_outcome(index)?;
        rendered.is_concurrent_with_revocation =
            outcome.has_labelled_change || self.read_graph(|graph| graph.is_concurrent_with_revocation(index))?;
        rendered.app_name = self.read_graph(|graph| find_app_name(graph, index))?;
        let is_removed = outcome.get_kind(ChangedValue::Visibility) == ChangeKind::Remove;
        let content =
            if outcome.is_deleted() || is_removed { Err(TextState::Missing) } else { self.read_content(post, index)? };
        let manifest = content.as_ref().ok().and_then(|content| Some(AttachmentManifest::split_content(content)?.0));
        let (lacks_original, is_own) = (content == Err(TextState::Missing), rendered.own_state.is_some());
        let mut data = None;
        match content.map(|content| decode_message(&content)) {
            Ok(Some((text, reply_to, original_data))) => {
                data = original_data;
                (rendered.state, rendered.text, rendered.reply_to) = (TextState::Original, text, reply_to)
            }
            Ok(None) => {}
            Err(state) => rendered.state = state,
        }
        if outcome.is_deleted() {
            rendered.state = TextState::Deleted;
        } else if is_removed {
            rendered.state = TextState::Removed;
        } else if outcome.get_kind(ChangedValue::Visibility) == ChangeKind::Hide {
            (rendered.state, rendered.text) = (TextState::Hidden, String::new());
        } else if let Some(edit) = outcome.get_winner(ChangedValue::Text) {
            match self.read_edit(edit.index)? {
                Ok(text) => (rendered.state, rendered.text) = (TextState::Edited, text),
                Err(state) => match self.read_earlier_edit(index, edit.index)? {
                    Some(text) => {
                        (rendered.state, rendered.text, rendered.pending_edit) = (TextState::Edited, text, Some(state))
                    }
                    None if rendered.state == TextState::Original => rendered.pending_edit = Some(state),
                    None => rendered.state = state,
                },
            }
        }
        rendered.is_original_missing =
            lacks_original && matches!(rendered.state, TextState::Edited | TextState::Hidden);
        // No caller waits for such a post, whose original has its `reply_to` and its attachments.
        if rendered.is_original_missing && self.waits_for_bodies {
            self.watch_missing_entry(index);
        }
        if matches!(rendered.state, TextState::Original | TextState::Edited) {
            rendered.attachments = manifest.map_or_else(Vec::new, |manifest| manifest.attachments().to_vec());
            rendered.data = data;
        }
        if !matches!(rendered.state, TextState::Deleted | TextState::Removed | TextState::Hidden) {
            rendered.reactions = self.list_reactions(post.id())?;
        }
        // What the user sees is only as saved as the least saved of the own posts that produce it.
        for change in outcome.winners.into_iter().flatten() {
            let id = self.read_graph(|graph| graph.get_id(change.index))?;
            let states = [rendered.own_state, self.outbox.find_own_post_state(self.context, &self.feed, &id)];
            rendered.own_state =
                states.into_iter().flatten().min_by_key(|state| (state.receipt_count, state.has_peer_copy));
        }
        let store = self.context.get_store_mut();
        if let Some(state) = &mut rendered.own_state
            && (!rendered.attachments.is_empty() || rendered.state == TextState::Missing)
            && store.lacks_restored_bytes(&self.feed, index)?
        {
            (state.receipt_count, state.is_saved) = (0, false);
        }
        // Only the device that signed a post gets the receipts for its files.
        if !is_own && !rendered.attachments.is_empty() {
            rendered.own_state.take_if(|state| state.is_saved);
        }
        Ok(())
    }

    fn read_edit(&mut self, index: u32) -> Result<Result<String, TextState>> {
        let post = self.read_posts(&[index])?.remove(0);
        Ok(self.read_content(&post, index)?.map(|content| decode_edit(&post, &content)))
    }

    /// Returns the text of the edit of the message at `target_index` that wins without the unreadable ones, of which
    /// `winner_index` is the first.
    fn read_earlier_edit(&mut self, target_index: u32, mut winner_index: u32) -> Result<Option<String>> {
        let mut changes = self.list_changes(target_index)?;
        for _ in 0..MAX_EARLIER_EDIT_COUNT {
            changes.retain(|change| change.index != winner_index);
            let Some(edit) = self.read_graph(|graph| select_winner(graph, &changes, ChangedValue::Text))? else {
                break;
            };
            if let Ok(text) = self.read_edit(edit.index)? {
                return Ok(Some(text));
            }
            winner_index = edit.index;
        }
        Ok(None)
    }

    pub fn get_change_history(&mut self, target: PostId) -> Result<ChangeHistory> {
        let target_index = self.find_message(&target)?;
        let (outcome, mut changes) = (self.get_outcome(target_index)?, self.list_changes(target_index)?);
        self.read_graph(|graph| {
            changes.sort_by(|left, right| graph.compare_display_order(left.index, right.index));
            let labelled_changes = changes.iter().filter(|change| change.is_labelled(graph));
            ChangeHistory {
                changes: changes.iter().map(|change| graph.get_id(change.index)).collect(),
                labelled_changes: labelled_changes.map(|change| graph.get_id(change.index)).collect(),
                text_source: outcome.get_winner(ChangedValue::Text).map_or(target, |edit| graph.get_id(edit.index)),
                is_deleted: outcome.is_deleted(),
                visibility: outcome.get_kind(ChangedValue::Visibility),
            }
        })
    }
}

/// Returns the name of the app whose key signed the entry `index`.
fn find_app_name(graph: &Graph, index: u32) -> Option<String> {
    let is_app = graph.get_proven_rights(index).0 == KeyLevel::App;
    let grant = is_app.then(|| graph.get_control_post(graph.get_proof_indexes(index).0))??;
    let name = crate::profile::decode_name(grant).filter(|name| !name.trim().is_empty());
    Some(name.as_deref().unwrap_or(UNNAMED_APP).chars().take(MAX_SHOWN_NAME_CHARACTERS).collect())
}

/// Returns the text of a message's `content`, the post that it answers, and its data.
pub(super) fn decode_message(content: &[u8]) -> Option<(String, Option<PostId>, Option<TypedData>)> {
    let body = AttachmentManifest::split_content(content).map_or(content, |(_, body)| body);
    let (data, body) = TypedData::split_body(body);
    let Body::Text { text, reply_to } = Body::decode(body)? else { return None };
    Some((text, reply_to, data))
}

/// Returns the text in the `content` of `post`, which may be an edit of version 0.1.
fn decode_edit(post: &Post, content: &[u8]) -> String {
    let is_legacy = *post.kind() == tangle_core::Kind::Merge && post.body().get_parts_root().is_none();
    match ChangeBody::decode(content).and_then(|body| body.legacy_text).filter(|_| is_legacy) {
        Some(text) => text.to_owned(),
        None => decode_message(content).unwrap_or_default().0,
    }
}
