//! What a reader sees: messages with their authors' names and with edits, deletions and hiding applied.
//!
//! Only durable posts are shown. The operations are methods of [`DeviceNode`]; run them with
//! [`Device::call`](crate::Device::call), or follow new messages with a [`PostStream`].

mod annotations;
mod announced;
mod attachments;
mod contacts;
mod converted;
mod converted_unread;
mod cursor;
mod deferred;
mod events;
mod explain;
mod feed_profile;
mod index;
pub mod limits;
mod lookup;
mod mentions;
mod moderation;
mod names;
mod notification_index;
mod notifications;
mod overview;
mod page;
mod reactions;
mod reader;
mod renumbered;
mod search;
mod shown_erasures;
mod stream;
#[cfg(test)]
mod tests;
mod text_waits;
mod types;
mod undo;
mod unread;
mod withheld;
mod write;

pub use attachments::AttachmentId;
pub use contacts::{ContactRequest, RequestKind};
pub use cursor::{EventCursor, InvalidEventCursor};
pub use feed_profile::FeedProfile;
pub use lookup::{find_key, matches_key, matches_prefix, normalize_name, select_unique_match};
pub use moderation::{PurgeProgress, RemovedMember, Report};
pub use notifications::{Notification, NotificationKind};
pub use overview::FeedOverview;
pub use reactions::Reaction;
pub use search::{Search, SearchCursor, SearchLimits, SearchPage};
pub use stream::PostStream;
use tangle_core::{IdentityId, PostId, TangleId};
pub use types::*;
pub use write::encode_message;

pub(crate) use self::annotations::SealedValue;
pub(crate) use self::announced::AnnouncedMessages;
pub(crate) use self::contacts::{
    BlockAction, BlockEnforcement, Inbox, Resumptions, escape_feed_name, unescape_feed_name,
};
pub(crate) use self::deferred::DeferredEvents;
pub(crate) use self::index::OutcomeCache;
pub(crate) use self::moderation::{Purges, ReportTargets};
pub(crate) use self::overview::LastPosts;
use self::reader::FeedReader;
pub(crate) use self::search::SearchIndex;
pub(crate) use self::shown_erasures::ShownErasures;
pub(crate) use self::text_waits::TextWaits;
pub(crate) use self::undo::store_shared_repetition;
pub(crate) use self::unread::ConcealedCounts;
pub(crate) use self::write::ChangeDraft;
use crate::{DeviceNode, Result};

impl DeviceNode {
    /// Returns the display names of `identities` in `feed`, each different from every other person's there.
    pub fn list_names(&mut self, feed: TangleId, identities: &[IdentityId]) -> Result<Vec<String>> {
        self.read_feed(feed, |reader| identities.iter().map(|identity| reader.get_name(identity)).collect())
    }

    /// Returns the text that the message or edit `id` was signed with, if this device still has it.
    pub fn get_signed_text(&mut self, feed: TangleId, id: PostId) -> Result<Option<String>> {
        self.read_feed(feed, |reader| match reader.read_graph(|graph| graph.get_index(&id))? {
            Some(index) => reader.read_text(index),
            None => Ok(None),
        })
    }

    pub fn get_change_history(&mut self, feed: TangleId, target: PostId) -> Result<ChangeHistory> {
        self.read_feed(feed, |reader| reader.get_change_history(target))
    }

    fn read_feed<T>(&mut self, feed: TangleId, read: impl FnOnce(&mut FeedReader<'_>) -> Result<T>) -> Result<T> {
        if !self.get_store().contains_tangle(&feed) {
            return Err(crate::error::ViewError::EmptyFeed { feed }.into());
        }
        let Self { context, outbox, view: cache, .. } = self;
        let mut reader = FeedReader { context, outbox, cache, feed, waits_for_bodies: false, entry_count: 0 };
        reader.scan_new_entries()?;
        read(&mut reader)
    }
}
