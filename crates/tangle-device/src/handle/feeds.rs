//! Feeds, their members and their invites.

use std::time::Duration;

use tangle_core::{IdentityId, PostId, Role, TangleId};

use super::Device;
use super::driver::run_blocking;
use crate::{
    Contact, DeviceNode, Error, FeedInvite, FeedStatus, InviteOptions, JoinState, JoinStatus, Member, PublishRequest,
    Result, RevocationReport,
};

/// How long a grant waits for an identity log that the homes lack, in case its device is just connecting.
const UNKNOWN_IDENTITY_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a follow waits for the root post, which shows whether the ID is a feed's.
const FEED_ROOT_TIMEOUT: Duration = Duration::from_secs(1);

impl Device {
    pub async fn create_feed(&self, name: String, is_public: bool) -> Result<TangleId> {
        self.call_and_commit(move |node, now| node.create_feed(now, &name, is_public)).await
    }

    pub async fn list_feeds(&self) -> Result<Vec<FeedStatus>> {
        self.read_committed(|node| node.list_feeds()).await
    }

    pub async fn get_feed(&self, feed: TangleId) -> Result<FeedStatus> {
        self.read_committed(move |node| node.get_feed(feed)).await
    }

    /// Follows `feed` on all of the person's devices. Works offline and before a grant.
    pub async fn follow_feed(&self, feed: TangleId) -> Result<()> {
        self.call_and_commit(move |node, now| node.follow_feed(now, feed)).await?;
        let is_answered =
            move |node: &mut DeviceNode| node.is_tangle_synced(&feed) || node.get_store().get_durable_count(&feed) > 0;
        self.wait_while(FEED_ROOT_TIMEOUT, DeviceNode::is_relay_expected, is_answered).await?;
        match self
            .call(move |node, _| Ok(node.get_store_mut().read_graph(&feed, tangle_core::Graph::is_identity_log)?))
            .await?
        {
            true => Err(crate::error::FeedError::NotAFeed { id: feed }.into()),
            false => Ok(()),
        }
    }

    /// Gives up the person's role, if any, and stops following. Returns the ID of the `revoke`.
    pub async fn leave_feed(&self, feed: TangleId) -> Result<Option<PostId>> {
        self.catch_up_on_feed(feed).await?;
        self.call_and_commit(move |node, now| node.leave_feed(now, feed)).await
    }

    /// Signs posts, and returns their IDs once they are on this device's disk.
    pub async fn publish(&self, feed: TangleId, request: PublishRequest) -> Result<Vec<PostId>> {
        self.call_and_commit(move |node, now| node.publish(now, feed, request)).await
    }

    pub async fn list_members(&self, feed: TangleId) -> Result<Vec<Member>> {
        self.read_committed(move |node| node.list_members(feed)).await
    }

    /// Gives `role` to `identities`, which are identity IDs or contact tickets. A lower role is a demotion. When
    /// online, it first fetches their identity logs, so that the grant links every key revocation.
    pub async fn grant_role(&self, feed: TangleId, identities: Vec<String>, role: Role) -> Result<PostId> {
        let contacts = parse_contacts(identities).await?;
        self.fetch_identity_logs(feed, &contacts).await?;
        self.call_and_commit(move |node, now| node.grant_role(now, feed, contacts, role)).await
    }

    /// Removes `identities`, which are identity IDs or contact tickets. When online, it catches up first.
    pub async fn revoke_members(&self, feed: TangleId, identities: Vec<String>) -> Result<RevocationReport> {
        let identities = parse_contacts(identities).await?.iter().map(|contact| contact.identity).collect();
        self.catch_up_on_feed(feed).await?;
        self.call_and_commit(move |node, now| node.revoke_members(now, feed, identities)).await
    }

    /// Lists the members whose grants lapsed, or whom a since-revoked key or admin removed.
    pub async fn list_lapsed_members(&self, feed: TangleId) -> Result<Vec<Member>> {
        self.read_committed(move |node| node.list_lapsed_members(feed)).await
    }

    /// Grants lapsed members their former roles: those in `identities`, or all if it is empty. Returns them.
    pub async fn restore_members(&self, feed: TangleId, identities: Vec<IdentityId>) -> Result<Vec<Member>> {
        self.catch_up_on_feed(feed).await?;
        let members = self.list_lapsed_members(feed).await?.into_iter();
        let contacts: Vec<_> = members.map(|member| Contact { identity: member.identity, posts: Vec::new() }).collect();
        self.fetch_identity_logs(feed, &contacts).await?;
        self.call_and_commit(move |node, now| node.restore_members(now, feed, &identities)).await
    }

    /// Issues an invite to `feed`. This device signs the grants, when it is online and sees the requests.
    pub async fn invite_to_feed(&self, feed: TangleId, options: InviteOptions) -> Result<FeedInvite> {
        let addresses = self.list_listen_addresses();
        self.call_and_commit(move |node, now| {
            node.set_listen_addresses(addresses);
            node.invite_to_feed(now, feed, options)
        })
        .await
    }

    pub async fn list_feed_invites(&self, feed: TangleId) -> Result<Vec<FeedInvite>> {
        self.call(move |node, _| node.list_feed_invites(feed)).await
    }

    /// Withdraws the invite with the ID or ticket `invite`.
    pub async fn withdraw_feed_invite(&self, feed: TangleId, invite: String) -> Result<()> {
        self.call_and_commit(move |node, _| node.withdraw_feed_invite(feed, &invite)).await
    }

    /// Adopts the invite's network if the device has none, follows its feed and asks for the role. Waits up to
    /// `timeout` for the answer, and returns a refusal as [`Error::Conflict`].
    pub async fn join_feed(&self, ticket: &str, timeout: Duration) -> Result<JoinStatus> {
        let ticket = ticket.to_owned();
        let feed = self.call_and_commit(move |node, now| node.start_join(now, &ticket)).await?;
        let has_outcome =
            move |node: &mut DeviceNode| node.get_join(&feed).is_none_or(|join| join.state != JoinState::Pending);
        self.wait_while(timeout, |_| true, has_outcome).await?;
        let join = self.call_and_commit(move |node, _| Ok(node.get_join(&feed))).await?;
        match join.expect("a join is never deleted") {
            JoinStatus { state: JoinState::Refused { reason }, .. } => Err(Error::Conflict(reason)),
            join => Ok(join),
        }
    }

    pub async fn list_joins(&self) -> Result<Vec<JoinStatus>> {
        self.call(|node, _| Ok(node.list_joins())).await
    }

    async fn catch_up_on_feed(&self, feed: TangleId) -> Result<()> {
        self.catch_up(move |node| !node.is_feed_followed(&feed) || node.is_tangle_synced(&feed)).await.map(drop)
    }

    /// Catches up on `feed`, which a demotion needs, and on the identity logs of `contacts`.
    async fn fetch_identity_logs(&self, feed: TangleId, contacts: &[Contact]) -> Result<()> {
        self.catch_up_on_feed(feed).await?;
        let identities: Vec<_> = contacts.iter().map(|contact| contact.identity).collect();
        let looked_up = identities.clone();
        self.call(move |node, now| {
            node.check_admin(feed)?;
            if node.is_relay_expected() {
                looked_up.into_iter().for_each(|identity| node.look_up_identity(now, identity));
            }
            Ok(())
        })
        .await?;
        if self.catch_up(move |node| identities.iter().all(|identity| node.is_tangle_synced(identity))).await? {
            let bare_ids: Vec<_> =
                contacts.iter().filter(|contact| contact.posts.is_empty()).map(|contact| contact.identity).collect();
            let are_known = move |node: &mut DeviceNode| {
                bare_ids.iter().all(|identity| node.get_store().get_durable_count(identity) > 0)
            };
            self.wait_while(UNKNOWN_IDENTITY_TIMEOUT, DeviceNode::is_relay_expected, are_known).await?;
        }
        Ok(())
    }
}

async fn parse_contacts(texts: Vec<String>) -> Result<Vec<Contact>> {
    crate::node::check_identity_count(texts.len())?;
    run_blocking(move || texts.iter().map(|text| text.parse()).collect()).await
}
