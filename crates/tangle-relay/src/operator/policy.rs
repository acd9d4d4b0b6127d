//! The operator's end of blocks and vouching. The relays store the decisions and pass them on, so the directory has no copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use tangle_core::{IdentityId, PublicKey, RelayInfo, TangleId};
use tangle_net::{Transport, TransportOptions};
use tangle_sync::{ConnectionId, Event, Frame, Io, Node, Time, send_relay_message};

use super::client::QUERY_TIMEOUT;
use super::{NetworkDirectory, OperatorError};
use crate::limits::{MAX_COMMAND_DECISIONS, QUORUM_COUNT};
use crate::message::RelayMessage;
use crate::policy::{
    Decision, DecisionFloor, OperatorAnswer, OperatorRequest, PolicyList, PolicyMessage, SponsorReport,
};

/// The characters of an ID that the commands of a device print.
const MIN_PREFIX_LENGTH: usize = 10;
/// How long a request waits for the other relays once two have answered. Some of a large fleet are always silent.
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// Sends one request to each relay, and reports its answer, or `None` once the connection has ended without one.
struct RequestNode {
    /// Empty after the first flush.
    relays: Vec<RelayInfo>,
    request: RelayMessage,
    connections: BTreeMap<ConnectionId, PublicKey>,
    answers: mpsc::Sender<Option<(PublicKey, OperatorAnswer)>>,
}

impl Node for RequestNode {
    fn handle_event(&mut self, _now: Time, event: Event, io: &mut dyn Io) {
        let (connection, answer) = match event {
            Event::Closed { connection, .. } => (connection, None),
            Event::Frame { connection, frame } => {
                let Ok(Frame::Relay(payload)) = Frame::decode(connection, &frame) else { return };
                let Ok(RelayMessage::Policy(PolicyMessage::Answer(answer))) = postcard::from_bytes(&payload) else {
                    return;
                };
                (connection, Some(answer))
            }
            _ => return,
        };
        if let Some(key) = self.connections.remove(&connection) {
            io.close(connection);
            let _ = self.answers.send(answer.map(|answer| (key, answer)));
        }
    }

    fn flush(&mut self, _now: Time, io: &mut dyn Io) {
        for relay in std::mem::take(&mut self.relays) {
            let connection = io.connect(&relay.address, Some(relay.key));
            send_relay_message(io, connection, &self.request);
            self.connections.insert(connection, relay.key);
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}

impl NetworkDirectory {
    /// Returns the answers of the roster's relays, or of the one with `only_key`. Fails if there is none.
    pub(super) fn send_request(
        &self,
        only_key: Option<PublicKey>,
        request: OperatorRequest,
    ) -> Result<Vec<(PublicKey, OperatorAnswer)>, OperatorError> {
        let mut relays = self.get_roster().roster.relays.clone();
        relays.retain(|relay| only_key.is_none_or(|key| key == relay.key));
        let ((answers, receiver), relay_count) = (mpsc::channel(), relays.len());
        let request = RelayMessage::Policy(PolicyMessage::Request(request));
        let node = RequestNode { relays, request, connections: BTreeMap::new(), answers };
        let running = Transport::bind(TransportOptions::new(self.get_operator_key().clone()))?.start(node)?;
        let (mut deadline, mut answers) = (Instant::now() + QUERY_TIMEOUT, Vec::new());
        for _ in 0..relay_count {
            let Ok(answer) = receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())) else { break };
            answers.extend(answer);
            if answers.len() >= QUORUM_COUNT {
                deadline = deadline.min(Instant::now() + LATE_ANSWER_TIMEOUT);
            }
        }
        running.shutdown()?;
        if answers.is_empty() { Err(OperatorError::NoPolicyAnswer) } else { Ok(answers) }
    }

    /// Fetches the relays' roster if it is newer, since it may have further relays and keys.
    pub fn update_outdated_roster(&mut self) -> Result<(), OperatorError> {
        let version = self.get_roster().roster.version;
        let is_newer = |(_, answer): &(_, _)| matches!(*answer, OperatorAnswer::Digest { roster_version, .. } if roster_version > version);
        if self.send_request(None, OperatorRequest::Digest)?.iter().any(is_newer) {
            self.update_roster().map(drop)
        } else {
            Ok(())
        }
    }

    /// Returns the ID `text`, or the only one on the answering relays that starts with it.
    pub fn resolve_id(&self, text: &str) -> Result<TangleId, OperatorError> {
        let prefix = text.trim().to_ascii_lowercase();
        if let Ok(id) = prefix.parse() {
            return Ok(id);
        }
        if prefix.len() < MIN_PREFIX_LENGTH {
            return Err(OperatorError::UnknownId(text.to_owned()));
        }
        let mut ids = BTreeSet::new();
        for (_, answer) in self.send_request(None, OperatorRequest::FindTangles(prefix.clone()))? {
            if let OperatorAnswer::Tangles(tangles) = answer {
                ids.extend(tangles.into_iter().filter(|id| id.to_string().starts_with(&prefix)));
            }
        }
        match Vec::from_iter(ids)[..] {
            [] => Err(OperatorError::UnknownId(text.to_owned())),
            [id] => Ok(id),
            _ => Err(OperatorError::AmbiguousId(text.to_owned())),
        }
    }

    /// Adds `ids` to `list`, or removes them. Returns the number of relays that have that on disk. The others get it from those.
    pub fn change_list(&self, list: PolicyList, ids: &[TangleId], is_listed: bool) -> Result<usize, OperatorError> {
        self.check_write_access()?;
        let version = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let decisions =
            Vec::from_iter(ids.iter().map(|&id| Decision::new(self.get_roster(), (list, id), version, is_listed)));
        let relay_counts =
            decisions.chunks(MAX_COMMAND_DECISIONS).map(|chunk| match self.send_decisions(chunk.to_vec()) {
                Err(OperatorError::TooManyDecisions) if self.drop_withdrawn_decisions()? => {
                    self.send_decisions(chunk.to_vec())
                }
                result => result,
            });
        Ok(relay_counts.collect::<Result<Vec<_>, _>>()?.into_iter().min().unwrap_or(0))
    }

    /// A relay applies `records` at once, and answers only after their commit.
    fn send_records(&self, records: Bytes) -> Result<Vec<(PublicKey, OperatorAnswer)>, OperatorError> {
        match self.send_request(None, OperatorRequest::Decide(records)) {
            Err(OperatorError::NoPolicyAnswer) => Err(OperatorError::UnconfirmedDecision),
            result => result,
        }
    }

    /// Fails unless a quorum of relays has merged `records` durably.
    pub(super) fn store_records(&self, records: Bytes) -> Result<(), OperatorError> {
        match self.send_records(records)?.len() < QUORUM_COUNT.min(self.get_roster().roster.relays.len()) {
            true => Err(OperatorError::SingleDecisionCopy),
            false => Ok(()),
        }
    }

    fn send_decisions(&self, mut decisions: Vec<Decision>) -> Result<usize, OperatorError> {
        loop {
            let records = decisions.iter().flat_map(|decision| decision.sign(self.get_operator_key())).collect();
            let answers = self.send_records(records)?;
            let mut counts = BTreeMap::new();
            for (_, answer) in &answers {
                let OperatorAnswer::Decisions { records, .. } = answer else { continue };
                *counts.entry(records).or_insert(0) += 1;
            }
            let (version, mut stored_count, mut max_version) = (decisions[0].version, 0, 0);
            for (records, relay_count) in counts {
                let stored = Decision::decode_signed(records, self.get_roster());
                stored_count += if stored == decisions { relay_count } else { 0 };
                let others = stored.into_iter().filter(|decision| {
                    decision.key_generation == decisions[0].key_generation && !decisions.contains(decision)
                });
                max_version = others.map(|decision| decision.version).fold(max_version, u64::max);
                let floor = DecisionFloor::decode_signed(records, self.get_roster());
                if floor.key_generation == decisions[0].key_generation && floor.version > version {
                    max_version = max_version.max(floor.version);
                }
            }
            // An earlier decision was signed by a clock that was ahead of this one.
            if max_version >= version && max_version < u64::MAX {
                decisions.iter_mut().for_each(|decision| decision.version = max_version + 1);
                continue;
            }
            return match stored_count {
                0 => Err(OperatorError::TooManyDecisions),
                _ if stored_count < QUORUM_COUNT.min(self.get_roster().roster.relays.len()) => {
                    Err(OperatorError::SingleDecisionCopy)
                }
                _ => Ok(stored_count),
            };
        }
    }

    /// Returns the entries of all lists, by list and ID, from the relays that answer.
    pub fn list_decisions(&self) -> Result<Vec<Decision>, OperatorError> {
        Ok(Vec::from_iter(self.fetch_decisions(1)?.into_iter().filter(|decision| decision.is_listed)))
    }

    /// Returns the last decision about each entry. Fails unless at least `required_count` relays answer.
    pub(super) fn fetch_decisions(&self, required_count: usize) -> Result<Vec<Decision>, OperatorError> {
        let (mut sources, answers) = (BTreeMap::new(), self.send_request(None, OperatorRequest::Digest)?);
        if answers.len() < required_count {
            return Err(OperatorError::IncompleteDecisions { answer_count: answers.len(), required_count });
        }
        for (key, answer) in answers {
            if let OperatorAnswer::Digest { digest, .. } = answer {
                sources.insert(digest, key);
            }
        }
        let (mut decisions, mut floor) = (Vec::new(), DecisionFloor::default());
        for key in sources.into_values() {
            let mut index = Some(0);
            while let Some(first_index) = index
                && let Some((_, OperatorAnswer::Decisions { records, next_index })) =
                    self.send_request(Some(key), OperatorRequest::List { first_index })?.pop()
            {
                decisions.extend(Decision::decode_signed(&records, self.get_roster()));
                floor = floor.max(DecisionFloor::decode_signed(&records, self.get_roster()));
                index = next_index.filter(|&next_index| next_index > first_index);
            }
        }
        decisions.retain(|decision| decision.get_rank() >= floor);
        decisions.sort_by_key(|decision| {
            (
                decision.list,
                decision.id,
                std::cmp::Reverse((decision.key_generation, decision.version, decision.is_listed)),
            )
        });
        decisions.dedup_by_key(|decision| (decision.list, decision.id));
        Ok(decisions)
    }

    /// Returns `identity`, its sponsor, and so on, each with its most bytes on one relay.
    pub fn list_sponsors(&self, identity: IdentityId) -> Result<Vec<SponsorReport>, OperatorError> {
        let answers = self.send_request(None, OperatorRequest::Sponsors(identity))?.into_iter();
        let chains = Vec::from_iter(answers.filter_map(|(_, answer)| match answer {
            OperatorAnswer::Sponsors(chain) => Some(chain),
            _ => None,
        }));
        let mut chain = chains.iter().max_by_key(|chain| chain.len()).cloned().unwrap_or_default();
        for report in &mut chain {
            for other in chains.iter().flatten().filter(|other| other.prefix == report.prefix) {
                report.identity = report.identity.or(other.identity.filter(|id| id.get_prefix() == other.prefix));
                report.byte_count = report.byte_count.max(other.byte_count);
            }
        }
        Ok(chain)
    }
}
