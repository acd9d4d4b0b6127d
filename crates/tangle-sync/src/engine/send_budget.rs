//! Bounds the posts that an engine reads and encodes between two polls of its sockets.
//!
//! Filling the send queues of 200 connections takes seconds, in which a node would send no heartbeat and answer nothing.

use crate::limits::SEND_BUDGET_POSTS;
use crate::node::ConnectionId;

pub(super) struct SendBudget {
    /// By priority.
    remaining_counts: [u64; 2],
    /// The first connection that had to wait since the last renewal.
    waiting_connection: Option<ConnectionId>,
    /// The connections take their turns from this one on.
    pub first_connection: ConnectionId,
}

impl Default for SendBudget {
    /// Has no limit until it is renewed.
    fn default() -> Self {
        Self { remaining_counts: [u64::MAX; 2], waiting_connection: None, first_connection: ConnectionId(0) }
    }
}

impl SendBudget {
    pub fn renew(&mut self) {
        self.remaining_counts = [SEND_BUDGET_POSTS; 2];
        self.first_connection = self.waiting_connection.take().unwrap_or(self.first_connection);
    }

    /// Tells whether a channel of `connection` with the priority of this index may take a turn.
    pub fn request_turn(&mut self, connection: ConnectionId, priority_index: usize, is_first_turn: bool) -> bool {
        let is_granted = self.remaining_counts[priority_index] > 0;
        if !is_granted {
            // A connection that has just spent the budget goes last.
            let next_connection = ConnectionId(connection.0.wrapping_add(u64::from(!is_first_turn)));
            self.waiting_connection.get_or_insert(next_connection);
        }
        is_granted
    }

    /// A turn itself costs as much as a post.
    pub fn record_turn(&mut self, priority_index: usize, post_count: u64) {
        self.remaining_counts[priority_index] = self.remaining_counts[priority_index].saturating_sub(post_count + 1);
    }

    pub fn has_waiting_connection(&self) -> bool {
        self.waiting_connection.is_some()
    }
}
