//! One round of the operator with all relays: exchange rosters, and collect their statuses.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use tangle_core::{PublicKey, RelayInfo, Roster, SecretKey, SignedRoster};
use tangle_net::{NetError, Transport, TransportOptions};
use tangle_sync::{ConnectionId, Event, Frame, Io, Node, Time, send_relay_message};

use super::{NetworkStatus, RelayReport};
use crate::message::RelayMessage;
use crate::node::DialMessage;
use crate::policy::{PolicyMessage, TableStatus};
use crate::{FleetStatus, HostStatus, RelayStatus, StatusDetails};

pub(super) const QUERY_TIMEOUT: Duration = Duration::from_secs(4);

enum Answer {
    Status(usize, Result<Box<RelayStatus>, String>),
    /// Also another roster of the same version.
    NewerRoster(SignedRoster),
    /// That of a relay that has refused the operator's, for an addition or a removal that it lacks.
    OlderRoster(Roster),
    /// The relays that the sender has a peer connection to, and has failed to dial.
    Undialable(Vec<PublicKey>),
}

/// The fields of a [`RelayStatus`] that have messages of their own.
type StatusParts = (StatusDetails, Option<FleetStatus>, Option<HostStatus>, Option<TableStatus>);

struct OperatorNode {
    roster: SignedRoster,
    relays: Vec<RelayInfo>,
    /// Whether a relay with an older roster may not know the key of the connection.
    is_key_new: bool,
    /// What each relay is sent ahead of the status request.
    command: Option<RelayMessage>,
    /// The index in `relays` of each connection; `None` before the first flush.
    indexes: Option<BTreeMap<ConnectionId, usize>>,
    /// What each connection has sent ahead of its status.
    details: BTreeMap<ConnectionId, StatusParts>,
    /// The older roster of each connection's relay, and whether a status under it has arrived.
    older_rosters: BTreeMap<ConnectionId, (Roster, bool)>,
    answers: mpsc::Sender<Answer>,
}

impl Node for OperatorNode {
    fn handle_event(&mut self, _now: Time, event: Event, io: &mut dyn Io) {
        let (connection, result) = match event {
            // Such a relay has answered without a `HostStatus`, and closes the connection at the operator's roster.
            Event::Closed { connection, .. }
                if self.roster.roster.extension.is_some()
                    && self.details.get(&connection).is_some_and(|(_, _, host, _)| host.is_none()) =>
            {
                (connection, Err("it refuses the roster, as an earlier release does; upgrade or stop it".to_owned()))
            }
            Event::Closed { connection, reason } => (connection, Err(reason.to_string())),
            Event::Frame { connection, frame } => {
                let Ok(Frame::Relay(payload)) = Frame::decode(connection, &frame) else { return };
                match postcard::from_bytes(&payload) {
                    Ok(RelayMessage::Status(mut status)) => {
                        if status.roster_version < self.roster.roster.version {
                            // The first status precedes the operator's roster.
                            let Some((roster, has_status)) = self.older_rosters.get_mut(&connection) else { return };
                            if !std::mem::replace(has_status, true) {
                                return;
                            }
                            drop(self.answers.send(Answer::OlderRoster(roster.clone())));
                        }
                        (status.details, status.fleet, status.host, status.tables) =
                            self.details.remove(&connection).unwrap_or_default();
                        (connection, Ok(status))
                    }
                    Ok(RelayMessage::StatusDetails(mut details)) => {
                        details.device_roster.take_if(|roster| roster.verify(&self.roster.operator_key).is_err());
                        return self.details.entry(connection).or_default().0 = details;
                    }
                    Ok(RelayMessage::FleetStatus(fleet)) => {
                        return self.details.entry(connection).or_default().1 = Some(fleet);
                    }
                    Ok(RelayMessage::HostStatus(host)) => {
                        return self.details.entry(connection).or_default().2 = Some(host);
                    }
                    Ok(RelayMessage::Policy(PolicyMessage::TableStatus(tables))) => {
                        return self.details.entry(connection).or_default().3 = Some(tables);
                    }
                    Ok(RelayMessage::Dial(DialMessage::Undialable(keys))) => {
                        return drop(self.answers.send(Answer::Undialable(keys)));
                    }
                    Ok(RelayMessage::RosterVersion(_)) => {
                        self.details.entry(connection).or_default();
                        send_relay_message(io, connection, &RelayMessage::Roster(self.roster.clone()));
                        return send_relay_message(io, connection, &RelayMessage::StatusRequest);
                    }
                    Ok(RelayMessage::Roster(signed))
                        if signed.verify(&self.roster.operator_key).is_ok_and(|roster| !roster.is_summary()) =>
                    {
                        if signed.roster.version < self.roster.roster.version {
                            self.older_rosters.entry(connection).or_insert((signed.roster, false));
                        } else if signed != self.roster && signed.roster.has_key_changes_of(&self.roster.roster) {
                            drop(self.answers.send(Answer::NewerRoster(signed)));
                        }
                        return;
                    }
                    _ => return,
                }
            }
            _ => return,
        };
        if let Some(index) = self.indexes.as_mut().and_then(|indexes| indexes.remove(&connection)) {
            io.close(connection);
            let _ = self.answers.send(Answer::Status(index, result));
        }
    }

    fn flush(&mut self, _now: Time, io: &mut dyn Io) {
        let connect = |(index, relay): (usize, &RelayInfo)| {
            let connection = io.connect(&relay.address, Some(relay.key));
            send_relay_message(io, connection, &RelayMessage::RosterVersion(self.roster.roster.version));
            if self.is_key_new {
                send_relay_message(io, connection, &RelayMessage::Roster(self.roster.clone()));
            }
            self.command.iter().for_each(|command| send_relay_message(io, connection, command));
            send_relay_message(io, connection, &RelayMessage::StatusRequest);
            (connection, index)
        };
        if self.indexes.is_none() {
            self.indexes = Some(self.relays.iter().enumerate().map(connect).collect());
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

/// Connects to every relay of `roster` with `key`, which the roster must name, and gives `roster` to those with an
/// older one. Returns their statuses, and a newer roster, or another of the same version, if one of them has it.
pub fn query_relays(key: &SecretKey, roster: &SignedRoster) -> Result<(NetworkStatus, Option<SignedRoster>), NetError> {
    send_command(key, roster, None)
}

/// Like [`query_relays`], and first sends each relay `command`.
pub(super) fn send_command(
    key: &SecretKey,
    roster: &SignedRoster,
    command: Option<RelayMessage>,
) -> Result<(NetworkStatus, Option<SignedRoster>), NetError> {
    run_round(key, roster, &roster.roster.relays, command)
}

/// Like [`query_relays`], for `relays`, which `roster` need not list.
pub(super) fn query_listed_relays(
    key: &SecretKey,
    roster: &SignedRoster,
    relays: &[RelayInfo],
) -> Result<NetworkStatus, NetError> {
    Ok(run_round(key, roster, relays, None)?.0)
}

/// Proposes `successor` to `leader`. Returns whether that still leads, and its roster if that has replaced `roster`.
pub(super) fn send_proposal(
    key: &SecretKey,
    roster: &SignedRoster,
    leader: &RelayInfo,
    successor: &SignedRoster,
) -> Result<(bool, Option<SignedRoster>), NetError> {
    let command = Some(RelayMessage::ProposeRoster(successor.clone()));
    let (status, newer_roster) = run_round(key, roster, std::slice::from_ref(leader), command)?;
    Ok((status.find_leader().is_some(), newer_roster))
}

fn run_round(
    key: &SecretKey,
    roster: &SignedRoster,
    relays: &[RelayInfo],
    command: Option<RelayMessage>,
) -> Result<(NetworkStatus, Option<SignedRoster>), NetError> {
    let (answers, receiver) = mpsc::channel();
    let node = OperatorNode {
        roster: roster.clone(),
        relays: relays.to_vec(),
        is_key_new: key.public_key() != roster.operator_key,
        command,
        indexes: None,
        details: BTreeMap::new(),
        older_rosters: BTreeMap::new(),
        answers,
    };
    let running = Transport::bind(TransportOptions::new(key.clone()))?.start(node)?;
    let error = Some(format!("no answer within {QUERY_TIMEOUT:?}"));
    let create_report = |relay: &RelayInfo| RelayReport { relay: relay.clone(), status: None, error: error.clone() };
    let mut reports: Vec<_> = relays.iter().map(create_report).collect();
    let (deadline, mut pending_count, mut rosters) =
        (std::time::Instant::now() + QUERY_TIMEOUT, reports.len(), Vec::new());
    let (mut older_rosters, mut undialable_keys) = (Vec::new(), Vec::new());
    while pending_count > 0
        && let Ok(answer) = receiver.recv_timeout(deadline.saturating_duration_since(std::time::Instant::now()))
    {
        match answer {
            Answer::Status(index, result) => {
                (reports[index].status, reports[index].error) = (result.as_deref().ok().cloned(), result.err());
                pending_count -= 1;
            }
            Answer::Undialable(keys) => undialable_keys.extend(keys),
            Answer::OlderRoster(roster) => older_rosters.extend((!older_rosters.contains(&roster)).then_some(roster)),
            Answer::NewerRoster(roster) => rosters.extend((!rosters.contains(&roster)).then_some(roster)),
        }
    }
    running.shutdown()?;
    for report in reports.iter_mut().filter(|report| undialable_keys.contains(&report.relay.key)) {
        let hint = "it runs, but nobody can dial it: open or forward its TCP port, or correct its listen_address";
        report.error = report.error.take().map(|error| format!("{error}; {hint}"));
    }
    let max_version = rosters.iter().map(|signed| signed.roster.version).max();
    rosters.retain(|signed| Some(signed.roster.version) == max_version);
    let forked_roster_version = older_rosters.iter().map(|roster: &Roster| roster.version).max();
    let other_rosters = rosters.iter().map(|signed| signed.roster.clone()).chain(older_rosters).collect();
    Ok((
        NetworkStatus { other_rosters, forked_roster_version, ..NetworkStatus::from_reports(&roster.roster, reports) },
        rosters.pop(),
    ))
}

#[cfg(test)]
mod tests {
    use tangle_virtual::{Network, NetworkOptions};

    use super::*;

    /// Answers each frame with its details and a status under roster 1.
    struct MockRelay(StatusDetails);

    impl Node for MockRelay {
        fn handle_event(&mut self, _now: Time, event: Event, io: &mut dyn Io) {
            let Event::Frame { connection, .. } = event else { return };
            let status = Box::new(RelayStatus { roster_version: 1, ..RelayStatus::default() });
            send_relay_message(io, connection, &RelayMessage::StatusDetails(self.0.clone()));
            send_relay_message(io, connection, &RelayMessage::Status(status));
        }

        fn flush(&mut self, _now: Time, _io: &mut dyn Io) {}

        fn get_next_timeout(&self) -> Option<Duration> {
            None
        }
    }

    #[test]
    fn only_a_signed_device_roster_counts_as_lost() {
        let (operator_key, key) = (SecretKey::from_bytes([1; 32]), SecretKey::from_bytes([2; 32]).public_key());
        let relay = RelayInfo::new(key, "relay:1".to_owned(), String::new());
        let sign_roster =
            |version| SignedRoster::sign(Roster::new(version, vec![relay.clone()]), &operator_key).unwrap();
        for (reported_version, expected) in [(2, Some(2)), (u64::MAX, None)] {
            let mut device_roster = sign_roster(2);
            device_roster.roster.version = reported_version;
            let details = StatusDetails { device_roster: Some(device_roster), ..StatusDetails::default() };
            let mut network = Network::new(1, NetworkOptions::default());
            let (relay_host, operator_host) = (network.add_host(&relay.address), network.add_host("operator:1"));
            network.start_node(relay_host, key, MockRelay(details));
            let ((answers, receiver), roster) = (mpsc::channel(), sign_roster(1));
            let node = OperatorNode {
                roster,
                relays: vec![relay.clone()],
                is_key_new: false,
                command: None,
                indexes: None,
                details: BTreeMap::new(),
                older_rosters: BTreeMap::new(),
                answers,
            };
            network.start_node(operator_host, operator_key.public_key(), node);
            network.run_for(QUERY_TIMEOUT);
            let Ok(Answer::Status(_, Ok(status))) = receiver.try_recv() else { panic!("the relay sent no status") };
            let reports = vec![RelayReport { relay: relay.clone(), status: Some(*status), error: None }];
            assert_eq!(NetworkStatus::from_reports(&sign_roster(1).roster, reports).lost_roster_version, expected);
        }
    }
}
