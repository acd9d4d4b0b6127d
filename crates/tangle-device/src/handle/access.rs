//! Changes of roles and revocations of keys.

use tangle_core::{IdentityId, LapsedGrant, PostId, PublicKey, Role, TangleId};

use super::driver::run_blocking;
use super::{Device, check_writes};
use crate::error::{AccessError, FeedError};
use crate::{AccessChange, AccessReport, Contact, KeyInfo, Member, Result};

impl Device {
    /// Runs `change` as [`DeviceNode::start_access_change`](crate::DeviceNode::start_access_change) describes, in all
    /// tangles of its feed. Returns `None` if there was nothing to sign.
    pub async fn change_access(&self, mut change: AccessChange) -> Result<Option<AccessReport>> {
        use AccessChange::{Grant, Leave, Purge, Remove, Restore};
        if let Grant { feed, .. } | Remove { feed, .. } | Purge { feed, .. } | Leave { feed } | Restore { feed, .. } =
            &mut change
        {
            *feed = self.get_successors().resolve_feed(*feed);
        }
        let id =
            self.call(move |node, now| check_writes(node).and_then(|()| node.start_access_change(now, change))).await?;
        let report = self.0.driver.wait_for(move |node| node.take_access_result(id).transpose()).await?;
        self.continue_and_commit(move |_, _| Ok(report)).await
    }

    /// Gives `role` to `identities`, which are identity IDs or contact tickets. A lower role is a demotion.
    pub async fn grant_role(&self, feed: TangleId, identities: Vec<String>, role: Role) -> Result<PostId> {
        let change = AccessChange::Grant { feed, contacts: parse_contacts(identities).await?, role };
        Ok(self.change_access(change).await?.ok_or(AccessError::NoIdentities)?.id)
    }

    /// Removes `identities`, which are identity IDs or contact tickets.
    pub async fn revoke_members(&self, feed: TangleId, identities: Vec<String>) -> Result<AccessReport> {
        let identities = parse_contacts(identities).await?.iter().map(|contact| contact.identity).collect();
        let change = AccessChange::Remove { feed, identities, is_cascading: false };
        Ok(self.change_access(change).await?.ok_or(AccessError::NoIdentities)?)
    }

    /// Gives up the person's role, if any, and stops following. Returns the ID of the `revoke`.
    pub async fn leave_feed(&self, feed: TangleId) -> Result<Option<PostId>> {
        Ok(self.change_access(AccessChange::Leave { feed }).await?.map(|report| report.id))
    }

    /// Revokes device or application keys.
    pub async fn revoke_keys(&self, keys: Vec<PublicKey>) -> Result<AccessReport> {
        Ok(self
            .change_access(AccessChange::RevokeKeys { keys, is_cascading: false })
            .await?
            .ok_or(AccessError::NoKeys)?)
    }

    /// Posts the pending key notices without waiting to catch up. Returns their IDs.
    pub async fn post_key_notices(&self) -> Result<Vec<PostId>> {
        self.call_and_commit(|node, now| node.post_key_notices(now)).await
    }

    pub async fn list_members(&self, feed: TangleId) -> Result<Vec<Member>> {
        self.call(move |node, _| node.list_members(feed)).await
    }

    /// Lists the roles that lapsed with a revocation, or that a since-revoked key or admin took. It first syncs `feed`
    /// if that is unfollowed.
    pub async fn list_lapsed_members(&self, feed: TangleId) -> Result<Vec<LapsedGrant>> {
        self.sync_unfollowed_feed(feed).await?;
        self.call(move |node, _| node.list_lapsed_members(node.get_successors().resolve_feed(feed))).await
    }

    /// If `feed` is unfollowed, syncs it for a while, and waits until the relays have sent it. Fails if they have not, unless the
    /// device has no network, because the stored copy may be arbitrarily old.
    pub async fn sync_unfollowed_feed(&self, feed: TangleId) -> Result<()> {
        let is_followed = self.call(move |node, _| Ok(node.is_feed_followed(&feed))).await?;
        match is_followed || self.sync_feeds_for_undo(Some(feed)).await?.is_empty() {
            true => Ok(()),
            false => Err(FeedError::NotFollowed { feed }.into()),
        }
    }

    /// Ends this device's warnings about `identities` in `feed`, or about everyone if it is empty.
    pub async fn dismiss_member_warnings(&self, feed: TangleId, identities: Vec<IdentityId>) -> Result<()> {
        self.call_and_commit(move |node, _| {
            node.dismiss_member_warnings(feed, &identities);
            Ok(())
        })
        .await
    }

    /// Lists the keys that [`Device::recover`] revoked, if it returned this device.
    pub async fn list_keys_revoked_by_recovery(&self) -> Result<Vec<KeyInfo>> {
        self.call(|node, _| Ok(node.list_keys_revoked_by_recovery())).await
    }
}

/// Parses identity IDs and contact tickets, and verifies their signatures off the asynchronous runtime.
pub async fn parse_contacts(texts: Vec<String>) -> Result<Vec<Contact>> {
    crate::node::check_identity_count(texts.len())?;
    run_blocking(move || texts.iter().map(|text| text.parse()).collect()).await
}
