//! Conversations, following a person, and blocking. An interrupted call can be repeated.

use tangle_core::{IdentityId, PostId, Role, TangleId};

use super::Device;
use crate::error::ConversationError;
use crate::view::BlockAction;
use crate::{AccessChange, DeviceNode, Result};

impl Device {
    /// Returns the conversation with `peer`. A new one is a request to them, in `shared_feed` or another feed of both.
    pub async fn start_conversation(&self, peer: IdentityId, shared_feed: Option<TangleId>) -> Result<TangleId> {
        for feed in self.call(move |node, _| node.list_conversations_to_follow(peer)).await? {
            self.call_and_commit(move |node, now| node.follow_feed(now, feed)).await?;
        }
        // A third person may have a role by now.
        let list_feeds = move |node: &mut DeviceNode, _| {
            Ok([node.list_conversations(peer)?, node.list_unloaded_conversations(peer)?].concat())
        };
        let feeds = self.call(list_feeds).await?;
        self.catch_up(move |node| feeds.iter().all(|feed| node.is_tangle_synced(feed))).await?;
        let feed = self.call_and_commit(move |node, now| node.open_conversation(now, peer, shared_feed)).await?;
        self.call_and_commit(move |node, now| node.grant_conversation(now, feed, peer)).await?;
        self.call_and_commit(move |node, now| node.request_conversation(now, feed, shared_feed)).await?;
        Ok(feed)
    }

    /// Follows the personal feed of `peer`, and asks them for a role in it. Returns that feed.
    pub async fn follow_person(&self, peer: IdentityId, shared_feed: Option<TangleId>) -> Result<TangleId> {
        let feed = self.call_and_commit(move |node, now| node.request_following(now, peer, shared_feed)).await?;
        self.call_and_commit(move |node, now| node.follow_feed(now, feed).map(|()| feed)).await
    }

    /// Follows the conversations that the sender of the request `id` has asked for, or lets its sender read the personal feed. Returns that feed.
    pub async fn accept_request(&self, id: PostId) -> Result<TangleId> {
        let requests = self.call(move |node, _| node.find_requests(id)).await?;
        let request = requests[0].clone();
        if let Some(feed) = request.kind.get_conversation() {
            // The named one comes last, so that an interrupted call can be repeated.
            for other_feed in requests.iter().rev().filter_map(|request| request.kind.get_conversation()) {
                self.follow_feed(other_feed).await?;
            }
            return Ok(feed);
        }
        let (shared_feed, sender, identity) = (request.feed, request.sender, self.get_identity());
        let read = move |node: &mut DeviceNode, _| {
            Ok((node.read_contact(shared_feed, sender)?, node.context.identity.personal_feed))
        };
        let (contact, feed) = self.call(read).await?;
        let feed = feed.ok_or(ConversationError::NoPersonalFeed { identity })?;
        self.change_access(AccessChange::Grant { feed, contacts: vec![contact], role: Role::Reader }).await?;
        // Without this, the request would return after a removal.
        self.call_and_commit(move |node, now| node.dismiss_requests(now, &requests).map(|()| feed)).await
    }

    pub async fn decline_request(&self, id: PostId) -> Result<()> {
        self.call_and_commit(move |node, now| {
            node.find_requests(id).and_then(|requests| node.dismiss_requests(now, &requests))
        })
        .await
    }

    /// A block hides the requests of `peer`, ends the conversations with them, and takes their role in the personal feed.
    pub async fn set_blocked(&self, peer: IdentityId, is_blocked: bool) -> Result<()> {
        if !is_blocked {
            // The unblock comes first, or a device would unfollow these conversations again.
            self.call_and_commit(move |node, now| node.set_blocked(now, peer, false)).await?;
            for feed in self.call(move |node, _| node.list_suspended_conversations(peer)).await? {
                self.follow_feed(feed).await?;
            }
            return Ok(());
        }
        // The enforcement closes an accepted conversation that is yet to arrive.
        self.call_and_commit(move |node, now| node.set_blocked(now, peer, true)).await?;
        let list_feeds = move |node: &mut DeviceNode, _| {
            Ok(Vec::from_iter(node.list_conversations(peer)?.into_iter().chain(node.context.identity.personal_feed)))
        };
        for feed in self.call(list_feeds).await? {
            let find_action = move |node: &mut DeviceNode, _| node.find_block_action(feed, &[peer].into());
            let mut next_action = self.call(find_action).await?;
            while let Some(action) = next_action {
                let result = self.apply_block_action(feed, action).await;
                next_action = self.call(find_action).await?;
                // An error does not count if the enforcement of this or another device has made the change meanwhile.
                if next_action == Some(action) {
                    result?;
                    break;
                }
            }
        }
        Ok(())
    }

    async fn apply_block_action(&self, feed: TangleId, action: BlockAction) -> Result<()> {
        match action {
            BlockAction::Remove(person) => {
                let change = AccessChange::Remove { feed, identities: vec![person], is_cascading: false };
                self.change_access(change).await.map(drop)
            }
            BlockAction::Unfollow => self.unfollow_feed(feed).await,
        }
    }
}
