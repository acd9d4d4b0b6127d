//! Two processes that run with one relay's key. The one at the roster's address keeps its connection.

use std::net::IpAddr;
use std::time::Duration;

use tangle_sync::ConnectionId;

use crate::limits::DUPLICATE_EXPIRY;

/// A process that has dialled in while another incarnation of its relay was connected.
struct Contender {
    incarnation: u64,
    remote_ip: IpAddr,
    first_time: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Accept,
    Refuse,
    /// Neither process is known to be at the roster's address, so this relay requests the incarnation there.
    RefuseAndVerify,
}

#[derive(Default)]
pub(super) struct DuplicateDetector {
    /// The incarnation that last answered at the roster's address.
    verified_incarnation: Option<u64>,
    /// The connection of the last unanswered `IncarnationRequest`, and its deadline.
    verification: Option<(ConnectionId, Duration)>,
    contender: Option<Contender>,
    /// Until this time, only `verified_incarnation` may dial in.
    restriction_time: Duration,
}

impl DuplicateDetector {
    pub fn record_outbound(&mut self, incarnation: u64) {
        self.verified_incarnation = Some(incarnation);
        self.contender.take_if(|contender| contender.incarnation == incarnation);
    }

    /// Returns the connection of the expired verification that `connection` replaces.
    pub fn start_verification(&mut self, connection: ConnectionId, deadline: Duration) -> Option<ConnectionId> {
        self.verification.replace((connection, deadline)).map(|(expired, _)| expired)
    }

    pub fn is_verifying_on(&self, connection: ConnectionId) -> bool {
        self.verification.is_some_and(|(pending, _)| pending == connection)
    }

    pub fn finish_verification(&mut self, incarnation: u64) {
        self.verification = None;
        self.record_outbound(incarnation);
    }

    /// Decides on an inbound connection. A restarted relay looks like a duplicate until its old connection has ended,
    /// which takes at most `timeout`.
    pub fn check_inbound(
        &mut self,
        (now, timeout): (Duration, Duration),
        (incarnation, remote_ip): (u64, IpAddr),
        connected_incarnation: Option<u64>,
    ) -> Verdict {
        let is_restricted = now < self.restriction_time && self.verified_incarnation != Some(incarnation);
        if connected_incarnation.is_none_or(|connected| connected == incarnation) {
            return if is_restricted { Verdict::Refuse } else { Verdict::Accept };
        }
        let known = self.contender.take().filter(|known| known.incarnation == incarnation);
        let first_time = known.map_or(now, |known| known.first_time);
        self.contender = Some(Contender { incarnation, remote_ip, first_time });
        if now <= first_time + timeout {
            return Verdict::Refuse;
        }
        self.restriction_time = now + DUPLICATE_EXPIRY;
        let is_verified = connected_incarnation == self.verified_incarnation;
        let is_verifying = self.verification.is_some_and(|(_, deadline)| now < deadline);
        if is_verified || is_verifying { Verdict::Refuse } else { Verdict::RefuseAndVerify }
    }

    /// Returns the address from which a duplicate has recently dialled in.
    pub fn find_duplicate(&self, now: Duration) -> Option<IpAddr> {
        self.contender.as_ref().filter(|_| now < self.restriction_time).map(|contender| contender.remote_ip)
    }
}
