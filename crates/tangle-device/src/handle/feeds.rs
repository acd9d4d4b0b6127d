//! Feeds, their members and their invites.

use std::time::Duration;

use tangle_core::{IdentityId, PostId, TangleId};

use super::Device;
use crate::{
    AccessChange, DeviceNode, Error, ErrorKind, FeedInvite, FeedStatus, InviteOptions, JoinState, JoinStatus,
    PublishRequest, Result,
};

/// How long a follow waits for the root post, which shows whether the ID is a feed's.
const FEED_ROOT_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a read waits for a page during a download.
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

impl Device {
    pub async fn create_feed(&self, name: String, is_public: bool) -> Result<TangleId> {
        self.call_and_commit(move |node, now| node.create_feed(now, &name, is_public)).await
    }

    /// Like [`create_feed`](Self::create_feed). Format 2 is experimental, and earlier releases cannot read it.
    pub async fn create_feed_in_format(
        &self,
        name: String,
        is_public: bool,
        format: tangle_core::PostFormat,
    ) -> Result<TangleId> {
        self.call_and_commit(move |node, now| node.create_feed_in_format(now, &name, is_public, format)).await
    }

    pub async fn list_feeds(&self) -> Result<Vec<FeedStatus>> {
        self.confirm_gateway().await?;
        self.read_committed(|node| node.list_feeds()).await
    }

    pub async fn get_feed(&self, feed: TangleId) -> Result<FeedStatus> {
        self.confirm_gateway().await?;
        self.read_committed(move |node| node.get_feed(feed)).await
    }

    /// Follows `feed` on all of the person's devices. Works offline and before a grant.
    pub async fn follow_feed(&self, feed: TangleId) -> Result<()> {
        self.call_and_commit(move |node, now| node.follow_feed(now, feed)).await?;
        let is_answered = move |node: &mut DeviceNode| {
            node.is_tangle_synced(&feed) || !node.get_store().get_committed_log(&feed).is_empty()
        };
        self.wait_while(FEED_ROOT_TIMEOUT, DeviceNode::is_relay_expected, is_answered).await?;
        match self
            .call(move |node, _| Ok(node.get_store_mut().read_graph(&feed, tangle_core::Graph::is_identity_log)?))
            .await?
        {
            true => Err(crate::error::FeedError::NotAFeed { id: feed }.into()),
            false => Ok(()),
        }
    }

    /// Signs posts, and returns their IDs once they are on this device's disk.
    pub async fn publish(&self, feed: TangleId, request: PublishRequest) -> Result<Vec<PostId>> {
        if request.attachments.is_some() {
            self.wait_for_capacity().await?;
        }
        let first_request = request.clone();
        let try_publish = move |node: &mut DeviceNode, now| match node.list_blocked_followers(feed)? {
            people if people.is_empty() => node.publish(now, feed, first_request).map(Ok),
            people => Ok(Err(people)),
        };
        match self.call_and_commit(try_publish).await {
            Ok(Ok(ids)) => return Ok(ids),
            Ok(Err(people)) => self.remove_followers(feed, people).await?,
            // The relay's answer decides most rejections, so only a long download leaves one open.
            Err(Error::Feed(crate::error::FeedError::StillDownloading { feed })) => {
                let is_answered = move |node: &mut DeviceNode| {
                    node.is_tangle_synced(&feed) || node.is_feed_refused(&feed) || node.get_backlog_count(&feed) > 0
                };
                self.catch_up(is_answered).await?;
            }
            Err(error) => return Err(error),
        }
        self.call_and_commit(move |node, now| node.publish(now, feed, request)).await
    }

    /// Removes the blocked people who would read a new text of `feed`.
    pub(super) async fn remove_blocked_followers(&self, feed: TangleId) -> Result<()> {
        let list =
            move |node: &mut DeviceNode, _| node.list_blocked_followers(node.get_successors().resolve_feed(feed));
        let identities = self.call(list).await?;
        if identities.is_empty() { Ok(()) } else { self.remove_followers(feed, identities).await }
    }

    /// A `standard` key leaves the removal to the person's other devices.
    async fn remove_followers(&self, feed: TangleId, identities: Vec<IdentityId>) -> Result<()> {
        match self.change_access(AccessChange::Remove { feed, identities, is_cascading: false }).await {
            Err(error) if error.get_kind() != ErrorKind::Forbidden => Err(error),
            _ => Ok(()),
        }
    }

    /// Issues an invite to `feed`. Any admin's device signs the grants, when it is online and sees the requests.
    ///
    /// When online, it first fetches the feed's revocations, the relays' time and the admins' device keys.
    pub async fn invite_to_feed(&self, feed: TangleId, options: InviteOptions) -> Result<FeedInvite> {
        self.catch_up_on_feed(feed).await?;
        let admins = self.call(move |node, now| node.look_up_admins(now, feed)).await?;
        self.catch_up(move |node| admins.iter().all(|admin| node.is_tangle_synced(admin))).await?;
        let addresses = self.list_listen_addresses();
        self.call_and_commit(move |node, now| {
            node.set_listen_addresses(addresses);
            node.invite_to_feed(now, feed, options)
        })
        .await
    }

    /// Lists the invites of all admins. Only those of this device have their tickets.
    pub async fn list_feed_invites(&self, feed: TangleId) -> Result<Vec<FeedInvite<Option<String>>>> {
        self.call(move |node, now| node.list_feed_invites(now, feed)).await
    }

    /// Withdraws the invite with the ID or ticket `invite`.
    pub async fn withdraw_feed_invite(&self, feed: TangleId, invite: String) -> Result<()> {
        // Catching up answers the waiting requests, so it comes first only if the device lacks the invite or the role.
        let withdraw = move |node: &mut DeviceNode, now| node.withdraw_feed_invite(now, feed, &invite);
        match self.call_and_commit(withdraw.clone()).await {
            Err(error) if matches!(error.get_kind(), ErrorKind::NotFound | ErrorKind::Forbidden) => {
                self.catch_up_on_feed(feed).await?;
                self.call_and_commit(withdraw).await
            }
            result => result,
        }
    }

    /// Adopts the invite's network if the device has none, follows its feed and asks for the role. Waits up to
    /// `timeout` for the answer, and returns a refusal as [`Error::Join`].
    pub async fn join_feed(&self, ticket: &str, timeout: Duration) -> Result<JoinStatus> {
        let ticket = ticket.to_owned();
        let feed = self.call_and_commit(move |node, now| node.start_join(now, &ticket)).await?;
        let has_outcome =
            move |node: &mut DeviceNode| node.get_join(&feed).is_none_or(|join| join.state != JoinState::Pending);
        self.wait_while(timeout, |_| true, has_outcome).await?;
        match self.continue_and_commit(move |node, _| Ok(node.get_join(&feed))).await? {
            Some(JoinStatus { state: JoinState::Refused { reason }, .. }) => Err(Error::Join(reason)),
            join => join.ok_or(crate::InviteError::UnknownJoin { feed }.into()),
        }
    }

    /// Forgets the join of `feed`, which must have ended.
    pub async fn dismiss_join(&self, feed: TangleId) -> Result<()> {
        self.call_and_commit(move |node, _| node.dismiss_join(feed)).await
    }

    pub async fn list_joins(&self) -> Result<Vec<JoinStatus>> {
        self.call(|node, _| node.list_committed_joins()).await
    }

    /// During a download that has brought the newest page of `feed`, fetches the last `post_count` messages before the post
    /// `before`, or the newest. It waits up to `PAGE_TIMEOUT` for them.
    pub async fn fetch_page(&self, feed: TangleId, before: Option<PostId>, post_count: usize) -> Result<()> {
        // Only a call is followed by the flush that sends a request.
        let request = move |node: &mut DeviceNode, now: tangle_sync::Time| {
            Ok(node.request_page(&feed, before, post_count).then_some(now.monotonic))
        };
        let mut deadline = None;
        while let Some(now) = self.call(request).await?
            && let Some(timeout) = deadline.get_or_insert(now + PAGE_TIMEOUT).checked_sub(now)
        {
            self.wait_until(timeout, move |node| Ok((!node.is_page_pending(&feed)).then_some(()))).await?;
        }
        Ok(())
    }

    pub(super) async fn catch_up_on_feed(&self, feed: TangleId) -> Result<()> {
        self.catch_up(move |node| !node.is_feed_followed(&feed) || node.is_tangle_synced(&feed)).await.map(drop)
    }
}
