//! A device's offers of its own identity posts. Each waits while this relay fetches the identity log from its homes, so
//! that a long log crosses the device's connection once, and not again for each feed.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::IdentityId;
use tangle_sync::{ChannelId, Readiness};

use crate::context::Context;
use crate::limits::{LINK_OFFER_TIMEOUT, MAX_WAITING_LINK_OFFERS};
use crate::replication::Replication;

struct WaitingOffer {
    channel: ChannelId,
    message: Bytes,
    identity: IdentityId,
    deadline: Duration,
}

#[derive(Default)]
pub(crate) struct LinkOffers(Vec<WaitingOffer>);

impl LinkOffers {
    pub fn has_room(&self, identity: &IdentityId) -> bool {
        self.0.len() < MAX_WAITING_LINK_OFFERS
            && self.0.iter().filter(|offer| offer.identity == *identity).count() < MAX_WAITING_LINK_OFFERS / 4
    }

    pub fn add_offer(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        identity: IdentityId,
        (channel, message): (ChannelId, Bytes),
    ) {
        replication.add_watcher(context, &identity);
        self.0.push(WaitingOffer { channel, message, identity, deadline: context.now.monotonic + LINK_OFFER_TIMEOUT });
    }

    /// Returns the channels and messages of the offers whose logs have caught up, or that have timed out.
    pub fn take_due_offers(&mut self, now: Duration, replication: &mut Replication) -> Vec<(ChannelId, Bytes)> {
        let is_due = |offer: &mut WaitingOffer| {
            now >= offer.deadline || replication.get_reported_readiness(&offer.identity) == Readiness::Current
        };
        let offers = Vec::from_iter(self.0.extract_if(.., is_due));
        offers.iter().for_each(|offer| replication.remove_watcher(&offer.identity));
        offers.into_iter().map(|offer| (offer.channel, offer.message)).collect()
    }
}
