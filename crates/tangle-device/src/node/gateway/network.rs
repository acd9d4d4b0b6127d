//! What the device remembers of its relay network: the ticket and the roster.

use rand::Rng;
use tangle_core::{NetworkTicket, PROVISIONAL_ROSTER_VERSION, PublicKey, Roster, SignedRoster};
use tangle_sync::{ControlMessage, Io, Time, send_control_message};

use super::{Gateway, GatewayEvent};
use crate::Result;
use crate::error::NetworkError;
use crate::node::values::Setting;
use crate::node::{Context, DeviceNode};

const NETWORK: Setting<NetworkTicket> = Setting::new("network/1");
const ROSTER: Setting<SignedRoster> = Setting::new("roster/1");
/// The relay addresses in the tickets that this device gives out.
const TICKET_ADDRESS_COUNT: usize = 3;

impl Gateway {
    pub fn load(context: &mut Context, is_online: bool) -> Self {
        let store = context.get_store();
        let mut gateway = Self { is_online, network: NETWORK.get(store), roster: ROSTER.get(store), ..Self::default() };
        gateway.update_addresses(&mut context.rng);
        gateway
    }

    pub fn is_in_roster(&self, key: &PublicKey) -> bool {
        self.roster.as_ref().is_some_and(|signed| signed.roster.find_relay(key).is_some())
    }

    /// Returns the version for a `Hello`. A summary, as from an earlier release or a pairing, counts as no roster.
    pub(super) fn get_roster_version(&self) -> u64 {
        self.roster.as_ref().filter(|signed| !signed.roster.is_summary()).map_or(0, |signed| signed.roster.version)
    }

    /// Calls nothing current on this session. After a restore of the whole network, the operator can learn of the
    /// device's roster only from devices.
    pub(super) fn report_own_roster(&mut self, io: &mut dyn Io) {
        if let (Some(session), Some(own)) = (&mut self.session, &self.roster)
            && !std::mem::replace(&mut session.has_older_roster, true)
        {
            send_control_message(io, session.connection, &ControlMessage::Roster(own.clone()));
        }
    }

    /// Tells why no feed is current, if the gateway's roster is the reason.
    pub fn describe_older_roster(&self) -> Option<String> {
        self.has_older_roster().then(|| "the relay lacks this device's newer roster, so no feed is current".to_owned())
    }

    /// Returns the network's ticket, with the roster's addresses in place of any that it no longer lists.
    pub fn get_network_ticket(&self) -> Option<NetworkTicket> {
        let mut ticket = self.network.clone()?;
        let listed = self.list_roster_addresses();
        if !listed.is_empty() && !ticket.addresses.iter().all(|address| listed.contains(address)) {
            ticket.addresses = listed.into_iter().take(TICKET_ADDRESS_COUNT).collect();
            ticket.addresses.extend(self.get_connected_address().filter(|_| self.is_provisional()).map(str::to_owned));
        }
        Some(ticket)
    }

    /// Returns the network's ticket with the present gateway's address, which may be the only reachable one.
    pub fn create_invite_network_ticket(&self) -> Option<NetworkTicket> {
        let mut ticket = self.get_network_ticket()?;
        let address = self.get_connected_address().map(str::to_owned);
        ticket.addresses.extend(address.filter(|address| !ticket.addresses.contains(address)));
        Some(ticket)
    }

    pub fn set_network(&mut self, context: &mut Context, network: NetworkTicket) -> Result<()> {
        self.check_same_network(&network)?;
        if network.addresses.is_empty() {
            return Err(NetworkError::NoRelayAddresses.into());
        }
        NETWORK.put(context.get_store_mut(), &network);
        self.network = Some(network);
        self.update_addresses(&mut context.rng);
        context.record_change();
        Ok(())
    }

    pub fn check_same_network(&self, network: &NetworkTicket) -> Result<()> {
        let ticket_operator = network.operator_key;
        match self.network.as_ref().map(|own| own.operator_key).filter(|key| *key != ticket_operator) {
            Some(device_operator) => Err(NetworkError::OtherNetwork { ticket_operator, device_operator }.into()),
            None => Ok(()),
        }
    }

    /// Takes `roster` if the operator signed it and it is newer than the present one.
    pub fn adopt_roster(&mut self, context: &mut Context, roster: SignedRoster) -> Result<()> {
        let Some(network) = &self.network else { return Ok(()) };
        let verified = roster.verify(&network.operator_key);
        let verified = verified.map_err(|error| NetworkError::InvalidRoster { detail: error.to_string() })?;
        // A roster also replaces its own summary.
        let get_rank = |roster: &Roster| (roster.version, !roster.is_summary());
        let present = self.roster.as_ref().map(|signed| &signed.roster);
        if get_rank(verified) > present.map_or((PROVISIONAL_ROSTER_VERSION, true), get_rank) {
            if present.is_some_and(|present| !verified.has_key_changes_of(present)) {
                let detail = "the roster is signed by an operator key that has been replaced".to_owned();
                return Err(NetworkError::InvalidRoster { detail }.into());
            }
            if let Some(previous) = &self.roster {
                super::provisional::record_removed_relays(context.get_store_mut(), &previous.roster, &roster.roster);
            }
            ROSTER.put(context.get_store_mut(), &roster);
            self.roster = Some(roster);
            self.update_addresses(&mut context.rng);
            self.events.push_back(GatewayEvent::RosterChanged);
            context.record_change();
        }
        Ok(())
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
        self.gateway.set_network(&mut self.context, network)
    }

    /// Opens or closes the relay connection.
    pub fn set_online(&mut self, now: Time, is_online: bool) {
        self.gateway.set_online(&mut self.context, now, is_online);
        self.propagate_changes(now);
    }

    /// In the background the device lets its radio sleep. After the return, it confirms that it is current.
    pub fn set_background(&mut self, now: Time, is_background: bool) {
        if self.gateway.is_background && !is_background {
            self.subscriptions.reopen_channels(now);
        }
        self.gateway.set_background(is_background);
        self.context.record_change();
    }

    /// Tells whether the device is connected to a relay or may be soon, so that waiting for one is worthwhile.
    pub fn is_relay_expected(&self) -> bool {
        self.gateway.is_relay_expected()
    }

    /// Like [`Self::is_relay_expected`], but false once the attempts to connect have had no answer for 3 s.
    pub(crate) fn is_catch_up_expected(&self) -> bool {
        self.gateway.is_catch_up_expected()
    }

    pub(crate) fn has_network(&self) -> bool {
        self.gateway.network.is_some()
    }

    /// Tells whether the device is online and has a network.
    pub fn uses_relays(&self) -> bool {
        self.gateway.uses_relays()
    }
}
