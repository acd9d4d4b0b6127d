//! The bounds of replication.

use std::time::Duration;

use tangle_sync::Rate;

pub use crate::limits::*;

/// The number of homes that save a post, and that answer a read.
pub const QUORUM_COUNT: usize = 2;
/// A tangle that absent homes leave with a single copy gets substitutes after this long. New posts go to those at once.
pub const SINGLE_COPY_DELAY: Duration = Duration::from_secs(1);
/// A tangle of up to this size gets a substitute for its third copy after this long.
pub const SMALL_TANGLE_BYTES: u64 = 64 << 10;
pub const SMALL_COPY_DELAY: Duration = Duration::from_secs(10);
/// The absences of a relay within this period add up.
pub const ABSENCE_PERIOD: Duration = Duration::from_secs(24 * 3600);
/// After a start, no other relay counts as absent for this long, so that a fleet can start in any order.
pub const STARTUP_COPY_DELAY: Duration = Duration::from_secs(9);
/// Two relays whose connections time out within this time may be behind one partition.
pub const JOINT_SILENCE_WINDOW: Duration = Duration::from_secs(3);
/// A relay whose commit takes this long counts as unable to write.
pub const STALLED_COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// The status counts no copy whose relay has yet to acknowledge a post that was committed this long ago.
pub const MAX_COUNTED_COPY_LAG: Duration = Duration::from_millis(500);
/// A home asks the other homes for their votes on a read if they have not come after this long.
pub const VOTE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The most votes of one tick that wait for their reads, and of one tangle that wait for their posts.
pub const MAX_EARLY_VOTES: usize = 65_536;
pub const MAX_PENDING_VOTES: usize = 64;
/// A handoff or a third copy starts only while fewer transfers than this run.
pub const MAX_PACED_TRANSFERS: usize = 32;
/// The bytes that a substitute fetches of tangles with a single copy. That takes about a quarter of a core.
pub const SINGLE_COPY_RATE: Rate = Rate::per_second(3 << 20, 6 << 20);
/// The same for third copies after a long absence, and for those of small tangles before.
pub const THIRD_COPY_RATE: Rate = Rate::per_second(1 << 20, 2 << 20);
pub const SMALL_COPY_RATE: Rate = Rate::per_second(16 << 10, 512 << 10);
/// What each copy costs against the first two rates, beyond its bytes.
pub const TRANSFER_COST_BYTES: u64 = 8 << 10;
/// The tangles that a relay hands off.
pub const HANDOFF_RATE: Rate = Rate::per_second(400, 800);
/// reconciled. It bounds their share of a core.
pub const SCAN_INTERVAL_PER_RECONCILIATION: Duration = Duration::from_micros(50);
