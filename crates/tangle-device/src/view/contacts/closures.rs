//! A person who stops following a conversation says so in it, by a dismissal of the conversation's ID: a closure.
//!
//! The other person's device then sends a request for the messages that the closure has not seen. So no unfollow or block,
//! on whichever device and however concurrent, leaves a message without a way to its recipient.

use std::collections::BTreeSet;
use std::time::Duration;

use tangle_core::{Graph, IdentityId, KeyLevel, PostFormat, PostId, Role, TangleId};
use tangle_store::Store;
use tangle_sync::Time;

use super::RequestKind;
use crate::error::{ConversationError, log_failure};
use crate::limits::READ_RETRY_INTERVAL;
use crate::view::annotations::{Annotation, Subject};
use crate::view::limits::MAX_ANSWERED_REQUESTS;
use crate::{DeviceNode, Error, Result};

/// The conversations that may need a [`RequestKind::Resumption`].
#[derive(Default)]
pub(crate) struct Resumptions {
    due_feeds: BTreeSet<TangleId>,
    has_started: bool,
    retry_time: Option<Duration>,
}

impl Resumptions {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.retry_time
    }
}

#[derive(Clone, Copy)]
struct Closure {
    tangle: TangleId,
    index: u32,
    id: PostId,
}

fn is_labelled(graph: &Graph, index: u32) -> bool {
    graph.is_concurrent_with_loss_of_role(index, Role::Reader)
}

/// Only the message of a live device comes with a follow that counts.
fn has_written_after(graph: &Graph, identity: &IdentityId, closure: u32) -> bool {
    graph.list_content_by(identity, closure).into_iter().rev().any(|message| {
        graph.get_proven_rights(message).0 > KeyLevel::App
            && !is_labelled(graph, message)
            && graph.is_in_past(closure, message)
    })
}

/// Lists the log index and the ID of the last message of each key of `identity`, the latest first.
fn list_last_messages(graph: &Graph, identity: &IdentityId) -> Vec<(u32, PostId)> {
    let (mut keys, mut messages) = (BTreeSet::new(), graph.list_content_by(identity, 0));
    if graph.format() == PostFormat::V2 {
        // The log has the order of the download, which starts with the newest page.
        messages.sort_by(|&left, &right| graph.compare_display_order(left, right));
    }
    (messages.into_iter().rev())
        .filter(|&message| keys.insert(graph.get_author(message).1))
        .map(|index| (index, graph.get_id(index)))
        .collect()
}

impl DeviceNode {
    /// Tells whether `feed` is a conversation whose other person has left it, or has closed it and not written since.
    pub fn has_conversation_ended(&mut self, feed: TangleId) -> Result<bool> {
        let Some(peer) = self.find_peer(feed)? else { return Ok(false) };
        if !self.has_both_members(feed, peer)? {
            return Ok(true);
        }
        // A revoked key's closure still causes a request, since its unfollow may count.
        let Some(Closure { tangle, index, .. }) = self.list_unlifted_closures(feed, peer)?.pop() else {
            return Ok(false);
        };
        Ok(self.get_store_mut().read_graph(&tangle, |graph| !is_labelled(graph, index))?)
    }

    /// Answers the requests for the earlier closures of `feed`, which would otherwise be listed after an unfollow.
    pub fn dismiss_resumptions(&mut self, now: Time, feed: TangleId) -> Result<()> {
        if !self.can_close_conversation(feed)? {
            return Ok(());
        }
        let mut dismissals = Vec::new();
        for (_, id) in self.list_closures(feed, self.get_identity())?.into_iter().rev().take(MAX_ANSWERED_REQUESTS) {
            dismissals.extend((!self.is_dismissed(id)?).then_some(Annotation::Dismissal(id)));
        }
        match self.list_stored_feed_lists().pop().filter(|_| !dismissals.is_empty()) {
            Some(list) => self.publish_annotations(now, list, (&dismissals, &[]), None).map(drop),
            None => Ok(()),
        }
    }

    /// Signs a closure if `feed` is a conversation. The unfollow must follow in the same step.
    pub(crate) fn close_conversation(&mut self, now: Time, feed: TangleId) -> Result<()> {
        let Some(peer) = (if self.can_close_conversation(feed)? { self.find_peer(feed)? } else { None }) else {
            return Ok(());
        };
        // No annotation has a message of format 2 in its past, so dismissals say which the person has. The closure in a
        // predecessor needs them too, because it can arrive before that in the successor.
        let last_tangle = self.get_successors().resolve_feed(feed);
        let messages = self.get_store_mut().read_graph(&last_tangle, |graph| match graph.format() {
            PostFormat::V1 => Vec::new(),
            PostFormat::V2 => list_last_messages(graph, &peer),
        })?;
        let ids = messages.into_iter().map(|(_, id)| id).take(MAX_ANSWERED_REQUESTS).chain([feed]);
        self.publish_annotations(now, feed, (&Vec::from_iter(ids.map(Annotation::Dismissal)), &[]), None).map(drop)
    }

    /// Fails if no message in `feed` can reach the other person. Returns whether this person's closure is in force, in which
    /// case [`lift_closures`](Self::lift_closures) must follow a message.
    pub(crate) fn check_conversation_writable(&mut self, feed: TangleId) -> Result<bool> {
        let peer = match self.find_peer(feed) {
            Ok(Some(peer)) => peer,
            Err(error) if error.is_loading() => return Err(error),
            // An unreadable name must not stop a feed's posts.
            Ok(None) | Err(_) => return Ok(false),
        };
        if self.get_store_mut().read_uncommitted_graph(&feed, |graph| graph.get_role(&peer).is_none())?
            || self.has_conversation_ended(feed)?
                && self.context.identity.is_live_device()
                && !self.has_shared_feed(peer)?
        {
            return Err(ConversationError::Ended { identity: peer }.into());
        }
        Ok(!self.list_unlifted_closures(feed, self.get_identity())?.is_empty())
    }

    /// Follows `feed`, since the unfollow of a closure may not have arrived yet. A message of format 2 has no closure in its
    /// past, so there it also dismisses the person's closures.
    pub(crate) fn lift_closures(&mut self, now: Time, feed: TangleId) -> Result<()> {
        let is_format_2 = self.get_store_mut().read_graph(&feed, Graph::format)? == PostFormat::V2;
        let closures = self.list_unlifted_closures(feed, self.get_identity())?;
        if is_format_2 && !closures.is_empty() && self.context.identity.is_live_device() {
            let dismissals = Vec::from_iter(closures.iter().map(|closure| Annotation::Dismissal(closure.id)));
            self.publish_annotations(now, feed, (&dismissals, &[]), None)?;
        }
        self.get_successors().resolve_tangles(feed).into_iter().try_for_each(|tangle| self.follow_feed(now, tangle))
    }

    /// Takes a `tangle` that has new posts or bodies.
    pub(crate) fn schedule_resumption(&mut self, tangle: TangleId) {
        if self.has_conversation_name(&tangle) && self.get_store().contains_tangle(&tangle) {
            self.resumptions.due_feeds.insert(self.get_successors().resolve_feed(tangle));
        }
    }

    pub(crate) fn request_resumptions(&mut self, now: Time) {
        self.resumptions.retry_time.take_if(|time| *time <= now.monotonic);
        if self.resumptions.retry_time.is_some() || !self.context.identity.is_live_device() {
            return;
        }
        if !self.resumptions.has_started && self.is_feed_list_read() {
            self.resumptions.has_started = true;
            for feed in [self.list_followed_feeds(), self.list_unfollowed_feeds()].concat() {
                self.schedule_resumption(feed);
            }
        }
        for feed in self.resumptions.due_feeds.clone() {
            if self.is_feed_followed(&feed) && self.is_downloading(&feed) {
                continue;
            }
            let Some(result) = Store::try_step(self, |node| node.request_resumption(now, feed)) else { continue };
            if matches!(result, Err(Error::Disk(_))) {
                self.resumptions.retry_time = Some(now.monotonic + READ_RETRY_INTERVAL);
            } else {
                self.resumptions.due_feeds.remove(&feed);
            }
            log_failure("ask to resume a conversation", result);
        }
    }

    fn request_resumption(&mut self, now: Time, feed: TangleId) -> Result<()> {
        let feed = self.get_successors().resolve_feed(feed);
        let Some(peer) = (if self.is_feed_left(&feed) { None } else { self.find_peer(feed)? }) else { return Ok(()) };
        let Some(closure @ Closure { tangle, id, .. }) = self.list_unlifted_closures(feed, peer)?.pop() else {
            return Ok(());
        };
        let needs_request = self.has_unseen_message(tangle, peer, closure)?
            || tangle != feed && self.has_unseen_message(feed, peer, closure)?;
        if needs_request && self.has_both_members(feed, peer)? && !self.list_blocked_people()?.contains_key(&peer) {
            self.send_request_once(now, peer, RequestKind::Resumption { feed: tangle, closure: id }, None)?;
        }
        Ok(())
    }

    /// Tells whether `peer` lacked one of this person's messages in `tangle` when they signed `closure`.
    fn has_unseen_message(&mut self, tangle: TangleId, peer: IdentityId, closure: Closure) -> Result<bool> {
        let identity = self.get_identity();
        for (index, id) in self.get_store_mut().read_graph(&tangle, |graph| list_last_messages(graph, &identity))? {
            let is_in_past = tangle == closure.tangle
                && self.get_store_mut().read_graph(&tangle, |graph| graph.is_in_past(index, closure.index))?;
            if !is_in_past && !self.has_dismissal(closure.tangle, id, peer)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn has_dismissal(&mut self, tangle: TangleId, id: PostId, signer: IdentityId) -> Result<bool> {
        self.read_feed(tangle, |reader| {
            let dismissals = reader.list_unlabelled_annotations(Subject::Dismissals(id))?;
            reader.read_graph(|graph| dismissals.iter().any(|entry| graph.get_author(entry.index).0 == signer))
        })
    }

    fn can_close_conversation(&mut self, feed: TangleId) -> Result<bool> {
        if !self.context.identity.is_live_device() || !self.is_feed_followed(&feed) {
            return Ok(false);
        }
        self.find_peer(feed)?.map_or(Ok(false), |peer| self.has_both_members(feed, peer))
    }

    /// Lists the last closure by `identity` in each tangle of `feed`, the successor's last, unless they have lifted it.
    fn list_unlifted_closures(&mut self, feed: TangleId, identity: IdentityId) -> Result<Vec<Closure>> {
        let (mut tangles, mut closures) = (self.get_successors().list_tangles(feed), Vec::new());
        tangles.retain(|tangle| self.get_store().contains_tangle(tangle));
        for &tangle in &tangles {
            let Some((index, id)) = self.list_closures(tangle, identity)?.pop() else { continue };
            let is_lifted =
                self.get_store_mut().read_graph(&tangle, |graph| has_written_after(graph, &identity, index))?
                    || self.has_dismissal(tangles[tangles.len() - 1], id, identity)?;
            closures.extend((!is_lifted).then_some(Closure { tangle, index, id }));
        }
        Ok(closures)
    }

    fn list_closures(&mut self, feed: TangleId, identity: IdentityId) -> Result<Vec<(u32, PostId)>> {
        self.read_feed(feed, |reader| {
            let entries = reader.list_annotations(Subject::Dismissals(feed))?;
            reader.read_graph(|graph| {
                let is_closure = |&index: &u32| {
                    graph.get_author(index).0 == identity && graph.get_proven_rights(index).0 > KeyLevel::App
                };
                entries
                    .iter()
                    .map(|entry| entry.index)
                    .filter(is_closure)
                    .map(|index| (index, graph.get_id(index)))
                    .collect()
            })
        })
    }
}
