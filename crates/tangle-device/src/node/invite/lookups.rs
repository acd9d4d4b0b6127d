//! Other people's identity logs, which the device syncs for a short time to learn their present keys.
//! An unfollowed feed with requests to join is synced in the same way.

use std::collections::BTreeMap;
use std::time::Duration;

use tangle_core::IdentityId;
use tangle_sync::Time;

use crate::limits::CATCH_UP_TIMEOUT;

#[derive(Default)]
pub(in crate::node) struct Lookups {
    end_times: BTreeMap<IdentityId, Duration>,
    started: Vec<IdentityId>,
}

impl Lookups {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.end_times.values().min().copied()
    }

    pub fn contains(&self, identity: &IdentityId) -> bool {
        self.end_times.contains_key(identity)
    }

    pub fn look_up_identity(&mut self, now: Time, identity: IdentityId) {
        if self.end_times.insert(identity, now.monotonic + CATCH_UP_TIMEOUT).is_none() {
            self.started.push(identity);
        }
    }

    /// Returns the identities whose lookups have started or ended since the last call.
    pub fn take_changes(&mut self, now: Time) -> Vec<IdentityId> {
        let ended = self.end_times.extract_if(.., |_, end_time| *end_time <= now.monotonic);
        self.started.drain(..).chain(ended.map(|(identity, _)| identity)).collect()
    }
}
