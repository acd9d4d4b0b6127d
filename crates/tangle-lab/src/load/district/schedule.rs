//! Plans what a district's devices do. Each person has one device online, and a reconnect replaces it with another.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;

use super::feeds::FeedPlan;
use super::{CitySpec, KEYS_PER_PERSON};
use crate::load::{Action, Population, SessionSpec};

/// The devices of a carrier return within this long after its outage.
pub const RETURN_DURATION: Duration = Duration::from_secs(10);
/// A carrier's customers start nothing from this long before its outage until this long after their return.
const OUTAGE_MARGIN: Duration = Duration::from_secs(5);
/// The random members that are tried for one that is in the foreground.
const WRITER_ATTEMPT_COUNT: usize = 64;

#[derive(Clone, Copy)]
enum Event {
    Post,
    Reconnect,
    /// With its index in the city's outages.
    Outage(usize),
}

#[derive(Default)]
struct PersonPlan {
    shared_feeds: Vec<usize>,
    is_background: bool,
    /// An outage affects the people for whom this is below its share.
    carrier_quantile: f64,
    /// The session of each key that has been online.
    sessions: [Option<usize>; KEYS_PER_PERSON],
    online_session: usize,
}

struct Planner<'a> {
    spec: &'a CitySpec,
    population: &'a Population,
    feeds: &'a [FeedPlan],
    people: Vec<PersonPlan>,
    /// The posts of the load so far, by feed.
    post_counts: Vec<u32>,
    sessions: Vec<SessionSpec>,
    rng: ChaCha8Rng,
}

/// Returns the times of a Poisson process.
fn list_arrival_times(rng: &mut ChaCha8Rng, period: &Range<Duration>, rate_per_second: f64) -> Vec<Duration> {
    let advance = |time_s: &f64| Some(time_s + rng.sample::<f64, _>(Exp1) / rate_per_second);
    let times_s = std::iter::successors(Some(period.start.as_secs_f64()), advance).skip(1);
    times_s.take_while(|time_s| *time_s < period.end.as_secs_f64()).map(Duration::from_secs_f64).collect()
}

pub(super) fn create_sessions(
    spec: &CitySpec,
    district: u32,
    population: &Population,
    feeds: &[FeedPlan],
) -> Vec<SessionSpec> {
    let mut rng = spec.create_rng("schedule", district, 0);
    let create_person = |_| PersonPlan {
        is_background: rng.random_bool(spec.background_share),
        carrier_quantile: rng.random(),
        ..PersonPlan::default()
    };
    let mut people = Vec::from_iter(population.people.iter().map(create_person));
    for (index, feed) in feeds.iter().enumerate() {
        feed.members.iter().for_each(|(member, _)| people[*member].shared_feeds.push(index));
    }
    let post_share: f64 = feeds.iter().map(|feed| feed.post_share).sum();
    let reconnect_rate = spec.reconnects_per_second * people.len() as f64 / f64::from(spec.person_count);
    let post_rates = spec.post_rates.iter().map(|(period, rate)| (period.clone(), rate * post_share, Event::Post));
    let mut events =
        Vec::from_iter(spec.outages.iter().zip(0..).map(|(outage, index)| (outage.period.start, Event::Outage(index))));
    for (period, rate, event) in post_rates.chain([(Duration::ZERO..spec.duration, reconnect_rate, Event::Reconnect)]) {
        events.extend(list_arrival_times(&mut rng, &period, rate).into_iter().map(|time| (time, event)));
    }
    events.sort_by_key(|(time, _)| *time);

    let post_counts = vec![0; feeds.len()];
    let mut planner = Planner { spec, population, feeds, people, post_counts, sessions: Vec::new(), rng };
    for person in 0..planner.people.len() {
        let key_index = planner.rng.random_range(0..KEYS_PER_PERSON);
        planner.people[person].online_session = planner.add_session(person, key_index);
    }
    let feed_distribution =
        WeightedIndex::new(feeds.iter().map(|feed| feed.post_share)).expect("the shares are positive");
    for (time, event) in events {
        match event {
            Event::Post => {
                let feed = planner.rng.sample(&feed_distribution);
                planner.plan_post(time, feed);
            }
            Event::Reconnect => planner.plan_reconnect(time),
            Event::Outage(index) => planner.plan_outage(index),
        }
    }
    planner.sessions
}

impl Planner<'_> {
    /// Returns the index of a new session that has all posts from before the load.
    fn add_session(&mut self, person: usize, key_index: usize) -> usize {
        let (plan, identity_log) = (&mut self.people[person], self.feeds.len() + 2 * person);
        plan.sessions[key_index] = Some(self.sessions.len());
        self.sessions.push(SessionSpec {
            person,
            key_index,
            relay_index: self.population.people[person].select_relay(self.spec.relay_count),
            feeds: [&plan.shared_feeds[..], &[identity_log, identity_log + 1]].concat(),
            is_background: plan.is_background,
            ..SessionSpec::default()
        });
        self.sessions.len() - 1
    }

    fn is_available(&self, person: usize, time: Duration) -> bool {
        self.spec.outages.iter().all(|outage| {
            self.people[person].carrier_quantile >= outage.share
                || time + OUTAGE_MARGIN < outage.period.start
                || time > outage.period.end + RETURN_DURATION + OUTAGE_MARGIN
        })
    }

    /// The writer is in the foreground, unless the feed has few such members.
    fn plan_post(&mut self, time: Duration, feed: usize) {
        let members = &self.feeds[feed].members;
        let mut candidates = Vec::from_iter((0..WRITER_ATTEMPT_COUNT).filter_map(|_| members.choose(&mut self.rng)));
        candidates.retain(|(person, _)| self.is_available(*person, time));
        if let Some(&(person, role_proof)) =
            candidates.into_iter().min_by_key(|(person, _)| self.people[*person].is_background)
        {
            self.sessions[self.people[person].online_session]
                .actions
                .push((time, Action::Publish { feed, role_proof }));
            self.post_counts[feed] += 1;
        }
    }

    fn plan_reconnect(&mut self, time: Duration) {
        let person_count = self.people.len();
        let first_person = self.rng.random_range(0..person_count);
        let mut candidates = (first_person..person_count).chain(0..first_person);
        let Some(person) = candidates.find(|person| self.is_available(*person, time)) else { return };
        let previous = &mut self.sessions[self.people[person].online_session];
        previous.actions.push((time, Action::Leave));
        let key_index = (previous.key_index + self.rng.random_range(1..KEYS_PER_PERSON)) % KEYS_PER_PERSON;
        let session =
            self.people[person].sessions[key_index].unwrap_or_else(|| self.add_absent_session(person, key_index));
        self.sessions[session].actions.push((time, Action::Reconnect));
        self.people[person].online_session = session;
    }

    /// The device has missed the load so far, and as much of the history as makes a uniformly random total.
    fn add_absent_session(&mut self, person: usize, key_index: usize) -> usize {
        let (index, feeds) = (self.add_session(person, key_index), &self.people[person].shared_feeds);
        let live_count: u32 = feeds.iter().map(|&feed| self.post_counts[feed]).sum();
        let missed_count = self.rng.random_range(0..=self.spec.max_missed_post_count).saturating_sub(live_count);
        let history_counts = feeds.iter().map(|&feed| f64::from(self.feeds[feed].history_count));
        let missed_share = (f64::from(missed_count) / history_counts.clone().sum::<f64>().max(1.0)).min(1.0);
        let session = &mut self.sessions[index];
        session.missed_counts = history_counts.map(|count| (count * missed_share).round() as u32).collect();
        session.starts_offline = true;
        index
    }

    fn plan_outage(&mut self, index: usize) {
        let outage = &self.spec.outages[index];
        for person in self.people.iter().filter(|person| person.carrier_quantile < outage.share) {
            let return_time = outage.period.end + RETURN_DURATION.mul_f64(self.rng.random());
            let actions = [(outage.period.start, Action::Drop), (return_time, Action::Return)];
            self.sessions[person.online_session].actions.extend(actions);
        }
    }
}
