//! One relay's part in the fleet log. It has no I/O: its owner passes messages and writes on.
//!
//! Up to seven voters order the views in a Raft `group`, whose leader decides on `inclusion` and on the `voters`. All
//! relays learn the views from any relay that has adopted them (`learning`). `founding` starts a log, or replaces one.
//! Nothing is announced before its `durability`. The `observation` of absent stores decides which of them may be removed.

mod announcements;
mod durability;
mod founding;
mod inclusion;
mod input;
mod learning;
mod observation;
mod priority;
mod rosters;
mod starvation;
mod status;
mod voters;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use indexmap::IndexMap;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, Roster};

use self::founding::Founding;
use self::inclusion::InclusionState;
use self::priority::SentIdentity;
use self::rosters::RosterChanges;
pub use self::starvation::get_max_starved_count;
pub use self::status::FleetStatus;
use crate::group::{Group, MemberId, RaftMessage, RaftStorage};
use crate::limits::TICKS_PER_PEER_TIMEOUT;
use crate::message::{Adoption, Announcement, FleetMessage, LogHeader, LogId, Message, Position, Report, Role};
use crate::unobserved::UnobservedStores;
use crate::{Change, History, StoreId};

/// What the relay knows of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LocalState {
    /// Whether the reachable relays have had the chance to show a rollback of the store.
    pub is_store_checked: bool,
    pub is_writable: bool,
    /// Whether the store has fetched the posts that the reachable relays offered after its start.
    pub is_caught_up: bool,
    /// The first view of the membership under which the store has copied all included ones.
    pub synced_view: Option<u64>,
    /// The stores of [`History::list_awaited_stores`] that it has copied under that membership.
    pub excluded_sources: Vec<StoreId>,
}

/// [`UnobservedStores`] follow it, except in store format 4.
#[derive(Serialize, Deserialize)]
struct StoredState {
    key: PublicKey,
    store: StoreId,
    member: MemberId,
    /// It is kept until the store has joined a log.
    lost_adoption: Option<Adoption>,
    log: Option<(LogHeader, History, RaftStorage)>,
}

struct Log {
    header: LogHeader,
    group: Group,
    history_digest: u64,
    unobserved: UnobservedStores,
    /// Those of the last views.
    recent_changes: VecDeque<Change>,
    /// Whether the last leader did not list this member. The group tells a removed voter nothing.
    is_demoted: bool,
    /// Whether a quorum of the voters was ready for an election at the last input.
    had_active_quorum: bool,
}

#[derive(Default)]
struct Peer {
    is_connected: bool,
    /// These three are from the present connection.
    announcement: Option<Announcement>,
    report: Option<Report>,
    sent_report: Option<Report>,
    /// Since when the relay is unavailable, and whether that began with the end of a connection.
    absence: Option<(Duration, bool)>,
    /// The relay's store that has closed its connection, unless it may have run since.
    stopped_store: Option<StoreId>,
    /// Whether the connection is about to time out.
    is_silent: bool,
    /// Whether that store reached an excluded relay that this one does not.
    has_hidden_peer: bool,
    sent_identity: SentIdentity,
}

pub struct FleetLog {
    key: PublicKey,
    store: StoreId,
    member: MemberId,
    /// The newest one that the relay has verified. The log may lag behind it.
    roster: Roster,
    /// Without a log, it is view 0 of `roster`.
    history: History,
    log: Option<Log>,
    local: LocalState,
    /// See [`Self::set_steady`].
    is_steady: bool,
    /// See [`Self::set_starved`].
    starved_relays: BTreeSet<PublicKey>,
    /// The other relays of `roster`, ascending.
    peers: IndexMap<PublicKey, Peer, foldhash::fast::RandomState>,
    /// `None` until the first state is durable.
    durable_position: Option<Position>,
    lost_adoption: Option<Adoption>,
    /// The last result of [`Self::is_store_observed`].
    is_observed: bool,
    has_unrecorded_run: bool,
    announcement: Option<Announcement>,
    is_write_due: bool,
    /// The position in the running write, and the messages that wait for it.
    running_write: Option<(Position, Vec<RaftMessage>)>,
    /// The ticks since the start of the running write, or 0.
    write_tick_count: usize,
    /// The messages that wait for the next write.
    held_messages: Vec<RaftMessage>,
    outbox: Vec<(PublicKey, FleetMessage)>,
    /// The relay that was asked for views, until it answers or the next tick.
    view_source: Option<PublicKey>,
    founding: Founding,
    inclusion: InclusionState,
    rosters: RosterChanges,
    /// Whether an input has arrived since the last `advance`.
    has_input: bool,
    tick_time: Duration,
    rng: ChaCha8Rng,
}

impl FleetLog {
    /// Starts from the bytes of the last write. Without valid ones, the store and the Raft member take new IDs.
    pub fn new(key: PublicKey, roster: &Roster, stored: Option<&[u8]>, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let stored = stored.and_then(|bytes| postcard::take_from_bytes::<StoredState>(bytes).ok());
        let (stored, suffix) = stored.filter(|(found, _)| found.key == key).unzip();
        let mut fleet = Self {
            key,
            store: stored.as_ref().map_or_else(|| StoreId(rng.random()), |stored| stored.store),
            member: stored.as_ref().map_or_else(|| MemberId::generate(&key, &mut rng), |stored| stored.member),
            roster: roster.clone(),
            history: History::new(roster.clone(), |_| true),
            log: None,
            local: LocalState::default(),
            is_steady: true,
            starved_relays: BTreeSet::new(),
            peers: IndexMap::default(),
            durable_position: None,
            lost_adoption: stored.as_ref().and_then(|stored| stored.lost_adoption),
            is_observed: false,
            has_unrecorded_run: false,
            announcement: None,
            is_write_due: stored.is_none(),
            running_write: None,
            write_tick_count: 0,
            held_messages: Vec::new(),
            outbox: Vec::new(),
            view_source: None,
            founding: Founding::default(),
            inclusion: InclusionState::default(),
            rosters: RosterChanges::default(),
            has_input: true,
            tick_time: Duration::ZERO,
            rng,
        };
        if let Some((header, history, storage)) = stored.and_then(|stored| stored.log) {
            let unobserved = suffix.and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default();
            fleet.start_log(header, (history, unobserved), storage);
        }
        fleet.durable_position = (!fleet.is_write_due).then(|| fleet.get_position());
        fleet.set_roster(roster);
        fleet
    }

    fn start_log(
        &mut self,
        header: LogHeader,
        (history, unobserved): (History, UnobservedStores),
        storage: RaftStorage,
    ) {
        let group = Group::new(self.member, storage);
        self.log = Some(Log {
            header,
            group,
            history_digest: history.compute_digest(),
            unobserved,
            recent_changes: VecDeque::new(),
            is_demoted: false,
            had_active_quorum: false,
        });
        (self.history, self.local.synced_view) = (history, None);
        self.founding.finish();
        self.held_messages.clear();
        self.peers.values_mut().for_each(|peer| peer.sent_report = None);
    }

    pub fn get_history(&self) -> &History {
        &self.history
    }

    pub fn get_store(&self) -> StoreId {
        self.store
    }

    pub fn get_log_id(&self) -> Option<LogId> {
        self.log.as_ref().map(|log| log.header.id)
    }

    /// Tells whether the connected relay `key` gives votes for the store of its position.
    pub fn is_voting(&self, key: &PublicKey) -> bool {
        self.find_announcement(key).is_some_and(|found| found.is_voting)
    }

    pub fn has_announcement(&self, key: &PublicKey) -> bool {
        self.find_announcement(key).is_some()
    }

    /// Returns the position of the connected relay `key`, if its views are those of the local log.
    pub fn find_position(&self, key: &PublicKey) -> Option<Position> {
        self.find_announcement(key).map(|found| found.position).filter(|position| position.log == self.get_log_id())
    }

    /// Returns the log that the connected relay `key` has announced.
    pub fn find_log_id(&self, key: &PublicKey) -> Option<LogId> {
        self.find_announcement(key)?.position.log
    }

    fn get_position(&self) -> Position {
        let digest = self.log.as_ref().map_or(0, |log| log.history_digest);
        Position {
            log: self.get_log_id(),
            view: self.history.get_view(),
            store: self.store,
            member: self.member,
            digest,
            known_store_count: self.history.count_known_stores(),
        }
    }

    fn find_announcement(&self, key: &PublicKey) -> Option<&Announcement> {
        if *key == self.key { self.announcement.as_ref() } else { self.peers.get(key)?.announcement.as_ref() }
    }

    /// Yields the announcements of the connected relays of the roster, and the local one.
    fn iterate_announcements(&self) -> impl Iterator<Item = (PublicKey, &Announcement)> {
        self.roster.relays.iter().filter_map(|relay| Some((relay.key, self.find_announcement(&relay.key)?)))
    }

    fn find_available(&self, key: &PublicKey) -> Option<&Announcement> {
        self.find_announcement(key)
            .filter(|found| found.is_writable && found.position.log == self.get_log_id())
            .filter(|_| !self.peers.get(key).is_some_and(|peer| peer.is_silent))
    }

    fn find_leader(&self) -> Option<(PublicKey, &[MemberId])> {
        let local = self.announcement.iter().map(|found| (self.key, found));
        let local = local.filter(|(key, found)| found.is_leader() && self.roster.find_relay(key).is_some());
        let others = self.peers.iter().filter_map(|(key, peer)| Some((*key, peer.announcement.as_ref()?)));
        let leaders = local.chain(others).filter_map(|(key, found)| match &found.role {
            Role::Leader { voters } if found.position.log == self.get_log_id() => {
                Some((found.position.view, key, voters))
            }
            _ => None,
        });
        leaders.max().map(|(_, key, voters)| (key, &voters[..]))
    }

    /// Takes a verified roster that is newer than the last.
    pub fn set_roster(&mut self, roster: &Roster) {
        (self.roster, self.rosters.proposal, self.has_input) = (roster.clone(), None, true);
        let mut previous = std::mem::take(&mut self.peers);
        let keys = roster.relays.iter().map(|relay| relay.key).filter(|key| *key != self.key);
        self.peers = keys.map(|key| (key, previous.swap_remove(&key).unwrap_or_default())).collect();
        self.peers.sort_unstable_keys();
        if self.log.is_none() {
            self.history = History::new(roster.clone(), |_| true);
        }
    }

    pub fn set_local_state(&mut self, local: LocalState) {
        self.has_input |= self.local != local;
        self.local = local;
    }

    /// A relay that keeps stalling would be excluded again soon. It is not included, and does not lead, until it `is_steady`.
    pub fn set_steady(&mut self, is_steady: bool) {
        self.has_input |= std::mem::replace(&mut self.is_steady, is_steady) != is_steady;
    }

    /// Gives the store a new ID, since it may have lost posts. It counts for nothing until the log includes that.
    pub fn replace_store(&mut self) {
        (self.store, self.local.synced_view) = (StoreId(self.rng.random()), None);
        (self.is_write_due, self.has_input) = (true, true);
    }

    /// Like [`Self::replace_store`], for a store that has lost at most its last commit.
    pub fn truncate_store(&mut self) {
        let store = self.store.derive_truncated();
        self.replace_store();
        self.store = store;
    }

    /// Like [`Self::replace_store`], for a disk that may also have lost Raft's state.
    pub fn replace_member(&mut self) {
        self.replace_store();
        self.member = MemberId::generate(&self.key, &mut self.rng);
        if let Some(log) = self.log.take() {
            self.start_log(log.header, (self.history.clone(), log.unobserved), RaftStorage::default());
        }
    }

    fn send_message(&mut self, key: PublicKey, message: Message) {
        self.outbox.push((key, FleetMessage(message)));
    }

    pub fn take_messages(&mut self) -> Vec<(PublicKey, FleetMessage)> {
        std::mem::take(&mut self.outbox)
    }

    pub fn get_next_timeout(&self) -> Duration {
        let has_write = self.is_write_due && self.running_write.is_none();
        if self.has_input || has_write { Duration::ZERO } else { self.tick_time }
    }

    /// Does what the inputs and the time call for. `peer_timeout` is that of a silent connection.
    pub fn advance(&mut self, now: Duration, peer_timeout: Duration) {
        if now >= self.tick_time {
            (self.tick_time, self.view_source) = (now + peer_timeout / TICKS_PER_PEER_TIMEOUT, None);
            let (is_active, rank) = (self.local.is_store_checked && self.local.is_writable, self.get_election_rank());
            let has_quorum = self.has_reachable_quorum();
            self.write_tick_count += usize::from(self.running_write.is_some());
            if let Some(log) = self.log.as_mut().filter(|log| (is_active && !log.is_demoted) || log.group.is_leader()) {
                log.group.handle_tick(rank, has_quorum, self.write_tick_count);
                self.process_group_output(now);
            }
            (self.inclusion.is_cut_check_due, self.has_input) = (true, true);
        }
        while std::mem::take(&mut self.has_input) {
            self.update_announcement();
            self.update_absences(now);
            self.request_views();
            self.advance_election();
            self.update_founding(now);
            self.lead_group(now);
            self.send_report();
            self.is_observed = self.is_store_observed();
            // A store that has just started may be included only in its own, outdated view.
            self.has_unrecorded_run &= !self.is_observed || self.is_learning();
        }
    }
}
