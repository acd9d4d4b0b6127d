//! What a log entry may lack: its body and its parts.
//!
//! Two marker blobs give an entry's state. A *demand* says that bytes are to be fetched, and *withheld* that the stored
//! ones are not served:
//!
//! | | No demand | Demand |
//! | --- | --- | --- |
//! | Not withheld | complete, or a header that awaits its body | parts are missing |
//! | Withheld | banned: deleted or removed | the ban has lifted, and nobody has supplied the bytes since |
//!
//! A banned entry can have one special demand, for its retained copy. It stays banned with that.

mod bans;
mod blob_repair;
mod blobs;
mod bodies;
mod changes;
mod coverage;
mod early_erasures;
mod erasure;
mod eviction;
mod expired_changes;
mod expiry;
mod inherited_periods;
mod late_arrivals;
mod lifts;
mod markers;
mod orphaned_bans;
mod owner;
mod part_check;
mod parts;
mod periods;
mod retained_copies;
mod retained_requests;
mod retention;
mod rule;
mod seen_erasures;
mod state;
mod stranded_posts;
mod unsaved_posts;
mod unsaved_restores;

use std::time::Duration;

use tangle_core::TangleId;

pub use self::bans::RetainedReader;
pub(crate) use self::blobs::TangleBlobs;
pub use self::bodies::{MissingBody, Supply};
pub use self::expired_changes::ExpiredChanges;
pub use self::parts::{Audience, PostWithParts, SliceAnswer};
pub use self::periods::ClockReading;
pub use self::retained_copies::{RetainedAnswer, RetainedEntry};
pub use self::retained_requests::RetainedProgress;
use super::Store;
use crate::StoreOptions;
use crate::index::Index;
use crate::index::schema::WATCHED_RANGE_PREFIX;
use crate::log::record::TangleNumber;

/// The content's state in memory. The rest of the store sees only what takes part in a commit.
#[derive(Default)]
pub(super) struct Content {
    pub pending_blobs: blobs::PendingBlobs,
    pub early_erasures: early_erasures::EarlyErasures,
    bans: bans::Bans,
    resupplied_slices: lifts::ResuppliedSlices,
    retention_clock: periods::RetentionClock,
    /// When the tangles that could not be read are tried again.
    retry_time: Option<Duration>,
    key_checks: expiry::KeyChecks,
    changed_entries: retained_copies::ChangedEntries,
    retained_requests: retained_requests::RetainedRequests,
    watched_entries: late_arrivals::WatchedEntries,
    /// See [`Store::set_eviction_filter`].
    eviction_filter: Option<fn(&Store, &TangleId) -> bool>,
}

impl Content {
    pub fn new(index: &Index, options: &StoreOptions) -> Self {
        let watched_entries = options.tracks_arrivals.then(|| late_arrivals::WatchedEntries::from_index(index));
        Self { watched_entries: watched_entries.unwrap_or_default(), ..Self::default() }
    }

    /// Takes the end of any job, after which the background steps continue.
    pub fn handle_job_end(&mut self) {
        self.bans.is_paused = false;
    }
}

impl Store {
    /// Deletes the content's values of `tangle`, which is being dropped.
    pub(super) fn forget_content(&mut self, tangle: &TangleId, number: TangleNumber) {
        self.periods().forget_periods(number);
        // An earlier release stored the watched range.
        self.delete_value(&[WATCHED_RANGE_PREFIX, &tangle.0].concat());
    }
}
