//! Thinning out the requests for receipts that a device repeats every second.
//!
//! Each repetition costs every active relay a lookup and a signature, so the work for saves would grow with their latency.
//! A relay answers a request as soon as it can, and forgets it only after seconds.

use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;
use tangle_core::PostId;
use tangle_sync::ConnectionId;

use crate::limits::{MAX_RECEIPT_REPEAT_INTERVAL, MAX_TRACKED_SAVES};

/// A request that its device has not repeated for this long starts anew.
const REQUEST_EXPIRY: Duration = Duration::from_secs(2);
/// The repetitions of a younger request all pass.
const MIN_THINNED_AGE: Duration = Duration::from_millis(2500);

struct Request {
    first_time: Duration,
    last_time: Duration,
    /// When all relays are asked again.
    repeat_time: Duration,
    /// The peer connections that have got it since they were last asked.
    recipients: SmallVec<[ConnectionId; 4]>,
}

#[derive(Default)]
pub(super) struct ReceiptRepeats {
    requests: HashMap<(ConnectionId, PostId), Request>,
}

impl ReceiptRepeats {
    /// Records the request of the session `key.0`, and returns a test of whether a peer connection gets it.
    pub fn record_request(&mut self, now: Duration, key: (ConnectionId, PostId)) -> impl FnMut(ConnectionId) -> bool {
        let is_tracked = self.requests.len() < MAX_TRACKED_SAVES || self.requests.contains_key(&key);
        let create_request =
            || Request { first_time: now, last_time: now, repeat_time: now, recipients: SmallVec::new() };
        let mut recipients = is_tracked.then(|| {
            let request = self.requests.entry(key).or_insert_with(create_request);
            let age = now - request.first_time;
            if now >= request.repeat_time || age < MIN_THINNED_AGE {
                request.repeat_time = now + (age / 3).min(MAX_RECEIPT_REPEAT_INTERVAL);
                request.recipients.clear();
            }
            request.last_time = now;
            &mut request.recipients
        });
        move |peer_connection| {
            let is_new = recipients.as_ref().is_none_or(|found| !found.contains(&peer_connection));
            recipients.iter_mut().for_each(|found| found.extend(is_new.then_some(peer_connection)));
            is_new
        }
    }

    /// Runs once a tick.
    pub fn remove_expired_requests(&mut self, now: Duration) {
        self.requests.retain(|_, request| now < request.last_time + REQUEST_EXPIRY);
        self.requests.shrink_to(4 * self.requests.len() + 256);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repetitions_become_rare_and_a_new_peer_connection_gets_the_next_one() {
        let (mut repeats, key) = (ReceiptRepeats::default(), (ConnectionId(1), PostId([0; 32])));
        let mut is_forwarded = |second, peer_connection| {
            repeats.remove_expired_requests(Duration::from_secs(second));
            repeats.record_request(Duration::from_secs(second), key)(ConnectionId(peer_connection))
        };
        let seconds = Vec::from_iter((0..24).filter(|&second| is_forwarded(second, 2)));
        assert_eq!(seconds, [0, 1, 2, 3, 4, 6, 8, 11, 15, 19, 23]);
        assert!(is_forwarded(24, 3) && !is_forwarded(24, 2));
        assert!(is_forwarded(26, 2));
    }
}
