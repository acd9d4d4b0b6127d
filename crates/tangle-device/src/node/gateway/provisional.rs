//! A session with a provisional relay, which forwards posts while the device goes on dialing the relays of its roster.

use tangle_core::{ProvisionalCertificate, PublicKey, Roster, SignedRoster};
use tangle_store::Store;
use tangle_sync::Time;

use super::{Gateway, GatewayEvent};
use crate::node::Context;
use crate::node::values::Setting;

/// The keys that a newer roster no longer listed, newest first. A certificate does not bring them back.
const REMOVED_RELAYS: Setting<Vec<PublicKey>> = Setting::new("removed-relays/1");
const MAX_REMOVED_RELAYS: usize = tangle_core::limits::MAX_ROSTER_RELAYS;

pub(super) fn record_removed_relays(store: &mut Store, previous: &Roster, roster: &Roster) {
    let keys = previous.relays.iter().map(|relay| relay.key);
    let mut removed = Vec::from_iter(keys.filter(|key| roster.find_relay(key).is_none()));
    if !removed.is_empty() {
        removed.extend(REMOVED_RELAYS.get(store).unwrap_or_default());
        removed.truncate(MAX_REMOVED_RELAYS);
        REMOVED_RELAYS.put(store, &removed);
    }
}

impl Gateway {
    /// Tells whether the gateway is trusted by its certificate alone, so that it makes nothing saved or current.
    pub fn is_provisional(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_provisional)
    }

    pub(super) fn handle_provisional_roster(&mut self, signed: &SignedRoster) {
        if let (Some(session), Some(own)) = (&mut self.session, &self.roster) {
            let is_valid =
                |roster: &Roster| roster.has_key_changes_of(&own.roster) && roster.find_relay(&session.key).is_some();
            session.has_provisional_roster = signed.verify(&own.operator_key).is_ok_and(is_valid);
        }
    }

    /// The network key signs `certificate`. Once that key is replaced, the relay also needs a roster from its successor.
    pub(super) fn handle_certificate(
        &mut self,
        context: &mut Context,
        now: Time,
        certificate: &ProvisionalCertificate,
    ) {
        let Some(session) = self.session.as_mut().filter(|session| !session.is_trusted) else { return };
        let Some(network) = &self.network else { return };
        let is_key_replaced =
            self.roster.as_ref().is_some_and(|own| !own.get_operator_keys().contains(&own.operator_key));
        if !certificate.is_valid(&session.key, &network.operator_key, context.clock.get_time_ms(now))
            || (is_key_replaced && !session.has_provisional_roster)
        {
            self.close_session(context, now, "the provisional relay's certificate has expired or is invalid");
        } else if REMOVED_RELAYS.get(context.get_store()).unwrap_or_default().contains(&session.key) {
            self.close_session(context, now, "the relay has been removed from the roster");
        } else {
            (session.is_trusted, session.is_provisional) = (true, true);
            self.events.push_back(GatewayEvent::Connected);
        }
    }
}
