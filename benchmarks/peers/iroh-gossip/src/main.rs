//! Runs iroh-gossip's HyParView and Plumtree state machines on the workload of the device's `overlay` tests: members
//! join every 500 ms over links of 20 ms, and random ones then publish 10 posts a second.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use iroh_gossip::proto::{Command, Config, Event, InEvent, OutEvent, Scope, State, TopicId};
use n0_future::time::Instant;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const LATENCY: Duration = Duration::from_millis(20);
const JOIN_INTERVAL: Duration = Duration::from_millis(500);
const PUBLISH_INTERVAL: Duration = Duration::from_millis(100);
const SETTLE_DURATION: Duration = Duration::from_secs(10);
/// A body of 200 bytes with its signature and a header that refers to nothing else in the stream.
const POST_BYTES: usize = 400;
const POST_COUNT: usize = 50;
const TOPIC: TopicId = TopicId::from_bytes([0; 32]);

struct Network {
    members: Vec<State<usize, StdRng>>,
    queue: BTreeMap<(Duration, u64), (usize, InEvent<usize>)>,
    event_count: u64,
    origin: Instant,
    now: Duration,
    rng: StdRng,
    active_views: BTreeSet<(usize, usize)>,
    /// The sizes of the messages, and the latencies of the deliveries, since the last posts began.
    message_sizes: Vec<usize>,
    latencies: Vec<Duration>,
}

impl Network {
    fn start(member_count: usize, config: &Config, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let create_member = |index| State::new(index, Default::default(), config.clone(), StdRng::from_rng(&mut rng));
        let mut network = Self {
            members: (0..member_count).map(create_member).collect(),
            queue: BTreeMap::new(),
            event_count: 0,
            origin: Instant::now(),
            now: Duration::ZERO,
            rng,
            active_views: BTreeSet::new(),
            message_sizes: Vec::new(),
            latencies: Vec::new(),
        };
        for member in 0..member_count {
            let contacts = Vec::from_iter((member > 0).then(|| network.rng.random_range(0..member)));
            network.schedule_event(Duration::ZERO, member, InEvent::Command(TOPIC, Command::Join(contacts)));
            network.run_for(JOIN_INTERVAL);
        }
        network.run_for(SETTLE_DURATION);
        network
    }

    fn schedule_event(&mut self, delay: Duration, member: usize, event: InEvent<usize>) {
        self.event_count += 1;
        self.queue.insert((self.now + delay, self.event_count), (member, event));
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= deadline) {
            let ((time, _), (member, event)) = entry.remove_entry();
            self.now = time;
            for output in Vec::from_iter(self.members[member].handle(event, self.origin + time, None)) {
                self.handle_output(member, output);
            }
        }
        self.now = deadline;
    }

    fn handle_output(&mut self, member: usize, output: OutEvent<usize>) {
        match output {
            OutEvent::SendMessage(peer, message) => {
                self.message_sizes.push(message.size().expect("a message is serializable"));
                self.schedule_event(LATENCY, peer, InEvent::RecvMessage(member, message));
            }
            OutEvent::ScheduleTimer(delay, timer) => self.schedule_event(delay, member, InEvent::TimerExpired(timer)),
            OutEvent::DisconnectPeer(peer) => self.schedule_event(LATENCY, peer, InEvent::PeerDisconnected(member)),
            OutEvent::EmitEvent(_, Event::NeighborUp(peer)) => drop(self.active_views.insert((member, peer))),
            OutEvent::EmitEvent(_, Event::NeighborDown(peer)) => drop(self.active_views.remove(&(member, peer))),
            OutEvent::EmitEvent(_, Event::Received(post)) => {
                let publish_time = Duration::from_micros(u64::from_le_bytes(post.content.as_chunks().0[0]));
                self.latencies.push(self.now - publish_time);
            }
            OutEvent::PeerData(..) => {}
        }
    }

    fn publish_posts(&mut self) {
        (self.message_sizes, self.latencies) = Default::default();
        for _ in 0..POST_COUNT {
            let post = (self.now.as_micros() as u64).to_le_bytes().repeat(POST_BYTES / 8);
            let author = self.rng.random_range(0..self.members.len());
            let command = Command::Broadcast(post.into(), Scope::Swarm);
            self.schedule_event(Duration::ZERO, author, InEvent::Command(TOPIC, command));
            self.run_for(PUBLISH_INTERVAL);
        }
        self.run_for(SETTLE_DURATION);
    }
}

fn main() {
    // With many authors, the default timeout grafts edges that the next duplicate prunes again.
    let mut tuned = Config::default();
    tuned.broadcast.graft_timeout_1 = Duration::from_secs(1);
    tuned.broadcast.dispatch_timeout = Duration::from_secs(1);
    tuned.broadcast.optimization_threshold = u16::MAX.into();
    println!("config,member_count,seed,lost_count,delivery_bytes,delivery_messages,connection_count,p99_ms");
    for (name, config) in [("default", Config::default()), ("tuned", tuned)] {
        for (member_count, seed) in [100, 200].into_iter().flat_map(|count| (1..=3).map(move |seed| (count, seed))) {
            let mut network = Network::start(member_count, &config, seed);
            // The first posts build the tree.
            network.publish_posts();
            network.publish_posts();
            let (expected_count, latencies) = (POST_COUNT * (member_count - 1), &mut network.latencies);
            latencies.sort_unstable();
            println!(
                "{name},{member_count},{seed},{},{},{:.1},{},{}",
                expected_count - latencies.len(),
                network.message_sizes.iter().sum::<usize>() / latencies.len(),
                network.message_sizes.len() as f64 / latencies.len() as f64,
                network.active_views.len() / 2,
                latencies[latencies.len() * 99 / 100].as_millis(),
            );
        }
    }
}
