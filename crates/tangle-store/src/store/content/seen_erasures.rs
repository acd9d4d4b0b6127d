//! Keeps a device's retained copy until its user has seen that the post is erased.
//!
//! Nothing tells a thief's deletion from the owner's, so a period that began with the change alone could end unnoticed.

use tangle_core::TangleId;

use super::bans::MessageState;
use super::periods::Periods;
use crate::index::schema::SEEN_ERASURE_PREFIX;
use crate::log::record::TangleNumber;
use crate::serialization::encode_value;
use crate::{Result, Store};

fn build_tangle_prefix(tangle: TangleNumber) -> Vec<u8> {
    [SEEN_ERASURE_PREFIX, &encode_value(&tangle)].concat()
}

/// The value is the message's `erasure_count` when it was seen.
fn build_seen_key(tangle: TangleNumber, message: &MessageState) -> Vec<u8> {
    [&build_tangle_prefix(tangle)[..], &message.id.0].concat()
}

impl Periods<'_> {
    fn record_seen_erasure(&mut self, tangle: TangleNumber, message: &MessageState) {
        self.values.put_value(&build_seen_key(tangle, message), encode_value(&message.erasure_count));
        self.restart_retention(tangle, &message.iterate_deciding_changes().map(|change| change.index).collect());
    }

    fn is_erasure_seen(&self, tangle: TangleNumber, message: &MessageState) -> bool {
        self.values.get_value(&build_seen_key(tangle, message)) == Some(&encode_value(&message.erasure_count)[..])
    }

    /// Deletes the record of `message`, whose bytes have expired.
    pub fn forget_seen_erasure(&mut self, tangle: TangleNumber, message: &MessageState) {
        let key = build_seen_key(tangle, message);
        if self.values.get_value(&key).is_some() {
            self.values.delete_value(&key);
        }
    }

    /// Deletes the records of a dropped tangle.
    pub fn forget_seen_erasures(&mut self, tangle: TangleNumber) {
        let keys =
            Vec::from_iter(self.values.list_values(&build_tangle_prefix(tangle)).iter().map(|(key, _)| key.to_vec()));
        keys.iter().for_each(|key| self.values.delete_value(key));
    }
}

impl Store {
    /// Records that the user has seen the message at `index` as deleted or removed. That starts its retention period on
    /// this device, if the device retains it.
    pub fn mark_erasure_seen(&mut self, tangle: &TangleId, index: u32) -> Result<()> {
        self.apply_changes(tangle)?;
        self.index_changes(tangle)?;
        let message = self.read_message_state(tangle, index)?;
        let Some(number) = self.tangles[tangle].number else { return Ok(()) };
        if self.is_erasure_unseen(tangle, &message)? {
            self.periods().record_seen_erasure(number, &message);
        }
        Ok(())
    }

    /// Tells whether this is a device that retains bytes of `message`, and whose user has neither made nor seen its
    /// erasure. That outlasts a restore until a peer supplies the bytes, since a thief may sign one without them.
    /// An app has no user, and a former member's device may never show the feed again, so neither waits.
    pub(super) fn is_erasure_unseen(&mut self, tangle: &TangleId, message: &MessageState) -> Result<bool> {
        let Some((owner, number)) = self.get_owner().zip(self.tangles[tangle].number) else { return Ok(false) };
        if owner.is_app() || self.periods().is_erasure_seen(number, message) {
            return Ok(false);
        }
        let awaits_user = self.read_graph(tangle, |graph| {
            let mut erasures = message.winners.iter().filter(|winner| winner.kind.is_erasing());
            owner.is_author(graph, message.indexes[0])
                && graph.get_role(&owner.identity).is_some()
                && !erasures.any(|erasure| owner.has_signed(graph, erasure.index))
        })?;
        Ok(awaits_user
            && self.read_states(tangle, message.indexes.clone(), usize::MAX)?.iter().any(|it| it.has_withheld_bytes()))
    }
}
