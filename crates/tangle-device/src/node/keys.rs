//! Listing and revoking the person's keys.

use bytes::Bytes;
use tangle_core::{KeyLevel, Kind, PostId, PublicKey};
use tangle_sync::Time;

use super::DeviceNode;
use crate::profile::ProfileRecord;
use crate::{Error, KeyInfo, Membership, Result, RevocationReport};

impl DeviceNode {
    /// Lists the person's keys in the order of the identity log, without the recovery key.
    pub fn list_keys(&self) -> Vec<KeyInfo> {
        let log = &self.context.identity.log;
        let keys = log.list_keys(&self.context.identity.id).into_iter().filter(|info| info.level != KeyLevel::Recovery);
        keys.map(|info| {
            let grant = log.get_index(&info.grant).and_then(|index| log.get_control_post(index));
            KeyInfo {
                key: info.key,
                level: info.level,
                name: grant.and_then(|post| ProfileRecord::decode(post).name),
                scope: info.scope,
                added_ms: grant.map_or(0, |post| post.header().timestamp),
                is_revoked: info.revoked_by.is_some(),
                is_this_device: info.key == self.context.key,
            }
        })
        .collect()
    }

    /// Signs a `revoke_key`. The key notices follow as the feeds become current. If posts of the log already name all
    /// of `keys`, signs nothing and returns the ID of one of them.
    pub fn revoke_keys(&mut self, now: Time, keys: &[PublicKey]) -> Result<PostId> {
        let mut keys = keys.to_vec();
        keys.sort_unstable();
        keys.dedup();
        if keys.is_empty() {
            return Err(Error::InvalidInput("the request names no keys".into()));
        }
        let posts = self.context.identity.log.list_identity_posts(&self.context.identity.id);
        let find_revocation =
            |key| posts.iter().find(|post| matches!(post.kind(), Kind::RevokeKey { keys } if keys.contains(key)));
        if self.context.identity.get_level() == Some(KeyLevel::Manage)
            && let Some(revocations) = keys.iter().map(find_revocation).collect::<Option<Vec<_>>>()
        {
            return Ok(revocations[0].id());
        }
        self.post_to_identity_log(now, Kind::RevokeKey { keys }, Bytes::new())
    }

    /// Reports what `keys`, which the post `id` revoked, had added and is still live.
    pub fn report_key_revocation(&mut self, id: PostId, keys: &[PublicKey]) -> Result<RevocationReport> {
        let identity = self.context.identity.id;
        let added_keys: Vec<_> = self
            .context
            .identity
            .log
            .list_keys_added_by(keys, &self.context.key)
            .into_iter()
            .map(|info| info.key)
            .collect();
        let own_key = self.context.key;
        let mut added_members = Vec::new();
        for feed in self.list_followed_feeds() {
            let Some(graph) = self.get_store_mut().get_graph(&feed)? else { continue };
            let members = graph.list_members_added_by_keys(&identity, keys, &own_key).into_iter();
            added_members.extend(members.map(|member| Membership {
                feed,
                identity: member.identity,
                role: member.role,
            }));
        }
        let mut pending_notice_feeds = self.list_pending_notice_feeds();
        pending_notice_feeds.retain(|feed| !self.context.identity.feed_lists.contains(feed));
        Ok(RevocationReport { id, added_keys, added_members, pending_notice_feeds })
    }
}
