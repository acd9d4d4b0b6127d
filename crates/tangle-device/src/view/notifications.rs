//! Whom a message concerns: the author of the post that it answers, the people whom it mentions, or the other person of a conversation.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::push::{MAX_SUBSCRIPTIONS, Subscription};
use tangle_core::{Graph, IdentityId, PostId, PublicKey, TangleId};
use tangle_sync::Time;

use super::annotations::{Annotation, Subject};
use super::limits::{MAX_MENTIONS, MAX_NOTIFICATION_COUNT, READ_CHUNK_POST_COUNT};
use super::mentions::MENTION_MARKS;
use super::reader::{FeedReader, decode_message};
use super::{RenderedPost, TextState};
use crate::error::ConversationError;
use crate::{DeviceNode, Result};

/// The length of a P-256 public key in uncompressed form.
const PUBLIC_KEY_BYTES: usize = 65;

/// Why a message concerns someone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotificationKind {
    Reply,
    Mention,
    Message,
}

/// An unread message that concerns this person.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notification {
    pub kind: NotificationKind,
    pub post: RenderedPost,
}

impl FeedReader<'_> {
    /// Returns the author of the post `id` of this tangle or of its predecessor.
    pub(super) fn find_author(&mut self, id: &PostId) -> Result<Option<IdentityId>> {
        let find_author = |graph: &Graph| Some(graph.get_author(graph.get_index(id)?).0);
        match self.read_graph(|graph| (find_author(graph), graph.get_predecessor()))? {
            (None, Some(predecessor)) => Ok(self.context.get_store_mut().read_graph(&predecessor, find_author)?),
            (author, _) => Ok(author),
        }
    }

    /// An edit notifies nobody, so only the text that `post` was signed with counts.
    fn find_original_mentions(&mut self, post: &RenderedPost) -> Result<BTreeSet<IdentityId>> {
        let index = self.find_message(&post.id)?;
        let original_text = match post.state {
            TextState::Edited => Some(self.read_text(index)?.unwrap_or_default()),
            _ => None,
        };
        self.find_mentions(index, original_text.as_ref().unwrap_or(&post.text))
    }

    /// Lists the other members whom `post` concerns. `peer` is its author's counterpart, if the feed is a conversation.
    fn list_addressees(
        &mut self,
        post: &RenderedPost,
        peer: Option<IdentityId>,
    ) -> Result<Vec<(IdentityId, NotificationKind)>> {
        if !matches!(post.state, TextState::Original | TextState::Edited) {
            return Ok(Vec::new());
        }
        let mentions = if peer.is_some() { BTreeSet::new() } else { self.find_original_mentions(post)? };
        let replied_author = post.reply_to.map(|id| self.find_author(&id)).transpose()?.flatten();
        self.read_graph(|graph| {
            let first = peer
                .map(|peer| (peer, NotificationKind::Message))
                .or(replied_author.map(|author| (author, NotificationKind::Reply)));
            let others = mentions.iter().filter(|identity| Some(**identity) != replied_author);
            let addressees = first.into_iter().chain(others.map(|identity| (*identity, NotificationKind::Mention)));
            let members =
                addressees.filter(|(identity, _)| *identity != post.identity && graph.get_role(identity).is_some());
            members.take(MAX_MENTIONS).collect()
        })
    }
}

impl DeviceNode {
    /// Lists the unread messages that concern this person, the newest first, without those of muted feeds and blocked people.
    /// It skips the feeds in which no post and no late text has arrived after `after_sequence`.
    pub fn list_notifications(&mut self, after_sequence: u64) -> Result<Vec<Notification>> {
        let (identity, blocked, mut notifications) = (self.get_identity(), self.list_blocked_people()?, Vec::new());
        let (mut feeds, mut late_feeds, mut sequence) = (Vec::new(), BTreeSet::new(), after_sequence);
        while let Some(arrival) = self.get_store().find_next_late_arrival(sequence) {
            sequence = arrival.first_sequence + arrival.range.len() as u64 - 1;
            late_feeds.insert(arrival.tangle);
        }
        // A long scan repeats this call many times, so all scans precede the rendering.
        for feed in self.list_followed_feeds() {
            if !self.is_feed_muted(feed)
                && (self.get_store().get_last_arrival(&feed) > after_sequence || late_feeds.contains(&feed))
                && self.get_overview(feed)?.unread_count > 0
            {
                let ranges = self.list_unread_ranges(feed)?;
                feeds.push((feed, self.read_feed(feed, |reader| reader.scan_unread_messages(ranges))?));
            }
        }
        for (feed, unread) in feeds {
            let (recipient, max_count) =
                (self.find_peer(feed)?.map(|_| identity), notifications.len() + MAX_NOTIFICATION_COUNT);
            self.read_feed(feed, |reader| {
                for indexes in reader.list_notification_candidates(unread)?.chunks(READ_CHUNK_POST_COUNT) {
                    let posts = if notifications.len() < max_count { reader.render_posts(indexes)? } else { break };
                    for post in posts.into_iter().filter(|post| !blocked.contains_key(&post.identity)) {
                        let addressees = reader.list_addressees(&post, recipient)?;
                        let own = addressees.into_iter().find(|(addressee, _)| *addressee == identity);
                        notifications.extend(own.map(|(_, kind)| Notification { kind, post }));
                    }
                }
                Ok(())
            })?;
        }
        notifications
            .sort_by_key(|notification| std::cmp::Reverse((notification.post.timestamp, notification.post.id)));
        notifications.truncate(MAX_NOTIFICATION_COUNT);
        Ok(notifications)
    }

    /// Lists those of the ascending entries `indexes` that are unread messages without files, and concern this person.
    pub(crate) fn list_notifying_texts(&mut self, feed: TangleId, indexes: &[u32]) -> Result<Vec<u32>> {
        let (identity, marker) = (self.get_identity(), self.load_read_marker(feed)?);
        let recipient = self.find_peer(feed)?.map(|_| identity);
        self.read_feed(feed, |reader| {
            let is_unread =
                |graph: &Graph, index| index < graph.len() && graph.is_content(index) && !marker.is_read(index);
            let indexes = reader
                .read_graph(|graph| Vec::from_iter(indexes.iter().copied().filter(|&index| is_unread(graph, index))))?;
            // No post is shown, so a missing body needs no late arrival.
            reader.waits_for_bodies = true;
            let mut notifying_indexes = Vec::new();
            for (post, index) in reader.render_posts(&indexes)?.into_iter().zip(indexes) {
                let addressees = reader.list_addressees(&post, recipient)?;
                if post.attachments.is_empty() && addressees.iter().any(|(addressee, _)| *addressee == identity) {
                    notifying_indexes.push(index);
                }
            }
            Ok(notifying_indexes)
        })
    }

    /// Tells, without reading the disk, whether a new message with `body` can concern someone.
    pub(crate) fn may_concern_someone(&self, feed: &TangleId, body: &[u8]) -> bool {
        self.has_conversation_name(feed)
            || decode_message(body)
                .is_some_and(|(text, reply_to, _)| reply_to.is_some() || text.contains(MENTION_MARKS))
    }

    /// Lists the people whom the own, committed message `id` concerns.
    pub(crate) fn list_recipients(&mut self, feed: TangleId, id: PostId) -> Result<Vec<IdentityId>> {
        let peer = self.find_peer(feed)?;
        self.read_feed(feed, |reader| {
            let index = reader.find_message(&id)?;
            let post = reader.render_posts(&[index])?.remove(0);
            Ok(reader.list_addressees(&post, peer)?.into_iter().map(|(identity, _)| identity).collect())
        })
    }

    /// Returns the Web Push subscription of each of the person's keys that has ever had one, live or not.
    pub(crate) fn list_push_subscriptions(&mut self) -> Result<BTreeMap<PublicKey, Option<Subscription>>> {
        let mut subscriptions = BTreeMap::new();
        for list in self.list_stored_feed_lists() {
            self.read_feed(list, |reader| {
                for register in reader.list_registers(Subject::Subscriptions)? {
                    if let Annotation::Subscription(subscription) = register.annotation {
                        subscriptions
                            .insert(reader.read_graph(|graph| graph.get_author(register.index).1)?, subscription);
                    }
                }
                Ok(())
            })?;
        }
        Ok(subscriptions)
    }

    /// Returns this device's Web Push subscription.
    pub fn get_push_subscription(&mut self) -> Result<Option<Subscription>> {
        Ok(self.list_push_subscriptions()?.remove(&self.get_key()).flatten())
    }

    /// Replaces this device's Web Push subscription. Any of the person's devices then registers it with the relays.
    pub fn set_push_subscription(&mut self, now: Time, subscription: Option<Subscription>) -> Result<()> {
        let (list, mut others) = (self.select_feed_list()?, self.list_push_subscriptions()?);
        if others.remove(&self.get_key()).flatten() == subscription {
            return Ok(());
        }
        if let Some(subscription) = &subscription {
            let is_key = |key: &[u8]| key.len() == PUBLIC_KEY_BYTES && key[0] == 4;
            if subscription.get_origin().is_none()
                || !is_key(&subscription.public_key)
                || !is_key(&subscription.vapid_public_key)
            {
                return Err(ConversationError::InvalidSubscription.into());
            }
            others.retain(|key, other| other.is_some() && self.context.identity.log.get_principal(key).is_ok());
            if others.len() >= MAX_SUBSCRIPTIONS {
                return Err(ConversationError::TooManySubscriptions { limit: MAX_SUBSCRIPTIONS }.into());
            }
        }
        // A key's previous post is always in the past of its next.
        self.publish_annotations(now, list, (&[Annotation::Subscription(subscription)], &[]), None).map(drop)
    }
}
