//! What one of a person's devices has read or muted, all of them have.

use std::collections::HashMap;

use super::history::History;
use super::record::Operation;
use super::{Promise, Report};

/// Only one person of such a history reads, and another one publishes.
pub fn check_read_states(history: &History, report: &mut Report) {
    let mut later_post_counts = HashMap::new();
    for (record, operation) in history.iterate_operations() {
        match operation {
            Operation::ReadAndMuted { feed } => drop(later_post_counts.insert(feed, 0)),
            Operation::PublishAccepted { feed, .. } => {
                later_post_counts.entry(feed).and_modify(|count| *count += 1);
            }
            Operation::ReadState { feed, unread_count, is_muted } => {
                let expected = later_post_counts.get(feed);
                report.assert(Promise::ReadStateIsShared, record, *is_muted && expected == Some(unread_count), || {
                    format!("unread_count is {unread_count}, expected {expected:?}; is_muted is {is_muted}")
                });
            }
            _ => {}
        }
    }
}
