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
mod expiry;
mod inherited_periods;
mod late_arrivals;
mod lifts;
mod markers;
mod orphaned_bans;
mod part_check;
mod parts;
mod retained_copies;
mod retained_requests;
mod retention;
mod rule;
mod seen_erasures;
mod state;
mod stranded_posts;
mod unsaved_posts;
mod unsaved_restores;

pub(super) use self::bans::Bans;
pub use self::bans::RetainedReader;
pub(super) use self::blobs::PendingBlobs;
pub(crate) use self::blobs::TangleBlobs;
pub use self::bodies::{MissingBody, Supply};
pub(super) use self::early_erasures::EarlyErasures;
pub(super) use self::late_arrivals::WatchedEntries;
pub use self::parts::{Audience, PostWithParts, SliceAnswer};
pub use self::retained_copies::{RetainedAnswer, RetainedEntry};
pub use self::retained_requests::RetainedProgress;
pub use self::retention::ClockReading;
pub(super) use self::retention::Retention;
