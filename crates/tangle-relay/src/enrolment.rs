//! A relay whose key was made on its own machine. Its configuration has the network's ticket, and gains a roster once
//! the operator has added the public key.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tangle_core::{NetworkTicket, PROVISIONAL_ROSTER_VERSION, PublicKey, SecretKey, SignedRoster};
use tangle_net::{Transport, TransportOptions};
use tangle_sync::{Event, Frame, Io, Node, Time, send_relay_message};

use crate::ConfigError;
use crate::config::{FILE_FORMAT_VERSION, TEMPLATE_HEAD, read_toml, write_toml};
use crate::message::RelayMessage;
use crate::operator::OperatorError;

const FETCH_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Serialize, Deserialize)]
struct EnrolmentFile {
    format_version: u32,
    secret_key: SecretKey,
    network: Option<String>,
    #[serde(skip_serializing)]
    signed_roster: Option<serde::de::IgnoredAny>,
}

#[derive(Serialize)]
struct RosterTable<'a> {
    signed_roster: &'a SignedRoster,
}

/// A relay's configuration file that has no roster yet.
#[derive(Clone)]
pub struct Enrolment {
    path: PathBuf,
    secret_key: SecretKey,
    ticket: NetworkTicket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EnrolmentState {
    /// No relay of the ticket has answered.
    Unreachable,
    /// The roster does not list the key.
    Pending,
    /// The file is now a whole configuration.
    Complete,
}

impl Enrolment {
    /// Writes a configuration with `secret_key` to `path`, which must not exist.
    pub fn create(path: &Path, secret_key: SecretKey, ticket: NetworkTicket) -> Result<Self, OperatorError> {
        if path.exists() {
            return Err(OperatorError::ConfigExists(path.to_owned()));
        }
        let (format_version, network) = (FILE_FORMAT_VERSION, Some(ticket.to_string()));
        let file = EnrolmentFile { format_version, secret_key, network, signed_roster: None };
        write_toml(path, TEMPLATE_HEAD, &file)?;
        Ok(Self { path: path.to_owned(), secret_key: file.secret_key, ticket })
    }

    /// Returns `None` if the file `path` has a roster, or no ticket.
    pub fn load(path: &Path) -> Result<Option<Self>, ConfigError> {
        let EnrolmentFile { secret_key, network: Some(network), signed_roster: None, .. } = read_toml(path)? else {
            return Ok(None);
        };
        let create_error = |error| ConfigError::Invalid { path: path.to_owned(), message: format!("network: {error}") };
        Ok(Some(Self { path: path.to_owned(), secret_key, ticket: network.parse().map_err(create_error)? }))
    }

    pub fn get_key(&self) -> PublicKey {
        self.secret_key.public_key()
    }

    /// Asks the ticket's relays for their rosters, and appends the newest to the file if it lists the key.
    pub fn fetch_roster(&self) -> Result<EnrolmentState, OperatorError> {
        let (answers, receiver) = mpsc::channel();
        let node = RosterFetcher { addresses: self.ticket.addresses.clone(), answers };
        let running = Transport::bind(TransportOptions::new(self.secret_key.clone()))?.start(node)?;
        let deadline = Instant::now() + FETCH_TIMEOUT;
        let receive_answer = |_| receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        let rosters = self.ticket.addresses.iter().map_while(receive_answer).flatten();
        let newest = rosters
            .filter(|signed| signed.verify(&self.ticket.operator_key).is_ok_and(|roster| !roster.is_summary()))
            .max_by_key(|signed| (signed.roster.get_key_changes().len(), signed.roster.version));
        running.shutdown()?;
        match newest {
            None => Ok(EnrolmentState::Unreachable),
            Some(signed) if signed.roster.find_relay(&self.get_key()).is_some() => {
                self.append_roster(&signed)?;
                Ok(EnrolmentState::Complete)
            }
            Some(signed) if signed.roster.get_removed_keys().contains(&self.get_key()) => {
                Err(OperatorError::RemovedKey(self.get_key()))
            }
            Some(_) => Ok(EnrolmentState::Pending),
        }
    }

    /// Keeps the settings and comments of the file.
    fn append_roster(&self, signed_roster: &SignedRoster) -> Result<(), ConfigError> {
        let table = toml::to_string(&RosterTable { signed_roster }).map_err(std::io::Error::other);
        let result = table.and_then(|table| {
            let text = std::fs::read_to_string(&self.path)?;
            // A file that is mounted by itself, or whose directory is read-only, cannot be replaced.
            tangle_store::write_secret_file(&self.path, format!("{text}\n{table}").as_bytes())
                .or_else(|_| append_in_place(&self.path, text.len() as u64, &format!("\n{table}")))
        });
        result.map_err(|cause| ConfigError::Write { path: self.path.clone(), cause })
    }
}

/// Writes `text` at `offset`, and removes a partial write.
fn append_in_place(path: &Path, offset: u64, text: &str) -> std::io::Result<()> {
    let file = std::fs::OpenOptions::new().write(true).open(path)?;
    let result = std::os::unix::fs::FileExt::write_all_at(&file, text.as_bytes(), offset);
    result.inspect_err(|_| drop(file.set_len(offset))).and_then(|()| file.sync_all())
}

/// Reports each address's roster, or `None` if its connection ends without one.
struct RosterFetcher {
    /// Empty after the first flush.
    addresses: Vec<String>,
    answers: mpsc::Sender<Option<SignedRoster>>,
}

impl Node for RosterFetcher {
    fn handle_event(&mut self, _now: Time, event: Event, io: &mut dyn Io) {
        match event {
            Event::Closed { .. } => drop(self.answers.send(None)),
            Event::Frame { connection, frame } => {
                if let Ok(Frame::Relay(payload)) = Frame::decode(connection, &frame)
                    && let Ok(RelayMessage::Roster(roster)) = postcard::from_bytes(&payload)
                {
                    io.close(connection);
                    drop(self.answers.send(Some(roster)));
                }
            }
            _ => {}
        }
    }

    fn flush(&mut self, _now: Time, io: &mut dyn Io) {
        for address in std::mem::take(&mut self.addresses) {
            let connection = io.connect(&address, None);
            send_relay_message(io, connection, &RelayMessage::RosterVersion(PROVISIONAL_ROSTER_VERSION));
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        None
    }
}
