//! Detects disk reads that fail or hang, and decides whether the other relays take over.

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_store::Store;

use crate::limits::QUORUM_COUNT;
use crate::mesh::Mesh;

/// A relay whose read takes this long counts as unable to read.
const STALLED_READ_TIMEOUT: Duration = Duration::from_secs(3);
/// The time between two decisions is random, so that two faulty relays do not withdraw and return in lockstep.
const DECISION_INTERVAL: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(2);

pub(super) struct ReadMonitor {
    /// The number of the oldest pending read, and when it was first seen.
    pending_read: Option<(u64, Duration)>,
    problem: Option<String>,
    is_withdrawn: bool,
    decision_time: Duration,
    rng: ChaCha8Rng,
}

impl ReadMonitor {
    pub fn new(seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { pending_read: None, problem: None, is_withdrawn: false, decision_time: Duration::ZERO, rng }
    }

    pub fn get_problem(&self) -> Option<&str> {
        self.problem.as_deref()
    }

    /// Tells whether the other relays should route around this one. A fault may affect only some feeds, so a relay
    /// stays in service if no post could be saved without it.
    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn
    }

    /// Discards the running measurement, as after a pause of the process.
    pub fn restart(&mut self) {
        self.pending_read = None;
    }

    /// The tick's `lateness` does not count as time of the pending read.
    pub fn handle_tick(&mut self, now: Duration, lateness: Duration, store: &mut Store, mesh: &Mesh) {
        self.pending_read = self.pending_read.map(|(number, start_time)| (number, start_time + lateness));
        store.retry_failed_read();
        self.pending_read = (store.get_oldest_pending_read())
            .map(|number| self.pending_read.filter(|(known, _)| *known == number).unwrap_or((number, now)));
        let is_stalled = self.pending_read.is_some_and(|(_, start_time)| now >= start_time + STALLED_READ_TIMEOUT);
        let problem = match store.get_read_error() {
            Some(error) => Some(format!("the store cannot be read: {error}; check or replace the disk")),
            None => is_stalled.then(|| format!("a read has hung for over {STALLED_READ_TIMEOUT:?}; check the disk")),
        };
        match &problem {
            _ if problem == self.problem => {}
            Some(problem) => tracing::error!("{problem}"),
            None => tracing::info!("reading from the store works again"),
        }
        self.problem = problem;
        if self.problem.is_none() {
            self.is_withdrawn = false;
        } else if now >= self.decision_time {
            self.decision_time = now + self.rng.random_range(DECISION_INTERVAL);
            let others =
                mesh.list_other_relays().filter(|&relay| mesh.is_available(relay) && mesh.is_in_service(relay));
            self.is_withdrawn = others.count() >= QUORUM_COUNT;
        }
    }
}
