//! What the device remembers of its relay network: the ticket, the roster and the clock offset.

use rand::Rng;
use tangle_core::{NetworkTicket, PublicKey, SignedRoster};
use tangle_store::Store;
use tangle_sync::Time;

use super::{Dialer, Gateway};
use crate::node::DeviceNode;
use crate::node::values::Setting;
use crate::{Error, Result};

const NETWORK: Setting<NetworkTicket> = Setting::new("network/1");
const ROSTER: Setting<SignedRoster> = Setting::new("roster/1");
/// The relay addresses in the tickets that this device gives out.
const TICKET_ADDRESS_COUNT: usize = 3;

impl Gateway {
    pub fn load(store: &Store, is_online: bool, rng: &mut impl Rng) -> Self {
        let mut gateway = Self {
            is_online,
            network: NETWORK.get(store),
            roster: ROSTER.get(store),
            dialer: Dialer::default(),
            session: None,
            stall_time: None,
            replacement_count: 0,
            unanswered_count: 0,
        };
        gateway.update_addresses(rng);
        gateway
    }

    pub fn is_in_roster(&self, key: &PublicKey) -> bool {
        self.roster.as_ref().is_some_and(|signed| signed.roster.find_relay(key).is_some())
    }

    /// Returns the network's ticket, with the roster's addresses in place of any that it no longer lists.
    pub fn get_network_ticket(&self) -> Option<NetworkTicket> {
        let mut ticket = self.network.clone()?;
        let listed = self.list_roster_addresses();
        if !listed.is_empty() && !ticket.addresses.iter().all(|address| listed.contains(address)) {
            ticket.addresses = listed.into_iter().take(TICKET_ADDRESS_COUNT).collect();
        }
        Some(ticket)
    }

    fn list_roster_addresses(&self) -> Vec<String> {
        let relays = self.roster.iter().flat_map(|signed| &signed.roster.relays);
        relays.filter(|relay| !relay.is_draining).map(|relay| relay.address.clone()).collect()
    }

    fn update_addresses(&mut self, rng: &mut impl Rng) {
        let ticket_addresses = self.network.as_ref().map_or(&[][..], |network| &network.addresses);
        self.dialer.set_addresses(self.list_roster_addresses(), ticket_addresses, rng);
    }
}

impl DeviceNode {
    /// Gives the device a relay network, or new addresses for the one that it has.
    pub fn set_network(&mut self, network: NetworkTicket) -> Result<()> {
        self.check_same_network(&network)?;
        if network.addresses.is_empty() {
            return Err(Error::InvalidInput("the network ticket has no relay addresses".into()));
        }
        NETWORK.put(self.get_store_mut(), &network);
        self.gateway.network = Some(network);
        self.gateway.update_addresses(&mut self.context.rng);
        self.context.record_change();
        Ok(())
    }

    pub(in crate::node) fn check_same_network(&self, network: &NetworkTicket) -> Result<()> {
        match self.gateway.network.as_ref().filter(|own| own.operator_key != network.operator_key) {
            Some(own) => Err(Error::Conflict(format!(
                "the ticket is for the network of operator {}, but this device uses that of operator {}; use another \
                 data directory for a second network",
                network.operator_key, own.operator_key
            ))),
            None => Ok(()),
        }
    }

    /// Takes `roster` if the operator signed it and it is newer than the present one.
    pub(in crate::node) fn adopt_roster(&mut self, roster: SignedRoster) -> Result<()> {
        let Some(network) = &self.gateway.network else { return Ok(()) };
        let version =
            roster.verify(&network.operator_key).map_err(|error| Error::InvalidInput(error.to_string()))?.version;
        if self.gateway.roster.as_ref().is_none_or(|present| present.roster.version < version) {
            ROSTER.put(self.get_store_mut(), &roster);
            self.gateway.roster = Some(roster);
            self.gateway.update_addresses(&mut self.context.rng);
            self.context.record_change();
        }
        Ok(())
    }

    pub(super) fn record_clock(&mut self, now: Time, relay_unix_ms: u64) {
        if self.gateway.get_trusted_connection().is_some() {
            self.context.clock.record_relay_time(self.context.engine.get_store_mut(), now, relay_unix_ms);
        }
    }
}
