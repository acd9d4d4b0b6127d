//! Runs the key exchanges of a busy event loop's inbound connections on other cores.

use std::num::NonZero;

use foldhash::HashSet;
use tangle_sync::{ConnectionId, DisconnectReason};

use crate::handle::{LoopSender, Notification};
use crate::limits::MAX_POOLED_HANDSHAKES;
use crate::pool::{Priority, ThreadPool};
use crate::session::{Received, Session};

/// What one call of [`Session::receive`] produced.
pub(crate) struct DecodedInput {
    pub items: Vec<Received>,
    pub result: Result<(), DisconnectReason>,
}

impl DecodedInput {
    pub fn from_input(session: &mut Session, input: &[u8]) -> Self {
        let mut items = Vec::new();
        let result = session.receive(input, |item| items.push(item));
        Self { items, result }
    }
}

pub(crate) struct HandshakePool {
    /// On an idle loop, the two wake-ups would only delay the answer.
    pub is_loop_busy: bool,
    /// `None` with a single core.
    pool: Option<ThreadPool>,
    notifier: LoopSender<Notification>,
    /// The connections whose sessions the pool has. They are not read meanwhile.
    running: HashSet<ConnectionId>,
}

impl HandshakePool {
    pub fn new(notifier: LoopSender<Notification>) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let pool = (core_count > 1).then(|| ThreadPool::new("tangle-handshake", core_count - 1, 0));
        Self { is_loop_busy: false, pool, notifier, running: HashSet::default() }
    }

    pub fn is_running(&self, id: ConnectionId) -> bool {
        self.running.contains(&id)
    }

    pub fn is_full(&self) -> bool {
        self.running.len() >= MAX_POOLED_HANDSHAKES
    }

    /// Returns whether the pool has taken `session`, which then returns in a [`Notification::Decoded`].
    pub fn try_start(&mut self, id: ConnectionId, session: &mut Session, input: &[u8]) -> bool {
        let Some(pool) = self.pool.as_ref().filter(|_| self.is_loop_busy && !self.is_full()) else {
            return false;
        };
        self.running.insert(id);
        let (mut session, input, notifier) = (std::mem::take(session), input.to_vec(), self.notifier.clone());
        pool.spawn_task(Priority::Normal, move || {
            let decoded = DecodedInput::from_input(&mut session, &input);
            // The send fails only after the event loop has stopped.
            let _ = notifier.send(Notification::Decoded(id, Box::new((session, decoded))));
        });
        true
    }

    pub fn finish(&mut self, id: ConnectionId) {
        self.running.remove(&id);
    }
}
