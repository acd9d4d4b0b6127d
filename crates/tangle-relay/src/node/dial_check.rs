//! Finds out whether anybody can dial this relay. Its own dials succeed also behind NAT or a firewall, and at a wrong address.
//!
//! Any inbound connection proves it. Without one, the relay asks connected relays, one at a time, to dial it. Only their
//! failures count against it, so a relay without a connected peer gets no verdict.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_core::PublicKey;
use tangle_sync::{ConnectionId, Features};

use crate::context::Context;
use crate::limits::{DIAL_CHECK_INTERVAL, DIAL_CHECK_RETRY_DELAY, DIAL_CHECK_TIMEOUT, MIN_DIAL_CHECK_FAILURES};
use crate::message::RelayMessage;
use crate::placement::RelayId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DialMessage {
    Request,
    /// The error names the address and the cause.
    Result(Result<(), String>),
    /// To the operator, ahead of `Status`: the connected relays that the sender has failed to dial.
    Undialable(Vec<PublicKey>),
}

/// A dial that another relay has requested.
struct Dial {
    connection: ConnectionId,
    address: String,
    deadline: Duration,
}

#[derive(Default)]
pub(super) struct DialCheck {
    /// `None` before the first tick.
    request_time: Option<Duration>,
    request_count: usize,
    /// The relay whose answer is awaited.
    asked_relay: Option<RelayId>,
    /// The failures since the last inbound connection.
    failure_count: usize,
    last_error: String,
    dials: BTreeMap<RelayId, Dial>,
    /// The relays whose last requested dial has failed, each with the time at which that result expires.
    failed_relays: BTreeMap<RelayId, Duration>,
}

impl DialCheck {
    pub fn is_undialable(&self) -> bool {
        self.failure_count >= MIN_DIAL_CHECK_FAILURES
    }

    pub fn find_problem(&self) -> Option<String> {
        self.is_undialable().then(|| {
            format!(
                "other relays cannot dial this one at {}; open or forward that TCP port, or correct listen_address",
                self.last_error
            )
        })
    }

    pub fn list_undialable_relays(&self, context: &Context) -> Vec<PublicKey> {
        self.failed_relays.keys().map(|&relay| context.mesh.get_key(relay)).collect()
    }

    pub fn record_success(&mut self, now: Duration) {
        if self.is_undialable() {
            tracing::info!("this relay can be dialled again");
        }
        (self.failure_count, self.asked_relay, self.request_time) = (0, None, Some(now + DIAL_CHECK_INTERVAL));
    }

    pub fn handle_message(&mut self, context: &mut Context, relay: RelayId, message: DialMessage) {
        let now = context.now.monotonic;
        match message {
            DialMessage::Request if !self.dials.contains_key(&relay) => {
                let Some(address) = context.mesh.find_dial_address(relay, context.options).cloned() else { return };
                let connection = context.io.connect(&address, Some(context.mesh.get_key(relay)));
                self.dials.insert(relay, Dial { connection, address, deadline: now + DIAL_CHECK_TIMEOUT });
            }
            DialMessage::Result(result) if self.asked_relay == Some(relay) => {
                let Err(error) = result else { return self.record_success(now) };
                (self.asked_relay, self.request_time) = (None, Some(now + DIAL_CHECK_RETRY_DELAY));
                (self.failure_count, self.last_error) = (self.failure_count + 1, error);
                if self.failure_count == MIN_DIAL_CHECK_FAILURES {
                    tracing::error!(problem = self.find_problem(), "nobody can dial this relay, so it is not ready");
                }
            }
            _ => {}
        }
    }

    /// Returns false if `connection` is no requested dial.
    pub fn finish_dial(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        result: Result<(), &dyn std::fmt::Display>,
    ) -> bool {
        let Some((relay, dial)) = self.dials.extract_if(.., |_, dial| dial.connection == connection).next() else {
            return false;
        };
        context.io.close(connection);
        match result {
            Ok(()) => self.failed_relays.remove(&relay),
            Err(_) => self.failed_relays.insert(relay, context.now.monotonic + 4 * DIAL_CHECK_TIMEOUT),
        };
        let result = result.map_err(|reason| format!("{} ({reason})", dial.address));
        context.send_to_relay(relay, &RelayMessage::Dial(DialMessage::Result(result)));
        true
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        let now = context.now.monotonic;
        let expired =
            Vec::from_iter(self.dials.values().filter(|dial| dial.deadline <= now).map(|dial| dial.connection));
        for connection in expired {
            self.finish_dial(context, connection, Err(&format!("no answer within {DIAL_CHECK_TIMEOUT:?}")));
        }
        let mesh = &*context.mesh;
        self.failed_relays.retain(|&relay, expiry_time| now < *expiry_time && mesh.get_connection(relay).is_some());
        if now < *self.request_time.get_or_insert(now + DIAL_CHECK_RETRY_DELAY) {
            return;
        }
        let peers = Vec::from_iter(mesh.list_peers().filter(|&relay| {
            mesh.get_connection(relay).is_some_and(|connection| connection.features.contains(Features::DIAL_CHECKS))
        }));
        let offset = usize::from(mesh.get_key(RelayId::LOCAL).0[0]) + self.request_count;
        if let Some(index) = offset.checked_rem(peers.len()) {
            (self.asked_relay, self.request_time) = (Some(peers[index]), Some(now + 2 * DIAL_CHECK_TIMEOUT));
            self.request_count += 1;
            context.send_to_relay(peers[index], &RelayMessage::Dial(DialMessage::Request));
        }
    }
}
