//! Peer connections that have fallen silent, and when those end.
//!
//! A lost connection makes thousands of devices open channels again. In a congested fleet their packets silence further
//! connections, until half of all are lost. So there a silent connection lasts longer, unless the fleet log has excluded
//! its relay, which takes most voters, or this relay hears almost nobody.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_sync::{ConnectionId, DisconnectReason, Io, Keepalive};

use super::Mesh;
use crate::limits::{CONGESTED_TIMEOUT_FACTOR, CONGESTION_HOLD_TIME, MIN_LARGE_FLEET_RELAYS, TICK_INTERVAL};
use crate::options::RelayOptions;
use crate::placement::RelayId;
use crate::slowness::LocalLoad;

#[derive(Default)]
pub(super) struct Silences {
    /// The connected relays that the fleet log takes for silent, each with the time of that report.
    relays: BTreeMap<RelayId, Duration>,
    /// Until when the local event loop counts as busy.
    busy_end_time: Duration,
    pub has_long_timeout: bool,
}

impl Mesh {
    /// Tells the fleet log if `connection` is a peer connection that has fallen silent.
    pub fn handle_silent(&mut self, now: Duration, connection: ConnectionId) {
        if let Some(relay) = self.find_connected_relay(connection) {
            self.fleet.set_silent(now, &self.get_key(relay), true);
            self.silences.relays.insert(relay, now);
        }
    }

    /// Tells whether `relay` is silent, and may remain connected for seconds all the same.
    pub(super) fn has_long_silence(&self, relay: RelayId) -> bool {
        self.silences.has_long_timeout && self.silences.relays.contains_key(&relay)
    }

    /// Runs once a tick, since heartbeats cause no event.
    pub fn update_silent_relays(&mut self, now: Duration, io: &mut dyn Io, options: &RelayOptions, load: LocalLoad) {
        for (relay, time) in std::mem::take(&mut self.silences.relays) {
            match self.get_connection(relay).filter(|connection| io.is_silent(connection.id)) {
                Some(_) => _ = self.silences.relays.insert(relay, time),
                None => self.fleet.set_silent(now, &self.get_key(relay), false),
            }
        }
        if load.is_loop_busy {
            self.silences.busy_end_time = now + CONGESTION_HOLD_TIME;
        }
        let has_long_timeout = self.get_relay_count() >= MIN_LARGE_FLEET_RELAYS
            && (self.is_congested(now) || now < self.silences.busy_end_time);
        if std::mem::replace(&mut self.silences.has_long_timeout, has_long_timeout) != has_long_timeout {
            self.apply_options(io, options);
            self.fleet.set_extra_link_timeout(self.get_link_timeout(options) - options.peer_timeout);
        }
        if has_long_timeout {
            self.close_confirmed_silences(now, io, options);
        }
    }

    /// Applies the normal timeout, to the nearest tick, where the silence is not that of one connection.
    fn close_confirmed_silences(&mut self, now: Duration, io: &mut dyn Io, options: &RelayOptions) {
        let is_cut_off = 4 * (self.silences.relays.len() + self.count_silent_relays()) >= 3 * self.get_relay_count();
        let delay = (options.peer_timeout / 4).saturating_sub(TICK_INTERVAL / 2);
        let confirmed = self
            .silences
            .relays
            .iter()
            .filter(|&(&relay, &time)| now >= time + delay && (is_cut_off || !self.is_included(relay)));
        for connection in Vec::from_iter(confirmed.filter_map(|(&relay, _)| Some(self.get_connection(relay)?.id))) {
            io.close(connection);
            self.handle_closed(now, connection, &DisconnectReason::TimedOut);
        }
    }

    /// Gives the established peer connections the timeout of `options`.
    pub fn apply_options(&self, io: &mut dyn Io, options: &RelayOptions) {
        for connection in self.list_other_relays().filter_map(|relay| self.get_connection(relay)) {
            self.set_timeouts(io, connection.id, options);
        }
    }

    fn get_link_timeout(&self, options: &RelayOptions) -> Duration {
        options.peer_timeout * if self.silences.has_long_timeout { CONGESTED_TIMEOUT_FACTOR } else { 1 }
    }

    pub(super) fn set_timeouts(&self, io: &mut dyn Io, connection: ConnectionId, options: &RelayOptions) {
        let timeout = self.get_link_timeout(options);
        io.set_keepalive(connection, Keepalive { interval: options.peer_timeout / 4, timeout });
        io.watch_silence(connection, options.peer_timeout * 3 / 4);
        io.mark_relay_link(connection);
    }
}
