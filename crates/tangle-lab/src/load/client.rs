//! The node of one thread of the load generator. It routes events, actions and timers to its sessions.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use foldhash::HashMap;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_core::{SecretKey, decode_posts};
use tangle_sync::{ConnectionId, Event, Io, Node, Time};

use super::feed::Delivery;
use super::gateway::RelayAddress;
use super::population::Population;
use super::progress::{Progress, Recorder, Timeline};
use super::runner::LoadOptions;
use super::session::{Action, Session, SessionSpec};

/// The most first connections that one thread has in progress. Scheduled reconnects are not paced.
const MAX_STARTING_COUNT: usize = 64;
/// The cache of decoded broadcasts is emptied at this size. Devices in the background get theirs seconds later.
const MAX_DECODED_BROADCASTS: usize = 4096;

/// What the sessions of a thread share.
struct SharedState {
    /// The key that the transport uses for the next connection.
    selected_key: Arc<Mutex<SecretKey>>,
    session_indexes: HashMap<ConnectionId, usize>,
    /// Many sessions get the same broadcast, which is decoded once. The value starts with its feed.
    decoded_broadcasts: HashMap<Bytes, (usize, Arc<[Delivery]>)>,
}

/// What a session may use during one call.
pub(super) struct Context<'a> {
    pub now: Time,
    pub io: &'a mut dyn Io,
    pub population: &'a Population,
    pub options: &'a LoadOptions,
    pub recorder: &'a mut Recorder,
    pub rng: &'a mut ChaCha8Rng,
    shared: &'a mut SharedState,
    session_index: usize,
    /// The session's person and key index.
    signer: (usize, usize),
}

impl Context<'_> {
    pub fn connect(&mut self, relay: &RelayAddress, has_early_data: bool) -> ConnectionId {
        let key = &self.population.people[self.signer.0].devices[self.signer.1].secret_key;
        *self.shared.selected_key.lock().expect("no holder panics") = SecretKey::clone(key);
        let connection = match has_early_data {
            true => self.io.connect_early(&relay.address, relay.key),
            false => self.io.connect(&relay.address, None),
        };
        self.shared.session_indexes.insert(connection, self.session_index);
        connection
    }

    /// Before the load, no session leaves a slow relay, so that the load starts on evenly used relays.
    pub fn keeps_gateway(&self) -> bool {
        self.options.keeps_gateway || self.recorder.start_time.is_none()
    }

    /// Tells whether the session follows the rules of 5e1c89f8 where those differ from the shipped ones.
    pub fn has_released_rules(&self) -> bool {
        self.signer.0 % 100 < self.options.released_percent
    }

    pub fn forget_connection(&mut self, connection: ConnectionId) {
        self.shared.session_indexes.remove(&connection);
    }

    pub fn decode_broadcast(&mut self, feed: usize, data: &[u8]) -> Result<Arc<[Delivery]>> {
        let cache = &mut self.shared.decoded_broadcasts;
        if let Some((_, deliveries)) = cache.get(data).filter(|(cached_feed, _)| *cached_feed == feed) {
            return Ok(deliveries.clone());
        }
        if cache.len() >= MAX_DECODED_BROADCASTS {
            cache.clear();
        }
        let data = Bytes::copy_from_slice(data);
        let (posts, log) = (decode_posts(data.clone())?, self.population.feeds[feed].lock_log());
        let deliveries: Arc<[Delivery]> = log.map_or(Ok(Vec::new()), |log| log.find_deliveries(&posts))?.into();
        cache.insert(data, (feed, deliveries.clone()));
        Ok(deliveries)
    }
}

pub(super) struct Client {
    population: Arc<Population>,
    options: LoadOptions,
    shared: SharedState,
    rng: ChaCha8Rng,
    pub recorder: Recorder,
    sessions: Vec<Session>,
    /// The sessions that have yet to start their first connection, and those that have yet to complete it.
    unstarted_sessions: VecDeque<usize>,
    starting_sessions: BTreeSet<usize>,
    /// The actions that are not yet due, in order, each with its time and session.
    pub schedule: VecDeque<(Duration, usize, Action)>,
    /// The sessions that the next flush visits.
    changed_sessions: BTreeSet<usize>,
    timers: BTreeSet<(Duration, usize)>,
    /// Each session's entry in `timers`.
    timer_times: Vec<Option<Duration>>,
    /// The total length of the feeds at the last call of `get_progress`.
    entry_count: u64,
}

impl Client {
    pub fn new(
        population: Arc<Population>,
        options: LoadOptions,
        selected_key: Arc<Mutex<SecretKey>>,
        specs: Vec<SessionSpec>,
    ) -> Self {
        let (mut sessions, mut schedule, mut unstarted_sessions) = (Vec::new(), Vec::new(), VecDeque::new());
        for (index, spec) in specs.into_iter().enumerate() {
            sessions.push(Session::new(&spec, &population, options.is_setup));
            unstarted_sessions.extend((!spec.starts_offline).then_some(index));
            let feeds = spec.feeds.iter().filter(|_| spec.is_uploader && !options.is_setup);
            let uploads = feeds.flat_map(|&feed| &population.feeds[feed].uploads);
            let uploads = uploads.map(|upload| (upload.offset.unwrap_or_default(), Action::Upload(upload.clone())));
            schedule.extend(uploads.chain(spec.actions).map(|(offset, action)| (offset, index, action)));
        }
        schedule.sort_by_key(|(offset, ..)| *offset);
        let mut recorder = Recorder { timeline: options.timeline.clone(), ..Recorder::default() };
        let is_upload = |entry: &&(_, _, Action)| matches!(entry.2, Action::Upload(_) | Action::Publish { .. });
        recorder.progress.counts.upload_count = schedule.iter().filter(is_upload).count() as u64;
        Self {
            shared: SharedState {
                selected_key,
                session_indexes: HashMap::default(),
                decoded_broadcasts: HashMap::default(),
            },
            rng: ChaCha8Rng::from_os_rng(),
            timer_times: vec![None; sessions.len()],
            schedule: schedule.into(),
            starting_sessions: BTreeSet::new(),
            changed_sessions: BTreeSet::new(),
            timers: BTreeSet::new(),
            entry_count: 0,
            population,
            options,
            recorder,
            sessions,
            unstarted_sessions,
        }
    }

    pub fn get_progress(&mut self) -> Progress {
        let mut progress = self.recorder.progress.clone();
        progress.counts.stale_count = self.unstarted_sessions.len() as u64;
        progress.counts.incomplete_count = (self.unstarted_sessions.len() + self.schedule.len()) as u64;
        let entry_count = self.population.feeds.iter().map(|feed| u64::from(feed.get_entry_count())).sum();
        let have_feeds_grown = std::mem::replace(&mut self.entry_count, entry_count) != entry_count;
        let now = tangle_net::get_time().monotonic;
        for session in &mut self.sessions {
            progress.counts.overdue_count += session.count_overdue(now);
            session.incomplete_count.take_if(|_| have_feeds_grown);
            progress.counts.stale_count += session.count_stale();
            progress.counts.incomplete_count += session.count_incomplete(&self.population);
        }
        progress
    }

    /// Ends the measurement. Incomplete operations get an infinite latency.
    pub fn finish(&mut self) -> (Progress, Timeline) {
        self.sessions.iter().for_each(|session| session.record_incomplete(&self.population, &mut self.recorder));
        (self.get_progress(), self.recorder.timeline.take().unwrap_or_default())
    }

    /// Ends the measurement without the operations that are running.
    pub fn take_results(&mut self) -> (Progress, Timeline) {
        (self.recorder.progress.clone(), self.recorder.timeline.take().unwrap_or_default())
    }

    fn call_session<T>(
        &mut self,
        (now, io): (Time, &mut dyn Io),
        index: usize,
        call: impl FnOnce(&mut Session, &mut Context) -> T,
    ) -> T {
        let Self { population, options, shared, rng, recorder, sessions, .. } = self;
        let session = &mut sessions[index];
        let signer = (session.person, session.key_index);
        call(
            session,
            &mut Context { now, io, population, options, recorder, rng, shared, session_index: index, signer },
        )
    }

    fn flush_session(&mut self, now: Time, io: &mut dyn Io, index: usize) {
        let time = self.call_session((now, io), index, Session::flush);
        if let Some(previous_time) = std::mem::replace(&mut self.timer_times[index], time) {
            self.timers.remove(&(previous_time, index));
        }
        self.timers.extend(time.map(|time| (time, index)));
        if self.sessions[index].has_started(self.options.is_setup) {
            self.starting_sessions.remove(&index);
        }
    }

    fn can_start_session(&self) -> bool {
        !self.unstarted_sessions.is_empty() && self.starting_sessions.len() < MAX_STARTING_COUNT
    }
}

impl Node for Client {
    fn handle_event(&mut self, now: Time, event: Event, io: &mut dyn Io) {
        let Some(&index) = event.get_connection().and_then(|id| self.shared.session_indexes.get(&id)) else { return };
        let result = self.call_session((now, io), index, |session, context| session.handle_event(context, event));
        if result.inspect_err(|error| self.recorder.record_error(error)).unwrap_or(true) {
            self.changed_sessions.insert(index);
        }
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        while self.can_start_session()
            && let Some(index) = self.unstarted_sessions.pop_front()
        {
            self.call_session((now, io), index, Session::start);
            self.starting_sessions.insert(index);
            self.changed_sessions.insert(index);
        }
        while let Some(elapsed) = self.recorder.get_offset(now.monotonic)
            && let Some((offset, index, action)) = self.schedule.pop_front_if(|(offset, ..)| *offset <= elapsed)
        {
            self.recorder.progress.schedule_lag.record((elapsed - offset).as_secs_f64() * 1000.0);
            self.call_session((now, io), index, |session, context| session.run_action(context, offset, action));
            self.changed_sessions.insert(index);
        }
        self.changed_sessions.extend(self.timers.range(..=(now.monotonic, usize::MAX)).map(|(_, index)| *index));
        for index in std::mem::take(&mut self.changed_sessions) {
            self.flush_session(now, io, index);
        }
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        let action_time =
            self.recorder.start_time.zip(self.schedule.front()).map(|(start, (offset, ..))| start + *offset);
        let start_time = self.can_start_session().then_some(Duration::ZERO);
        [action_time, start_time, self.timers.first().map(|(time, _)| *time)].into_iter().flatten().min()
    }
}
