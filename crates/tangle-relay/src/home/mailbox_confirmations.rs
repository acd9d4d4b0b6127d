//! Knowing when the copies of mailbox messages are durable.
//!
//! A request for a confirmation follows each batch of offers or copies. A relay requests the messages that it lacks
//! before it confirms their offer, so their sender awaits a confirmation without a break until they are durable.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tangle_store::BarrierId;
use tangle_sync::Features;

use crate::context::Context;
use crate::mesh::Mesh;
use crate::message::{MailboxRepair, RelayMessage};
use crate::placement::RelayId;

#[derive(Default)]
pub(super) struct Confirmations {
    /// The connected relays that confirm.
    peers: BTreeMap<RelayId, PeerConfirmations>,
    /// The relays whose requests await each barrier, oldest first.
    barriers: VecDeque<(BarrierId, RelayId)>,
    /// The relays that have yet to send `Complete`, of those that connected before this one was ready.
    incomplete_relays: BTreeSet<RelayId>,
}

#[derive(Default)]
struct PeerConfirmations {
    awaited_count: usize,
    is_completion_sent: bool,
}

impl Confirmations {
    /// With `is_starting`, the local relay is not ready before it has the messages of `relay`.
    pub fn add_relay(&mut self, mesh: &Mesh, relay: RelayId, is_starting: bool) {
        if mesh.get_connection(relay).is_some_and(|found| found.features.contains(Features::MAILBOX_CONFIRMATIONS)) {
            self.peers.insert(relay, PeerConfirmations::default());
            self.incomplete_relays.extend(is_starting.then_some(relay));
        }
    }

    pub fn remove_relay(&mut self, relay: RelayId) {
        self.peers.remove(&relay);
        self.barriers.retain(|(_, requester)| *requester != relay);
        self.incomplete_relays.remove(&relay);
    }

    pub fn is_refilling(&self) -> bool {
        !self.incomplete_relays.is_empty()
    }

    /// A relay that cannot write is left out, since its messages go to another one.
    pub fn is_any_awaited(&self, mesh: &Mesh) -> bool {
        self.peers.iter().any(|(&relay, peer)| peer.awaited_count > 0 && mesh.is_available(relay))
    }

    pub fn request_confirmation(&mut self, context: &mut Context, relay: RelayId) {
        if let Some(peer) = self.peers.get_mut(&relay) {
            peer.awaited_count += 1;
            context.send_to_relay(relay, &RelayMessage::Mailbox(MailboxRepair::RequestConfirmation));
        }
    }

    pub fn handle_request(&mut self, context: &mut Context, relay: RelayId) {
        self.barriers.push_back((context.engine.get_store_mut().request_barrier(), relay));
    }

    pub fn handle_barrier(&mut self, context: &mut Context, reached: BarrierId) {
        while let Some((_, relay)) = self.barriers.pop_front_if(|(barrier, _)| *barrier <= reached) {
            context.send_to_relay(relay, &RelayMessage::Mailbox(MailboxRepair::Confirm));
        }
    }

    pub fn handle_confirmation(&mut self, relay: RelayId) {
        self.peers.entry(relay).and_modify(|peer| peer.awaited_count = peer.awaited_count.saturating_sub(1));
    }

    /// Sends `Complete`, once on each connection, to the relays that have confirmed everything. No offer may be pending.
    pub fn announce_completions(&mut self, context: &mut Context) {
        for (&relay, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.awaited_count == 0) {
            if !std::mem::replace(&mut peer.is_completion_sent, true) {
                context.send_to_relay(relay, &RelayMessage::Mailbox(MailboxRepair::Complete));
            }
        }
    }

    pub fn handle_completion(&mut self, relay: RelayId) {
        self.incomplete_relays.remove(&relay);
    }
}
