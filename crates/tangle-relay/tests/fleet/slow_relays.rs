//! One slow relay in ten leaves the tail of every latency flat. All hosts are 40 ms apart.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::TangleId;
use tangle_device::DeviceNode;
use tangle_virtual::{DutyCycle, HostId, Network, NetworkOptions};

use crate::fleet::{Fleet, create_posts, get_tangle};

const AUTHOR_COUNT: usize = 60;
const RECONNECTOR_COUNT: usize = 60;
/// Each period has one post and one reconnect.
const PERIOD: Duration = Duration::from_millis(33);
const POST_BYTES: usize = 1000;
const DETECTION_TIME: Duration = Duration::from_secs(2);
const MAX_LATENCY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Expectation {
    Current,
    Saved,
    Shown { feed: TangleId, post_count: u64 },
}

impl Expectation {
    fn get_name(self) -> &'static str {
        match self {
            Self::Current => "reconnect",
            Self::Saved => "saved",
            Self::Shown { .. } => "shown",
        }
    }

    fn is_met(self, device: &mut DeviceNode) -> bool {
        match self {
            Self::Current => device.is_current(),
            Self::Saved => device.get_unsaved_count() == 0,
            Self::Shown { feed, post_count } => device.get_feed(feed).unwrap().post_count >= post_count,
        }
    }
}

/// The 99th percentile of each kind of latency.
type Percentiles = BTreeMap<&'static str, Duration>;

struct Workload {
    fleet: Fleet,
    /// Each author stays online, writes one feed, and follows half of them.
    authors: Vec<(HostId, TangleId)>,
    reconnectors: Vec<HostId>,
    period_count: usize,
    max_latency: Duration,
    expectations: BTreeMap<HostId, Vec<(Duration, Expectation)>>,
    /// The start time and the latency of each met expectation, by its name.
    samples: BTreeMap<&'static str, Vec<(Duration, Duration)>>,
}

impl Workload {
    fn start() -> Self {
        Self::start_with_relays(10)
    }

    fn start_with_relays(relay_count: usize) -> Self {
        let latency = Duration::from_millis(19)..=Duration::from_millis(21);
        let mut fleet = Fleet::create_with(relay_count, 1, NetworkOptions { latency, ..NetworkOptions::default() });
        fleet.start_relays();
        let start_author = |_| {
            let author = fleet.start_device();
            (author, fleet.call_device(author, |node, now| node.create_feed(now, "feed", true)).unwrap())
        };
        let authors: Vec<_> = (0..AUTHOR_COUNT).map(start_author).collect();
        let list_feeds =
            |index: usize| -> Vec<_> { authors.iter().skip(index % 2).step_by(2).map(|pair| pair.1).collect() };
        for (index, &(author, _)) in authors.iter().enumerate() {
            for feed in list_feeds(index) {
                fleet.call_device(author, |node, now| node.follow_feed(now, feed)).unwrap();
            }
        }
        let reconnectors = (0..RECONNECTOR_COUNT).map(|index| fleet.start_follower(&list_feeds(index))).collect();
        fleet.network.run_for(Duration::from_secs(15));
        Self {
            fleet,
            authors,
            reconnectors,
            period_count: 0,
            max_latency: MAX_LATENCY,
            expectations: BTreeMap::new(),
            samples: BTreeMap::new(),
        }
    }

    fn add_expectation(&mut self, device: HostId, expectation: Expectation) {
        self.expectations.entry(device).or_default().push((self.fleet.network.get_elapsed(), expectation));
    }

    fn start_period(&mut self) {
        let (number, index) = (self.period_count, self.period_count % AUTHOR_COUNT);
        self.period_count += 1;
        let (author, feed) = self.authors[index];
        self.fleet.publish_post(author, feed, POST_BYTES);
        self.add_expectation(author, Expectation::Saved);
        for follower_index in (index % 2..AUTHOR_COUNT).step_by(2).filter(|&other| other != index) {
            let post_count = (number / AUTHOR_COUNT + 1) as u64;
            self.add_expectation(self.authors[follower_index].0, Expectation::Shown { feed, post_count });
        }
        let [returning, leaving] = [number, number + 5].map(|index| self.reconnectors[index % RECONNECTOR_COUNT]);
        if self.expectations.get(&leaving).is_none_or(Vec::is_empty) {
            self.fleet.set_online(leaving, false);
        }
        self.fleet.set_online(returning, true);
        if self.expectations.get(&returning).is_none_or(Vec::is_empty) && !self.fleet.get_device(returning).is_current()
        {
            self.add_expectation(returning, Expectation::Current);
        }
    }

    fn record_samples(&mut self, duration: Duration) {
        let deadline = self.fleet.network.get_elapsed() + duration;
        while let Some(host) = self.fleet.network.run_step(deadline) {
            let (now, Some(expectations)) = (self.fleet.network.get_elapsed(), self.expectations.get_mut(&host)) else {
                continue;
            };
            // A post counts as unsaved only once its author has committed it.
            let is_met = |&mut (time, expectation): &mut (Duration, Expectation)| {
                now > time + PERIOD && expectation.is_met(self.fleet.get_device(host))
            };
            for (time, expectation) in expectations.extract_if(.., is_met) {
                self.samples.entry(expectation.get_name()).or_default().push((time, now - time));
            }
        }
    }

    /// Runs the load for `duration`, and returns the percentiles of what started after the detection time.
    fn run_phase(&mut self, label: &str, duration: Duration) -> Percentiles {
        let start_time = self.fleet.network.get_elapsed();
        while self.fleet.network.get_elapsed() < start_time + duration {
            self.start_period();
            self.record_samples(PERIOD);
        }
        self.record_samples(MAX_LATENCY);
        let (mut percentiles, mut max_latency) = (Percentiles::new(), Duration::ZERO);
        for (name, samples) in std::mem::take(&mut self.samples) {
            let max = samples.iter().map(|sample| sample.1).max().unwrap();
            let detected = samples.iter().filter(|sample| sample.0 >= start_time + DETECTION_TIME);
            let mut latencies: Vec<_> = detected.map(|sample| sample.1).collect();
            latencies.sort_unstable();
            let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
            let (test, values) = (std::thread::current(), [p50, p99, max].map(|value| value.as_millis()));
            eprintln!("{}, {label}: p50, p99 and max of {name} in ms: {values:?}", test.name().unwrap_or_default());
            percentiles.insert(name, p99);
            max_latency = max_latency.max(max);
        }
        let unmet_count = self.expectations.values().flatten().count();
        assert!(unmet_count == 0 && max_latency <= self.max_latency, "{unmet_count} are unmet; max is {max_latency:?}");
        percentiles
    }
}

fn check_fault(degrade_host: impl FnOnce(&mut Network, HostId)) {
    let mut workload = Workload::start();
    let healthy = workload.run_phase("healthy", Duration::from_secs(6));
    degrade_host(&mut workload.fleet.network, workload.fleet.hosts[0]);
    for (name, p99) in workload.run_phase("degraded", Duration::from_secs(25)) {
        assert!(p99 <= healthy[name] * 3 / 2, "the p99 of {name} rose from {:?} to {p99:?}", healthy[name]);
    }
}

#[test]
fn a_disk_of_ten_operations_a_second() {
    check_fault(|network, host| network.set_disk_delay(host, Duration::from_millis(300)));
}

#[test]
fn a_hung_disk() {
    check_fault(|network, host| network.set_disk_delay(host, Duration::from_secs(3600)));
}

#[test]
fn a_packet_loss_of_20_percent() {
    check_fault(|network, host| network.set_packet_loss(host, 0.2));
}

#[test]
fn a_bandwidth_of_one_megabit() {
    check_fault(|network, host| network.set_bandwidth(host, 125_000));
}

#[test]
fn a_delay_of_400_ms() {
    check_fault(|network, host| network.set_extra_delay(host, Duration::from_millis(400)));
}

#[test]
fn a_starved_cpu() {
    let duty_cycle = DutyCycle { run_time: Duration::from_millis(50), period: Duration::from_millis(800) };
    check_fault(|network, host| network.set_duty_cycle(host, Some(duty_cycle)));
}

/// The first feed has no other home than the starved one, and the second has one.
#[test]
fn a_starved_cpu_while_a_tenth_of_the_relays_are_down() {
    let mut workload = Workload::start_with_relays(20);
    let healthy = workload.run_phase("healthy", Duration::from_secs(6));
    let homes = Vec::from_iter(workload.authors.iter().map(|(_, feed)| workload.fleet.rank_relays(feed)[..3].to_vec()));
    let count_shared = |first: &[usize], second: &[usize]| first.iter().filter(|home| second.contains(home)).count();
    let victims = homes
        .iter()
        .find(|first| homes.iter().any(|second| second.contains(&first[2]) && count_shared(first, second) == 2));
    let [first_dead, second_dead, starved] = victims.unwrap()[..] else { unreachable!() };
    for index in [first_dead, second_dead] {
        workload.fleet.kill_relay(index);
        workload.fleet.network.run_for(Duration::from_secs(15));
    }
    let duty_cycle = DutyCycle { run_time: Duration::from_millis(50), period: Duration::from_millis(800) };
    workload.fleet.network.set_duty_cycle(workload.fleet.hosts[starved], Some(duty_cycle));
    workload.max_latency = 2 * MAX_LATENCY;
    workload.run_phase("before the exclusion", Duration::from_secs(5));
    for (name, p99) in workload.run_phase("degraded", Duration::from_secs(15)) {
        assert!(p99 <= healthy[name] * 3 / 2, "the p99 of {name} rose from {:?} to {p99:?}", healthy[name]);
    }
}

/// The added relay does not answer at first, as when its operator has yet to start it.
#[test]
fn the_replacement_of_a_relay() {
    let mut workload = Workload::start();
    let healthy = workload.run_phase("healthy", Duration::from_secs(6));
    let added = workload.fleet.add_relay();
    workload.fleet.network.set_paused(workload.fleet.hosts[added], true);
    workload.max_latency = 2 * healthy["reconnect"];
    workload.run_phase("added", Duration::from_secs(4));
    workload.fleet.network.set_paused(workload.fleet.hosts[added], false);
    workload.run_phase("started", Duration::from_secs(4));
    workload.fleet.drain_relay(0);
    workload.run_phase("drained", Duration::from_secs(4));
}

fn list_gateways(workload: &mut Workload) -> Vec<Option<String>> {
    workload.authors.iter().map(|&(author, _)| workload.fleet.get_device(author).get_status().relay_address).collect()
}

#[test]
fn no_device_moves_once_a_slow_fleet_has_recovered() {
    let mut workload = Workload::start();
    let hosts = workload.fleet.hosts.clone();
    for slow_count in [hosts.len(), hosts.len(), hosts.len(), 2, 2] {
        hosts[..slow_count].iter().for_each(|&host| workload.fleet.network.set_paused(host, true));
        workload.fleet.network.run_for(Duration::from_millis(750));
        hosts[..slow_count].iter().for_each(|&host| workload.fleet.network.set_paused(host, false));
        workload.fleet.network.run_for(Duration::from_millis(50));
    }
    workload.fleet.network.run_for(Duration::from_secs(5));
    let expected = list_gateways(&mut workload);
    workload.fleet.network.run_for(Duration::from_secs(40));
    assert_eq!(list_gateways(&mut workload), expected);
}

#[test]
fn a_fleet_in_which_every_relay_is_slow_moves_no_device() {
    let mut workload = Workload::start();
    workload.run_phase("healthy", Duration::from_secs(3));
    let expected = list_gateways(&mut workload);
    for host in workload.fleet.hosts.clone() {
        workload.fleet.network.set_extra_delay(host, Duration::from_millis(100));
        workload.fleet.network.set_disk_delay(host, Duration::from_millis(200));
    }
    workload.run_phase("overloaded", Duration::from_secs(8));
    assert_eq!(list_gateways(&mut workload), expected);
}

#[test]
fn posts_in_30_feeds_are_saved_while_a_commit_hangs_and_the_status_names_the_relay() {
    let mut fleet = Fleet::start(8);
    let (author, feeds) = fleet.start_author(30);
    fleet.network.run_for(Duration::from_secs(60));
    fleet.network.set_disk_delay(fleet.hosts[0], Duration::from_secs(3600));
    let start_time = fleet.network.get_elapsed();
    feeds.iter().for_each(|&feed| _ = fleet.publish_post(author, feed, 200));
    fleet.wait_until_saved(author);
    assert!(fleet.network.get_elapsed() - start_time < DETECTION_TIME);
    let short_count = feeds.iter().filter(|feed| fleet.rank_relays(feed)[..3].contains(&0)).count() as u64;
    fleet.network.run_for(Duration::from_secs(1));
    assert!(short_count > 0 && fleet.sum_statuses(|status| status.under_replicated_count) >= short_count);
    fleet.wait_until(|fleet| fleet.get_status(0).problem.is_some_and(|problem| problem.contains("commit has hung")));

    fleet.network.set_disk_delay(fleet.hosts[0], Duration::ZERO);
    fleet.wait_until(|fleet| {
        fleet.sum_statuses(|status| status.under_replicated_count + u64::from(status.problem.is_some())) == 0
    });
}

/// Each relay gets the first post of one tangle, so the slow one is the opener of some channels and accepts others.
#[test]
fn a_slow_relays_copies_count_once_it_has_committed_them() {
    let mut fleet = Fleet::start(3);
    for index in 0..3 {
        fleet.save_posts(&[index, 0, 1, 2], create_posts(index, &[]));
    }
    fleet.network.set_disk_delay(fleet.hosts[0], Duration::from_millis(300));
    for label in 1..=30 {
        (0..3).for_each(|index| fleet.insert_posts(1, create_posts(index, &[label])));
        fleet.network.run_for(Duration::from_millis(200));
    }
    fleet.wait_until(|fleet| (0..3).all(|index| fleet.get_post_count(0, &get_tangle(index)) == 31));
    fleet.network.run_for(Duration::from_millis(600));
    assert!(fleet.get_status(0).slow_resource.is_some());
    assert_eq!(fleet.sum_statuses(|status| status.under_replicated_count), 0);
}
