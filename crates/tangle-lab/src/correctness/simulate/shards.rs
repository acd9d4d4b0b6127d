//! Runs a relay's shards on its own virtual host. Random delays stand for the scheduling of their threads.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_relay::{ShardBatch, ShardDriver, ShardNode, ShardReport};
use tangle_sync::{ConnectionId, DetachedConnection, Io, Node, Time};

const MAX_SHARD_COUNT: usize = 2;
const MAX_DELAY: Duration = Duration::from_millis(2);
/// The probability that a flush starts or ends the use of the shards, so that connections move at any stage.
const MOVE_PROBABILITY: f64 = 0.02;

struct SimulatedShard {
    node: ShardNode,
    /// Each with the time from which it may run.
    batches: VecDeque<(Duration, ShardBatch)>,
}

pub(super) struct SimulatedShards {
    shards: Vec<SimulatedShard>,
    reports: Receiver<(usize, ShardReport)>,
    is_busy: bool,
    rng: ChaCha8Rng,
}

impl SimulatedShards {
    pub fn new(seed: u64) -> Self {
        let (mut rng, (sender, reports)) = (ChaCha8Rng::seed_from_u64(seed), channel());
        let create_shard = |index| {
            let sender = sender.clone();
            let node = ShardNode::new(move |report| drop(sender.send((index, report))));
            SimulatedShard { node, batches: VecDeque::new() }
        };
        Self {
            shards: (0..rng.random_range(0..=MAX_SHARD_COUNT)).map(create_shard).collect(),
            reports,
            is_busy: false,
            rng,
        }
    }
}

impl ShardDriver for SimulatedShards {
    fn get_shard_count(&self) -> usize {
        self.shards.len()
    }

    fn needs_shards(&mut self, _: Time) -> bool {
        self.is_busy ^= self.rng.random_bool(MOVE_PROBABILITY);
        self.is_busy
    }

    /// The connection stays with the host, so its input reaches the relay directly.
    fn detach_connection(&mut self, _: &mut dyn Io, _: usize, _: ConnectionId) -> Option<DetachedConnection> {
        Some(Box::new(()))
    }

    fn send_batch(&mut self, now: Time, index: usize, batch: ShardBatch) {
        let time = now.monotonic + self.rng.random_range(Duration::ZERO..=MAX_DELAY);
        self.shards[index].batches.push_back((time, batch));
    }

    fn finish_batches(&mut self, io: &mut dyn Io) {
        for SimulatedShard { node, batches } in &mut self.shards {
            batches.drain(..).for_each(|(_, batch)| node.run_batch(io, batch));
        }
    }

    fn take_reports(&mut self, now: Time, io: &mut dyn Io) -> Vec<(usize, ShardReport)> {
        for SimulatedShard { node, batches } in &mut self.shards {
            while let Some((_, batch)) = batches.pop_front_if(|(time, _)| *time <= now.monotonic) {
                node.run_batch(io, batch);
            }
            node.flush(now, io);
        }
        self.reports.try_iter().collect()
    }

    /// The ticks of an idle shard wait for those of the relay.
    fn get_next_timeout(&self) -> Option<Duration> {
        let list_times = |SimulatedShard { node, batches }: &SimulatedShard| {
            [batches.front().map(|(time, _)| *time), node.get_next_timeout().filter(|_| node.has_pending_broadcasts())]
        };
        self.shards.iter().flat_map(list_times).flatten().min()
    }
}
