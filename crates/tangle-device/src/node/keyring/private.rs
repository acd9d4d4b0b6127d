//! Announces private epochs, and opens those of other devices by their escrows.

use std::collections::BTreeSet;

use tangle_core::encryption::{Audience, Epoch, EpochEscrow, EpochOrigin, EpochSecret, KeyPost, build_key_parts};
use tangle_core::{COMMON_PART, ComposeError, Graph, IdentityId, PostId, PublicKey, TangleId};
use tangle_sync::Time;

use super::rows::EpochRow;
use super::sealing::PlannedPost;
use crate::Result;
use crate::limits::{MAX_EARLY_EPOCHS, MAX_ESCROW_MEMBERS};
use crate::node::Context;
use crate::node::values::Table;

/// The feeds in which this device has yet to link a private epoch, each with the announcement of the one that it may still
/// write under. That ends when it reads a post under a further unverified epoch, which the escrow does not require.
const PRIVATE_EPOCHS: Table<Option<PostId>> = Table::new("private-epoch/1/");

/// Returns the signing key of a private epoch and the recovery key, whose `identity_root` is in `graph`.
pub(super) fn list_private_recipients(graph: &Graph, origin: &EpochOrigin) -> Vec<(IdentityId, PublicKey)> {
    let recovery_key = graph.iterate_identity_posts(&origin.identity).next().map(|root| root.header().key);
    [origin.key].into_iter().chain(recovery_key).map(|key| (origin.identity, key)).collect()
}

/// Lists the first of the known members: the owner, the admins and then the others.
fn list_escrow_members(graph: &Graph) -> Vec<IdentityId> {
    let members = graph.list_admins().into_iter().chain(graph.list_members_at(0..MAX_ESCROW_MEMBERS as u32));
    let mut listed_ids = BTreeSet::new();
    members.map(|member| member.identity).filter(|id| listed_ids.insert(*id)).take(MAX_ESCROW_MEMBERS).collect()
}

impl Context {
    /// Announces an epoch that only this device, the recovery phrase and the escrow open, until a later one links it.
    pub(super) fn announce_private_epoch(
        &mut self,
        now: Time,
        feed: TangleId,
        planned_post: PlannedPost,
    ) -> Result<()> {
        let (identity, secret) = (self.identity.id, EpochSecret::generate(&mut self.rng));
        let epoch = Epoch::from_secret(EpochOrigin { tangle: feed, identity, key: self.key }, &secret);
        let members = self.get_store_mut().read_uncommitted_graph(&feed, list_escrow_members)?;
        let keys = self.list_recipients(feed, &Audience::Members(members))?.keys.into_iter();
        let keys = Vec::from_iter(keys.map(|(_, key)| key));
        let escrow = EpochEscrow::seal((&epoch, &secret), self.list_read_early_epochs(&feed), &keys);
        let recipients = list_private_recipients(&self.identity.log, &epoch.origin);
        let parts = build_key_parts((&epoch, &secret), escrow.encode(), recipients).map_err(ComposeError::from)?;
        let post = KeyPost::PrivateEpoch { commitment: epoch.commitment, parts: parts.root };
        let (index, id) = self.sign_key_post(now, feed, (post, Some(parts)), &[], &[], Some(planned_post))?;
        self.hold_own_epoch(EpochRow::new(index, id, epoch), &secret);
        PRIVATE_EPOCHS.put(self.get_store_mut(), &feed.0, &Some(id));
        Ok(())
    }

    /// Returns the announcement of the private epoch that this device may write under.
    pub(super) fn find_writable_private_epoch(&self, feed: &TangleId) -> Option<PostId> {
        PRIVATE_EPOCHS.get(self.get_store(), &feed.0).flatten()
    }

    /// Makes the next post in `feed` that needs a private epoch announce a new one.
    pub(super) fn close_private_epoch(&mut self, feed: &TangleId) {
        if self.find_writable_private_epoch(feed).is_some() {
            PRIVATE_EPOCHS.put(self.get_store_mut(), &feed.0, &None);
        }
    }

    /// Tells whether this device needs the control posts of `feed`, followed or not, to link a private epoch.
    pub(in crate::node) fn has_unlinked_epoch(&self, feed: &TangleId) -> bool {
        PRIVATE_EPOCHS.get(self.get_store(), &feed.0).is_some()
    }

    /// Records that this device has no private epoch in `feed` that it can link. Returns whether it had one.
    pub(in crate::node) fn forget_unlinked_epoch(&mut self, feed: &TangleId) -> bool {
        let has_epoch = self.has_unlinked_epoch(feed);
        if has_epoch {
            PRIVATE_EPOCHS.delete(self.get_store_mut(), &feed.0);
        }
        has_epoch
    }

    /// Returns the secret of the private epoch `row`, if this device has what its escrow requires.
    pub(super) fn open_escrow(&mut self, row: &EpochRow) -> Result<Option<EpochSecret>> {
        let feed = row.epoch.origin.tangle;
        let part = self.get_store_mut().read_part(&feed, row.index, COMMON_PART)?;
        let escrow = part.and_then(|bytes| EpochEscrow::decode(&bytes));
        let Some(escrow) = escrow.filter(|escrow| escrow.required_epochs.len() <= MAX_EARLY_EPOCHS) else {
            return Ok(None);
        };
        let mut required_secrets = Vec::new();
        for id in &escrow.required_epochs {
            let Some(index) = self.get_store_mut().read_graph(&feed, |graph| graph.get_index(id))? else {
                return Ok(None);
            };
            let Some(secret) = self.get_key_rows(feed).get_epoch(index)?.and_then(|row| row.secret) else {
                return Ok(None);
            };
            required_secrets.push(secret);
        }
        Ok(escrow.open(&row.epoch, &self.list_decryption_keys(), &required_secrets))
    }

    /// Opens those private epochs of the scanned `feed` whose escrows this device can open.
    pub(in crate::node) fn open_private_epochs(&mut self, feed: TangleId) -> Result<()> {
        let mut gaps = self.get_key_rows(feed).list_gaps()?;
        if !gaps.is_empty() {
            gaps = self.get_store_mut().read_graph(&feed, |graph| {
                let is_private = |gap: &&EpochRow| gap.index < graph.len() && graph.is_private_epoch(gap.index);
                Vec::from_iter(gaps.iter().filter(is_private).cloned())
            })?;
        }
        for row in gaps {
            let Some(secret) = self.open_escrow(&row)? else { continue };
            let (index, mut rows) = (row.index, self.get_key_rows(feed));
            // The read of the gaps, which may park the step, precedes the write that would hide the unlock from its repetition.
            rows.record_unlock(index)?;
            rows.put_epoch(&EpochRow { secret: Some(secret), ..row });
            self.record_change();
        }
        Ok(())
    }
}
