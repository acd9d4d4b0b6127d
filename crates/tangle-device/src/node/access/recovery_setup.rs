//! The two nodes of a recovery: one fetches the identity log with the recovery key, and the other is the new device.

use tangle_core::{NetworkTicket, PublicKey, SecretKey, SignedRoster, VerifiedPost, create_identity_root};
use tangle_store::Store;
use tangle_sync::Time;

use super::recovery::check_kept_keys;
use crate::error::AccessError;
use crate::limits::SETUP_TIMEOUT;
use crate::node::{DeviceNode, NodeOptions};
use crate::view::find_key;
use crate::{KeyInfo, RecoveryPhrase, Result};

/// What a recovery has learned from the relays, or from nobody.
pub struct RecoveredLog {
    posts: Vec<VerifiedPost>,
    network: Option<NetworkTicket>,
    roster: Option<SignedRoster>,
    keys: Vec<KeyInfo>,
    grants: Vec<tangle_core::KeyInfo>,
}

impl RecoveredLog {
    /// Returns the key that `query` names. A whole key need not be in the log.
    pub fn find_key(&self, query: &str) -> Result<PublicKey> {
        query.trim().parse().or_else(|_| find_key("key", query, &self.keys))
    }
}

impl DeviceNode {
    /// Returns a node that connects with the recovery key and fetches only the identity log, into a temporary `store`.
    /// Once [`has_recovered_log`](Self::has_recovered_log) holds, pass [`get_recovered_log`](Self::get_recovered_log) to
    /// [`create_recovered`](Self::create_recovered).
    pub fn start_recovery(
        now: Time,
        store: Store,
        phrase: &RecoveryPhrase,
        network: Option<NetworkTicket>,
        options: NodeOptions,
    ) -> Result<Self> {
        let recovery_key = phrase.derive_recovery_key();
        let root = create_identity_root(&recovery_key);
        let mut node = Self::initialize(store, recovery_key, vec![root], network, None, options)?;
        node.commit_blocking(now)?;
        node.access.recovery.fetch_deadline = Some(now.monotonic + SETUP_TIMEOUT);
        Ok(node)
    }

    /// Tells whether the fetch has ended: with a current log, for lack of a network, or by its timeout.
    pub fn has_recovered_log(&self) -> bool {
        self.is_current() || !self.uses_relays() || self.access.recovery.fetch_deadline.is_none()
    }

    /// Fails if the log is not current, or if the network has nothing of the identity, since no key could be revoked.
    pub fn get_recovered_log(&self) -> Result<RecoveredLog> {
        let (network, roster) = (self.gateway.network.clone(), self.gateway.roster.clone());
        let (identity, log) = (self.get_identity(), &self.context.identity.log);
        if network.is_some() && !self.is_tangle_current(&identity) {
            let detail = self.get_relay_error().unwrap_or("no home of the identity has caught up").to_owned();
            return Err(AccessError::IdentityLogUnavailable { detail }.into());
        }
        if network.is_some() && log.len() <= 1 {
            return Err(AccessError::IdentityNotOnNetwork { identity }.into());
        }
        let (posts, grants) = (log.list_identity_posts(&identity), log.list_keys(&identity));
        Ok(RecoveredLog { posts, network, roster, keys: self.list_keys(), grants })
    }

    /// Tells whether the device's key is not live, or within the reach of an earlier key after an incomplete recovery.
    pub fn needs_recovery(&self) -> bool {
        self.context.identity.principal.is_err() || self.access.recovery.is_incomplete()
    }

    /// The recovery key revokes every live key but `kept_keys`, then adds `secret_key`. `store` is empty, or that of
    /// another device of the identity, which the new one replaces.
    pub fn create_recovered(
        now: Time,
        store: Store,
        secret_key: SecretKey,
        phrase: &RecoveryPhrase,
        log: RecoveredLog,
        kept_keys: &[PublicKey],
        options: NodeOptions,
    ) -> Result<Self> {
        let (recovery_key, is_log_current) = (phrase.derive_recovery_key(), log.network.is_some());
        if is_log_current {
            check_kept_keys(&log.grants, kept_keys)?;
        }
        let mut node = Self::initialize_or_replace(store, secret_key, log.posts, log.network, log.roster, options)?;
        // A long log fills the write queue. After a crash here the new key is not live, so the recovery can be repeated.
        node.commit_blocking(now)?;
        node.access.recovery.revoke_earlier_keys(&mut node.context, now, &recovery_key, kept_keys, is_log_current)?;
        node.add_own_key(now, &recovery_key)?;
        if node.context.identity.feed_lists.is_empty() {
            node.create_first_feeds(now, &recovery_key, None)?;
        }
        node.commit_blocking(now)?;
        node.access.notices.schedule_all_feeds(&node.context, now, &node.feed_list, true);
        Ok(node)
    }
}
