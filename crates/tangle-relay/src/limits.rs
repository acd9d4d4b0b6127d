//! The bounds of a relay: those that an operator may configure, and the fixed ones.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tangle_sync::Rate;
use tangle_sync::limits::{MAX_FRAME_BYTES, SEND_QUEUE_BYTES};

/// The `[limits]` table of the configuration file. `docs/operations/configuration.md` describes each field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayLimits {
    pub max_connections: usize,
    pub max_connections_per_address: usize,
    pub max_subscriptions: usize,
    pub max_subscriptions_per_connection: usize,
    pub identity_upload_bytes_per_second: u64,
    pub identity_upload_burst_bytes: u64,
    pub address_upload_bytes_per_second: u64,
    pub address_upload_burst_bytes: u64,
    pub identity_storage_bytes: u64,
    pub sponsor_storage_bytes: u64,
    pub stranger_storage_bytes: u64,
    pub all_strangers_storage_bytes: u64,
    pub address_storage_bytes_per_day: u64,
    pub max_send_queue_bytes: usize,
    pub max_mailbox_storage_bytes: usize,
    #[serde(alias = "drain_window_seconds")]
    pub grace_period_seconds: u64,
    pub retention_seconds: u64,
}

impl Default for RelayLimits {
    fn default() -> Self {
        Self {
            max_connections: 50_000,
            max_connections_per_address: 20_000,
            max_subscriptions: 1_500_000,
            max_subscriptions_per_connection: 20_000,
            identity_upload_bytes_per_second: 8 << 20,
            identity_upload_burst_bytes: 1 << 30,
            address_upload_bytes_per_second: 256 << 20,
            address_upload_burst_bytes: 8 << 30,
            identity_storage_bytes: 8 << 30,
            sponsor_storage_bytes: 64 << 30,
            stranger_storage_bytes: 32 << 20,
            all_strangers_storage_bytes: 1 << 30,
            address_storage_bytes_per_day: 256 << 30,
            max_send_queue_bytes: 128 << 20,
            max_mailbox_storage_bytes: 256 << 20,
            grace_period_seconds: 3600,
            retention_seconds: tangle_store::limits::DEFAULT_RETENTION.as_secs(),
        }
    }
}

pub use tangle_sync::placement::HOME_COUNT;
/// The number of homes that save a post, and that answer a read.
pub const QUORUM_COUNT: usize = 2;

/// The period of a relay's housekeeping. No request waits for it.
pub const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Graphs without new content get what the tangles and their subscriptions leave of the spare memory, or the minimum.
pub const SPARE_MEMORY_BYTES: usize = 256 << 20;
pub const MEMORY_BYTES_PER_TANGLE: usize = 4608;
pub const MIN_COLD_GRAPH_BYTES: usize = 8 << 20;
/// All graphs together get this much, and what is left of the spare memory while that saves evictions.
pub const MIN_GRAPH_BYTES: usize = 96 << 20;
/// A connection is closed if it is neither a peer connection nor a device's session after this long.
pub const HELLO_TIMEOUT: Duration = Duration::from_secs(10);

/// The first and the longest delay before a relay dials another again. A relay that starts dials all others at once,
/// so these delays matter only after a partition.
pub const MIN_DIAL_DELAY: Duration = Duration::from_millis(100);
pub const MAX_DIAL_DELAY: Duration = Duration::from_millis(1500);
/// After a timeout, the end with the higher key leaves dialling to the other for up to this long.
pub const SECONDARY_DIAL_DELAY: Duration = Duration::from_secs(6);
/// A relay has at most this many attempts at a time, or a quarter of the roster if that is more.
pub const MIN_CONCURRENT_DIALS: usize = 32;
/// The send queue size of a peer connection from which a gateway refuses new channels and uploads.
pub const MAX_PEER_QUEUE_BYTES: usize = 16 << 20;

/// A relay probes this many others in each tick, until it has had no device traffic for the timeout.
pub const PROBES_PER_TICK: usize = 12;
pub const PROBE_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
pub const MAX_UNANSWERED_PROBES: usize = 16;
/// A round trip is late if it exceeds the typical one by this much, and twofold.
pub const LATE_ROUND_TRIP_MARGIN: Duration = Duration::from_millis(50);
/// A commit is late if it takes this long, and a tick if it runs this long after its time.
pub const LATE_COMMIT_TIME: Duration = Duration::from_millis(150);
pub const LATE_TICK_TIME: Duration = Duration::from_millis(250);
/// While more relays call themselves slow than may, and at least this many, each tick multiplies that margin by the
/// first factor, up to the maximum. Otherwise it shrinks by the second, to half in 10 s. Commits and ticks get the same extra.
pub const MIN_NOISY_FLEET_SLOW_COUNT: usize = 4;
pub const MARGIN_GROWTH_FACTOR: f64 = 1.1;
pub const MARGIN_DECAY_FACTOR: f64 = 0.983;
pub const MAX_ROUND_TRIP_MARGIN: Duration = Duration::from_millis(400);
/// A slow relay is avoided even in a congested fleet if its round trips exceed this, and this many typical ones.
pub const MIN_OUTLIER_ROUND_TRIP: Duration = Duration::from_millis(500);
pub const OUTLIER_ROUND_TRIP_FACTOR: u32 = 4;
/// A relay lags if the moving average of its delays exceeds twice the median by the margin. Each sample counts at most the
/// maximum, and has the weight of one over the divisor.
pub const LAG_MARGIN: Duration = Duration::from_millis(2);
pub const MAX_LAG_SAMPLE: Duration = Duration::from_millis(250);
pub const LAG_SAMPLE_DIVISOR: u32 = 16;
/// A relay is slow once delays have recurred for this long, each within the gap of the one before.
pub const SLOW_DETECTION_TIME: Duration = Duration::from_millis(600);
pub const MAX_DELAY_GAP: Duration = Duration::from_millis(1200);
/// The bounds of the time for which a relay counts as slow after its last delay.
pub const MIN_SLOW_HOLD_TIME: Duration = Duration::from_secs(30);
pub const MAX_SLOW_HOLD_TIME: Duration = Duration::from_secs(1800);
/// The hold time of a slow relay that has kept its work, because too many relays were slow.
pub const LOADED_SLOW_HOLD_TIME: Duration = Duration::from_secs(3);
/// The event loop counts as busy for [`MAX_DELAY_GAP`] after a tick that runs this long after its time.
pub const BUSY_LOOP_LATENESS: Duration = Duration::from_millis(25);
/// Replaces [`LATE_COMMIT_TIME`] while the event loop is busy, since a commit takes several iterations.
pub const BUSY_LATE_COMMIT_TIME: Duration = Duration::from_secs(1);
/// A relay counts as busy while it gets this many new sessions a second.
pub const BUSY_SESSION_RATE: u64 = 50;
/// A slow relay asks this many devices to leave in its first tick. Later batches grow to the second number for each
/// connected relay, which the slow relays share.
pub const MIN_SHED_SESSIONS_PER_TICK: usize = 64;
pub const SHED_SESSIONS_PER_RELAY_AND_TICK: usize = 3;
/// The devices that a relay which is cut off asks in one tick to try other relays.
pub const MAX_PROBED_SESSIONS_PER_TICK: usize = 4096;
/// The channels that a gateway moves in one tick from homes that still work. The channels of a tangle move together.
pub const MOVED_ROUTES_PER_TICK: usize = 256;
/// The devices in the background that a gateway tells in one tick to open channels again, and their channels.
pub const RESYNCED_DEVICES_PER_TICK: usize = 512;
pub const RESYNCED_CHANNELS_PER_TICK: usize = 4096;
/// Without idle time, those budgets are divided by this, and shrink with the event loop's share of a core.
pub const SATURATED_BUDGET_DIVISOR: f64 = 8.0;
/// That also holds for devices in the background while this many `Open`s wait. One home that answers slowly causes fewer.
pub const THROTTLING_WAITING_OPENS: usize = MAX_WAITING_OPENS / 4;
/// A device's new channel moves the others of its tangle from a slow home only while fewer have moved in the tick.
pub const MOVED_ROUTES_PER_TICK_FOR_OPENS: usize = 64;
/// A tangle that has left a working home stays at the next one for one to two such periods, even if that is slow.
pub const MOVED_TANGLE_PERIOD: Duration = Duration::from_secs(60);
/// The ticks after which a gateway moves its channels from a connected relay that the fleet log has excluded.
pub const EXCLUDED_SERVER_TICKS: u32 = 4;
/// A tick that is this late is a stall: at twice that, the other relays take this one for silent.
pub const STALL_LATENESS: Duration = Duration::from_millis(750);
/// After a stall within this period of another, the fleet log includes the relay only once it has run steadily for a while.
pub const STALL_PERIOD: Duration = Duration::from_secs(60);
pub const STEADY_TIME: Duration = Duration::from_secs(15);
/// A relay whose ticks have been late for this long is starved. The exclusions of starved relays within the window double
/// that time, up to this many times.
pub const MIN_STARVATION_TIME: Duration = Duration::from_secs(2);
pub const STARVED_EXCLUSION_WINDOW: Duration = Duration::from_secs(600);
pub const MAX_STARVATION_DOUBLINGS: usize = 6;
/// A starved relay cannot keep up until most of its devices have left. They cost the others less than after its crash.
pub const STARVED_SHED_SESSIONS_PER_TICK: usize = 2048;
/// A gateway asks the devices with stale feeds to try the other relays once it has been in a minority for this long.
pub const MINORITY_PROBE_DELAY: Duration = Duration::from_secs(4);
/// No work starts to move for this long after many relays were busy or slow.
pub const CONGESTION_HOLD_TIME: Duration = Duration::from_secs(10);
/// In a congested fleet of at least this many relays, a connection to an included relay has this many times its timeout.
pub const MIN_LARGE_FLEET_RELAYS: usize = 16;
pub const CONGESTED_TIMEOUT_FACTOR: u32 = 4;
/// A second process with a relay's key is forgotten once it has not dialled in for this long.
pub const DUPLICATE_EXPIRY: Duration = Duration::from_secs(10);
/// How often a relay reads the free space of its data directory.
pub const FREE_SPACE_INTERVAL: Duration = Duration::from_secs(5);
/// The bytes of a new roster that a gateway sends to idle devices in each tick.
pub const ROSTER_BYTES_PER_TICK: usize = 128 << 10;

/// The largest frame of a device, which leaves room for the gateway's own headers.
pub const MAX_DEVICE_FRAME_BYTES: usize = MAX_FRAME_BYTES - (32 << 10);
/// A starting gateway waits at most this long for its peer connections before it routes devices.
pub const GATEWAY_START_TIMEOUT: Duration = Duration::from_millis(500);
/// The same in a large fleet, whose devices find other gateways. It exceeds [`MAX_DIAL_DELAY`].
pub const LARGE_FLEET_START_TIMEOUT: Duration = Duration::from_secs(2);
pub const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(15);
/// Devices' reads cause at most this many writes a second for each relay of the fleet, which is one every 40 ms, within
/// the next two bounds. The burst covers a few reconnects.
pub const READ_WRITES_PER_RELAY: u64 = 25;
pub const MIN_READ_WRITES_PER_SECOND: u64 = 1000;
pub const MAX_READ_WRITES_PER_SECOND: u64 = 4000;
pub const READ_WRITE_BURST_COUNT: u64 = 256;
/// An authentication and its answer each wait at most this long for their turn. A device whose `Welcome` takes 0.75 s dials
/// a further relay.
pub const MAX_AUTHENTICATION_DEFERRAL: Duration = Duration::from_millis(50);
/// The queueing delay is the median of the samples of this period, if there are this many.
pub const QUEUEING_DELAY_PERIOD: Duration = Duration::from_secs(2);
pub const MIN_QUEUEING_DELAY_SAMPLES: usize = 8;
/// Larger queueing delays count as this.
pub const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(50);
/// The least round trip to a relay rises by this fraction of the time since its last sample, since routes change.
pub const BASE_ROUND_TRIP_DRIFT_DIVISOR: u32 = 10_000;
/// These multiples of the queueing delay are lower bounds of the time in which the budget of read writes serves all
/// relays, of [`VOTE_RETRY_DELAY`] and of [`ANSWER_BATCH_DELAY`]. A reconnect waits for the slowest of about 60 relays,
/// which takes over ten times the median.
pub const READ_TURN_QUEUEING_FACTOR: u32 = 8;
pub const VOTE_RETRY_QUEUEING_FACTOR: u32 = 16;
pub const ANSWER_BATCH_QUEUEING_FACTOR: u32 = 3;
/// A home has at most about this many unread `Open`s from all gateways, each of which has an equal share, or the minimum.
pub const MAX_UNREAD_OPENS: usize = 8192;
pub const MIN_OPEN_WINDOW: usize = 32;
/// An `Open` counts as read once its home has answered none for this long.
pub const OPEN_WINDOW_TIMEOUT: Duration = Duration::from_secs(1);
/// The most `Open`s that wait at a gateway for those shares, at about 200 bytes each. Further channels are refused.
pub const MAX_WAITING_OPENS: usize = 128 << 10;
pub const WAITING_OPENS_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A device's first answers wait for those of its other channels, for up to this long and up to this size.
pub const ANSWER_BATCH_DELAY: Duration = Duration::from_millis(25);
pub const ANSWER_BATCH_BYTES: usize = 8 << 10;
/// The budgets of the writes of those answers: for the batches that are complete, large or await a reply, and for
/// those whose delay has ended. Further answers join a batch while it waits for its turn.
pub const DUE_ANSWER_WRITE_RATE: Rate = Rate::per_second(2000, 128);
pub const PARTIAL_ANSWER_WRITE_RATE: Rate = Rate::per_second(250, 32);
/// Without a leader, the stalled devices of a gateway that reaches this many relays do not move among those.
pub const MIN_LARGE_PARTITION_RELAYS: usize = 8;
/// The bounds of the number of sessions that a gateway sets up concurrently.
pub const MIN_CONCURRENT_SETUPS: usize = 64;
pub const MAX_CONCURRENT_SETUPS: usize = 1024;
/// Between those bounds, the limit is the number of setups that have finished within this time.
pub const TARGET_SETUP_TIME: Duration = Duration::from_millis(500);
/// That time and the timeouts of setups grow by the time that their frames are in transit, up to this.
pub const MAX_SETUP_TRANSIT_TIME: Duration = Duration::from_secs(4);
/// An unfinished setup stops counting against the limit after this long.
pub const SETUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The transport starts few handshakes while as many sessions wait as start in this time, and at least this many.
pub const SETUP_QUEUE_TIME: Duration = Duration::from_secs(8);
pub const MIN_SETUP_QUEUE_LENGTH: usize = 256;
/// A session that has waited for this long is refused.
pub const MAX_SETUP_WAIT: Duration = Duration::from_secs(12);
/// So is one during whose wait no setup has finished for one to two times this long. It exceeds the timeout of a peer connection.
pub const SETUP_QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// The most sessions that await their authentication. Further devices are told to retry.
pub const MAX_PENDING_SESSIONS: usize = 8192;
/// The most bytes that one such session, and all of them together, may send ahead.
pub const MAX_PENDING_SESSION_BYTES: usize = 32 << 20;
pub const MAX_PENDING_BYTES: usize = 128 << 20;
/// The largest key proof that a gateway keeps in order to authenticate a session again after a failover.
pub const MAX_RETAINED_PROOF_BYTES: usize = 8 << 10;
/// While all send queues together are large, a device with a queue of this size gets no further backlog.
pub const SLOW_CONSUMER_QUEUE_BYTES: usize = 1 << 20;
/// After a period of this length without a post, a device in the background gets its next one at once again.
pub const QUIET_PERIOD: Duration = Duration::from_secs(30);
/// A tangle counts as flooded for this long after a bulk broadcast.
pub const FLOOD_TIMEOUT: Duration = Duration::from_millis(1500);
/// A device catches up from its checkpoints once it awaits this many broadcasts or bytes, or has been sent this many
/// live bytes while its send queue stayed full.
pub const MAX_OUTBOX_BROADCASTS: usize = 4096;
pub const MAX_OUTBOX_BYTES: usize = 16 << 20;
pub const MAX_UNREAD_LIVE_BYTES: usize = 256 << 10;
/// The size from which a write of bulk broadcasts ends.
pub const BULK_WRITE_BYTES: usize = 60 << 10;
/// Bulk broadcasts wait while a device's send queue has this size, and check it again after the delay.
pub const BLOCKED_QUEUE_BYTES: usize = 4 << 10;
pub const BLOCKED_RETRY_DELAY: Duration = Duration::from_millis(4);
/// The bounds of the writes of one fan-out turn. Between them, it has one for each such time since the last turn.
pub const MIN_TURN_WRITES: usize = 64;
pub const MAX_TURN_WRITES: usize = 512;
pub const TURN_TIME_PER_WRITE: Duration = Duration::from_micros(40);
/// The bytes that cost as much to encrypt and copy as one further write.
pub const WRITE_COST_BYTES: usize = 16 << 10;
/// A relay with several cores has one shard for each, up to this many.
pub const MAX_SHARDS: usize = 32;
/// A relay uses one further shard for each such number of connections.
pub const MIN_SHARD_CONNECTIONS: usize = 16;
/// Connections move to the shards once the relay's thread has used this share of a core for this long.
pub const SHARDING_CPU_SHARE: f64 = 0.6;
/// At least this share of its work must have been writing to devices.
pub const SHARDING_WRITE_SHARE: f64 = 0.25;
pub const SHARDING_WINDOW: Duration = Duration::from_millis(200);
/// They return once the whole process, or else the shards, have used less than these shares for this long. The second
/// is the least that the writes took when the connections moved.
pub const UNSHARDING_CPU_SHARE: f64 = 0.4;
pub const UNSHARDING_SHARD_SHARE: f64 = SHARDING_CPU_SHARE * SHARDING_WRITE_SHARE;
pub const UNSHARDING_WINDOW: Duration = Duration::from_secs(2);
/// A busy relay moves this many connections to its shards in each interval, except those that await more bytes.
pub const MAX_MOVED_CONNECTIONS: usize = 256;
pub const SHARD_MOVE_INTERVAL: Duration = Duration::from_millis(5);
pub const MAX_MOVED_OUTBOX_BYTES: usize = 256 << 10;
/// A shard reports its memory at once when that has changed by this much.
pub const SHARD_USAGE_STEP_BYTES: usize = 2 << 20;
/// The relay's thread waits while its shards have yet to run batches of this size.
pub const MAX_SHARD_BATCH_BYTES: usize = 32 << 20;
/// A shard waits while the relay's thread has yet to take reports of this size or age. It then reads nothing and
/// sends no heartbeats, so devices leave a relay whose thread hangs.
pub const MAX_SHARD_REPORT_BYTES: usize = 1 << 20;
pub const MAX_SHARD_REPORT_AGE: Duration = Duration::from_millis(200);
/// A device is disconnected when its send queue exceeds this size, which no honest window permits.
pub const MAX_DEVICE_QUEUE_BYTES: usize = 32 << 20;
/// What an `Open` or a request costs against the upload rates, beyond its bytes.
pub const REQUEST_COST_BYTES: u64 = 256;
/// The factor by which mailbox messages, which homes keep in memory, count against the upload limits.
pub const MAILBOX_COST_FACTOR: u64 = 256;
/// The retry time of a refusal for overload, and of one that only an operator can lift.
pub const OVERLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);
pub const POLICY_RETRY_DELAY: Duration = Duration::from_secs(60);

/// A home caches the live keys of up to this many identity logs, at about 250 bytes each, that have at most this many posts.
pub const MAX_CACHED_IDENTITY_LOGS: usize = 50_000;
pub const MAX_CACHED_IDENTITY_LOG_ENTRIES: u32 = 64;

/// The filter of revoked keys takes at most 16 MiB. With 3 million keys, it matches 1.1% of the others.
pub const REVOKED_KEY_BUCKET_COUNT: u16 = 4096;
pub const MAX_BUCKET_FINGERPRINTS: usize = 2048;
pub const MAX_MESSAGE_BUCKETS: usize = 128;
/// The period at which a relay sends its filter's digest to the next relay.
pub const FILTER_COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
pub const FILTER_PULL_TIMEOUT: Duration = Duration::from_secs(5);
/// After a start, a relay searches this many tangles for revocations in each tick: those with posts from the last
/// interval of its previous run.
pub const INDEXED_LOGS_PER_TICK: usize = 32;
pub const INDEXED_SEQUENCE_SAVE_INTERVAL: Duration = Duration::from_secs(10);

/// A relay forgets a request for a receipt that has not been repeated for this long. A watch ends only by its gateway.
pub const RECEIPT_REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
pub const MAX_PENDING_RECEIPT_REQUESTS: usize = 500_000;
/// The most post IDs that a home remembers as covered by receipts that devices presented, and for how long.
pub const MAX_RECEIPTED_POSTS: usize = 200_000;
pub const RECEIPTED_POST_TIMEOUT: Duration = Duration::from_secs(60);
/// The most bytes of uploads that wait for a live writer's post, or for one that a receipt names.
pub const MAX_DEFERRED_UPLOAD_BYTES: usize = 32 << 20;
/// The most keys in one chunk of a non-member's upload whose identity logs a home evaluates to find live writers.
pub const MAX_CHECKED_NEW_KEYS: usize = 8;
/// The most receipts of one session that a gateway passes to homes.
pub const MAX_SESSION_RECEIPTS: usize = 4096;
/// A home waits this long for the identity log of a device that offers its posts, for at most this many offers.
pub const LINK_OFFER_TIMEOUT: Duration = Duration::from_secs(2);
pub const MAX_WAITING_LINK_OFFERS: usize = 1024;
/// An identity's storage counter is written to disk each time that it has grown by this much.
pub const STORAGE_COUNTER_STEP_BYTES: u64 = 1 << 20;
/// Beyond this many identities, a home forgets unwritten counters below a sixteenth of that step.
pub const MAX_STORAGE_COUNTERS: usize = 200_000;
/// Past `identity_storage_bytes`, a device may upload until it has this fraction of it. The identity then stops at twice
/// the limit, or at three times for a key that the recovery key added.
pub const DEVICE_RESERVE_DIVISOR: u64 = 8;
/// Revocations take at most this many times `identity_storage_bytes` out of one identity's quota.
pub const MAX_RELEASED_STORAGE_FACTOR: u64 = 4;

pub(crate) const DAY: Duration = Duration::from_secs(24 * 3600);
/// What one device may upload to one tangle of posts under a `reader` grant, and of identity posts.
pub const READER_POST_BYTES_PER_DAY: u64 = 512 << 10;
pub const IDENTITY_POST_BYTES_PER_DAY: u64 = 8 << 20;
/// The same in revocation uploads, and what it may upload there of all other posts.
pub const REVOCATION_READER_POST_BYTES_PER_DAY: u64 = 2 << 20;
pub const REVOCATION_IDENTITY_POST_BYTES_PER_DAY: u64 = 32 << 20;
pub const REVOCATION_OTHER_POST_BYTES_PER_DAY: u64 = 512 << 20;
/// All keys of an identity together get this many times one device's daily quota. A stolen `standard` device reaches
/// three shares: its own, that of app keys and that of revoked keys. The keys that the recovery key added get as much again.
pub const IDENTITY_QUOTA_FACTOR: u64 = 4;
/// The bytes that a session may send when its identity or address has exhausted a limit.
pub const UPLOAD_RESERVE: Rate = Rate::per_second(256, 32 << 10);
pub const MAILBOX_RESERVE: Rate = Rate::per_second(256, 64 << 10);
pub const REQUEST_RESERVE: Rate = Rate::per_second(4 << 10, 256 << 10);
/// The reserves' bursts and the revocation uploads of one address each get its daily storage limit, and at least this.
pub const MIN_ADDRESS_RESERVE_BYTES_PER_DAY: u64 = 4 << 30;

pub const MAX_MAILBOX_MESSAGE_BYTES: usize = 256 << 10;
/// The people for whom a home has a push notification scheduled, or has recently sent one. It drops further wakes.
pub const MAX_PUSH_STATES: usize = 65_536;
/// The push notifications that wait for a thread. The relay drops further ones.
pub const MAX_QUEUED_PUSHES: usize = 4096;
pub const MAX_MAILBOX_MESSAGES: usize = 8192;
/// A watcher gets a copy from each home, and those must fit [`MAX_DEVICE_QUEUE_BYTES`].
pub const MAX_MAILBOX_BYTES: usize = 8 << 20;
pub const MAILBOX_RETENTION: Duration = Duration::from_secs(14 * 24 * 3600);
/// The least time between the starts of two passes that offer all mailbox messages.
pub const MAILBOX_OFFER_INTERVAL: Duration = Duration::from_secs(1);
/// The send queue size of a peer connection from which copies of mailbox messages wait for the next pass.
pub const MAX_MAILBOX_REPAIR_QUEUE_BYTES: usize = 1 << 20;
/// The period at which a home deletes expired mailbox messages and unused counters.
pub const EXPIRY_INTERVAL: Duration = Duration::from_secs(600);

/// A tangle that absent homes leave with a single copy gets substitutes after this long. New posts go to those at once.
pub const SINGLE_COPY_DELAY: Duration = Duration::from_secs(1);
/// A failure of more than one in this many relays is a mass failure. Up to that, at most a tenth of the tangles have one copy.
pub const MASS_FAILURE_DIVISOR: usize = 5;
/// A tangle of up to this size gets a substitute for its third copy after this long.
pub const SMALL_TANGLE_BYTES: u64 = 64 << 10;
pub const SMALL_COPY_DELAY: Duration = Duration::from_secs(10);
/// The absences of a relay within this period add up.
pub const ABSENCE_PERIOD: Duration = Duration::from_secs(24 * 3600);
/// A reissued roster has a multiple of this as its version, and starts a series.
pub const ROSTER_SERIES_LENGTH: u64 = 1024;
/// The longest times for which reads wait for a newer roster that a peer has, and for the logs of the relays that it adds.
pub const ANNOUNCED_ROSTER_WAIT: Duration = Duration::from_secs(2);
/// The relays of lost rosters that a relay remembers.
pub const MAX_UNHEARD_RELAYS: usize = 4096;
pub const ADDED_RELAY_WAIT: Duration = Duration::from_secs(10);
/// The most earlier rosters by which a gateway tells the homes that are still fetching a tangle.
pub const MAX_FORMER_PLACEMENTS: usize = 8;
/// After a start, no other relay counts as absent for this long, so that a fleet can start in any order.
pub const STARTUP_COPY_DELAY: Duration = Duration::from_secs(9);
/// A relay that times out this soon after it has returned from a timeout gets that time too.
pub const LATE_RELAY_MEMORY: Duration = Duration::from_secs(60);
/// How long the receipts of two acting stores wait for one of those to become complete, which takes a round trip after
/// a new view unless a source is unreachable.
pub const INCOMPLETE_SAVE_DELAY: Duration = Duration::from_secs(1);
/// How long a save that cannot count waits for a connected relay that could still answer a read without it.
pub const MAX_UNCOUNTED_SAVE_DELAY: Duration = Duration::from_secs(4);
/// How long a gateway relies on a device's answer that it cannot reach a relay either.
pub const RELAY_PROBE_LIFETIME: Duration = Duration::from_secs(10);
/// How long a relay delays its answer to the operator's bootstrap, until the fleet log has recorded that.
pub const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a relay that starts waits for a connection to an excluded one, which is probably down.
pub const EXCLUDED_RELAY_WAIT: Duration = Duration::from_millis(750);
/// The most posts that a gateway tracks until their saves count, the most of one session, and those that a session may have
/// although the table is full.
pub const MAX_TRACKED_SAVES: usize = 100_000;
pub const MAX_SESSION_SAVES: usize = 32_768;
pub const GUARANTEED_SESSION_SAVES: usize = 8;
/// The most receipts that wait for one save.
pub const MAX_BLOCKED_RECEIPTS: usize = 8;
/// The saves that a gateway evaluates in a tick, and the requests for receipts that a home looks up again at one time.
pub const VISITED_SAVES_PER_TICK: usize = 4096;
pub const POLLED_RECEIPT_REQUESTS: usize = 256;
/// A request for a receipt waits for up to this long for the write of its post, if the gateway is the home that gets that first.
pub const MAX_WATCH_DEFERRAL: Duration = Duration::from_millis(25);
/// A home of an earlier release gets a device's repeated request for a receipt at intervals of a third of its age, up to
/// this long.
pub const MAX_RECEIPT_REPEAT_INTERVAL: Duration = Duration::from_secs(4);
/// How long a synced channel may take to bring the posts of a listing, before it is opened again.
pub const LISTED_POSTS_TIMEOUT: Duration = Duration::from_millis(250);
/// The longest wait for the run file's sync in a roster change. A longer one would time out the peer connections.
pub const ROSTER_SYNC_TIMEOUT: Duration = Duration::from_secs(1);
/// A relay whose commit takes this long counts as unable to write.
pub const STALLED_COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// A receipt for headers waits for the transfers of its tangle, but not for a peer that leaves a request unanswered this long.
pub const RECEIPT_TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
/// A restore that was signed without its message's bytes gets no receipt for headers while its signer may be fetching them.
pub const RESTORE_FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The messages that other relays have requested for restores, and whose reads wait for the disk.
pub const MAX_PARKED_RETAINED_REQUESTS: usize = 4096;
/// How long a handoff from a full disk waits for the answer to a `TakeOver`, and how long that answer holds.
pub const TAKEOVER_TTL: Duration = Duration::from_secs(5);
/// The status counts no copy whose relay has yet to acknowledge a post that was committed this long ago.
pub const MAX_COUNTED_COPY_LAG: Duration = Duration::from_millis(500);
/// For this long after a start, that lag does not apply to retained copies.
pub const RETAINED_CATCH_UP_DURATION: Duration = Duration::from_secs(10);
/// A home asks the other homes for their votes on a read if they have not come after this long.
pub const VOTE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The most votes that wait for the load of a checkpoint. Further requests are refused.
pub const MAX_PARKED_VOTES: usize = 16_384;
/// A vote waits for its read until one to two times this many further reads have had early votes.
pub const MAX_EARLY_VOTES: usize = MAX_UNREAD_OPENS;
/// The most votes of one tangle that wait for their posts.
pub const MAX_PENDING_VOTES: usize = 64;
/// A relay stops waiting for the inventories of relays that are not homes of a tangle after this long.
pub const INVENTORY_TIMEOUT: Duration = Duration::from_secs(10);
/// The time after the first reconnection across a healed partition in which reads wait for the other side's inventories.
pub const FAR_SIDE_INVENTORY_DELAYS: std::ops::Range<Duration> = Duration::from_secs(6)..Duration::from_secs(60);
/// A home that is catching up on a tangle answers devices with the posts that it has after this long.
pub const SYNCING_TIMEOUT: Duration = Duration::from_secs(2);
/// Posts from another relay are offered to the remaining homes after this long, by when those normally have them.
pub const OFFER_DELAY: Duration = Duration::from_millis(200);
/// An offer names its heads if they are at most this many, and the graph is in memory.
pub const MAX_OFFER_HEADS: usize = 8;
/// The delay before a failed replica channel is opened again.
pub const REPLICA_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A replica channel is closed after its tangle has had no new post for this long.
pub const REPLICA_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The same while this relay serves the tangle to this many devices, which is more than one person has. A channel's
/// start and end take about seven writes.
pub const MIN_LIVE_FOLLOWERS: usize = 8;
pub const FOLLOWED_REPLICA_IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// The time for which an offer of new posts between homes, and any confirmation, may wait for another write.
pub const OFFER_DEFERRAL: Duration = Duration::from_millis(300);
/// A relay hands off a copy, or stops fetching it, after no other relay has asked it to hold that copy for this long.
pub const HANDOFF_DELAY: Duration = Duration::from_secs(2);

/// The unanswered offers of retained copies to one relay.
pub const MAX_RETAINED_OFFERS: usize = 8;
/// An offer ends with this many entries, or with the first one that takes it past this size.
pub const MAX_RETAINED_OFFER_ENTRIES: usize = 64;
pub const MAX_RETAINED_OFFER_BYTES: usize = 128 << 10;
/// The delay before a deferred offer is repeated doubles up to this.
pub const MAX_RETAINED_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The most tangles with retained copies that are visited in a tick, and between two polls of the sockets.
pub const RETAINED_BATCH_TANGLES: usize = 256;
/// The identity logs that a relay fetches at once to decide expiries, and how long it keeps each current.
pub const MAX_WATCHED_SIGNER_LOGS: usize = 1024;
pub const SIGNER_LOG_WATCH_TIME: Duration = Duration::from_secs(10);
/// A relay reports its progress to this many others in each tick, so each of 200 hears of it every 5 s.
pub const PROGRESS_REPORTS_PER_TICK: usize = 10;
/// The most earlier runs that a disk accounts for. A relay that remembers an older one causes a needless catch-up.
pub const MAX_REMEMBERED_RUNS: usize = 256;
/// The pause between two passes of the scrub, which reads 1 MiB of the store in each tick.
pub const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
/// The most tangles that a home repairs at one time, and the most further ones whose bytes are paced.
pub const MAX_BACKGROUND_TRANSFERS: usize = 64;
pub const MAX_PACED_REPAIRS: usize = 256;
/// A relay that has been catching up for this long may be included while it lacks at most this many posts, and at most
/// this many bytes of any one tangle. A save may wait for those, which takes a saturated relay 2 s.
pub const EARLY_INCLUSION_DELAY: Duration = Duration::from_secs(5);
pub const MAX_EARLY_INCLUSION_POSTS: usize = 16_384;
pub const MAX_EARLY_INCLUSION_TANGLE_BYTES: u64 = 2 * MIN_URGENT_BYTES_PER_SECOND;
/// A substitute's copy starts only while fewer transfers than this run.
pub const MAX_SUBSTITUTE_TRANSFERS: usize = 56;
/// An included home does not pace the fetch of this many posts from the only other available home.
pub const MAX_URGENT_REPAIR_POSTS: u32 = 64;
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
/// A relay that is isolated or healing copies this many times more slowly, since the missing homes probably run.
pub const ISOLATED_COST_FACTOR: u64 = 10;
/// The most tangles that a scan visits, and the most that are offered, between two polls of the sockets.
pub const BATCH_TANGLES: usize = 1024;
/// While devices have traffic, such a batch has one tangle for each such idle time before it, and at least the minimum.
pub const IDLE_TIME_PER_TANGLE: Duration = Duration::from_micros(2);
pub const BUSY_BATCH_TANGLES: usize = 64;
/// A scan and the offers also get this rate, which takes up to about a fifth of a core.
pub const MIN_SCANNED_TANGLES_PER_SECOND: f64 = 20_000.0;
/// The bounds of the bytes that background channels then move in each direction for each second of the event loop's
/// idle time. Between them, the rate leaves the loop this share of idle time. A byte takes an unstarved relay about 100 ns.
pub const BACKGROUND_BYTES_PER_IDLE_SECOND: RangeInclusive<f64> = 2e6..=64e6;
pub const TARGET_IDLE_SHARE: f64 = 0.25;
/// What copies also move in each second of the loop's CPU time, so that they progress on a saturated loop.
pub const MIN_BACKGROUND_BYTES_PER_SECOND: u64 = 64 << 10;
/// The same while a save or a read waits for a copy. The repairs of homes move as much again in each second.
pub const MIN_URGENT_BYTES_PER_SECOND: u64 = 512 << 10;
/// What the copies of tangles with one copy left move in each direction. That takes up to a quarter of the loop's time.
pub const MIN_SECOND_COPY_BYTES_PER_SECOND: u64 = 3 << 20;
/// The period at which a relay wakes while a background transfer waits for those bytes.
pub const BACKGROUND_GRANT_INTERVAL: Duration = Duration::from_millis(2);
/// What the start of a background transfer costs for each post that it lacks, up to its first window.
pub const ESTIMATED_POST_BYTES: u64 = 512;
/// The least time between the starts of two scans, for each tangle that the first visited and each that it had
/// reconciled. It bounds their share of a core.
pub const SCAN_INTERVAL_PER_TANGLE: Duration = Duration::from_micros(3);
pub const SCAN_INTERVAL_PER_RECONCILIATION: Duration = Duration::from_micros(50);
/// While devices have traffic, repeated scans wait this many times as long for their reconciliations, after a burst of
/// this much. That adds at most the last delay to an interval.
pub const REPEATED_SCAN_FACTOR: u32 = 8;
pub const REPEATED_SCAN_BURST: Duration = Duration::from_secs(2);
pub const MAX_REPEATED_SCAN_DELAY: Duration = Duration::from_millis(500);
/// The send queue size of a peer connection from which offers wait. It exceeds the size at which posts wait.
pub const OFFER_QUEUE_BYTES: usize = 4 * SEND_QUEUE_BYTES;
/// The most lookups of an identity's grants that wait for the disk. The devices repeat the others.
pub const MAX_PARKED_GRANT_LOOKUPS: usize = 1024;
/// The requests for epochs whose leases a home remembers. It forgets the oldest, which can only cause a duplicate answer.
pub const MAX_ANSWER_LEASES: usize = 8192;
/// The most requests for such a lease that wait for the disk. The devices repeat the others.
pub const MAX_PARKED_LEASE_REQUESTS: usize = 1024;
/// Each lease that expires doubles the duration of the next, up to this.
pub const MAX_ANSWER_LEASE_DURATION: Duration = Duration::from_secs(64);
/// The most feeds that a relay names to a device that asks where its identity has posted.
pub const MAX_LISTED_AUTHOR_FEEDS: usize = 4096;
/// How many tangles of an earlier release, or parts of large ones, a tick or a load adds to the index of authors.
pub const AUTHOR_SCAN_STEPS_PER_TICK: usize = 64;
/// A relay without an inbound connection for this long asks another to dial it.
pub const DIAL_CHECK_INTERVAL: Duration = Duration::from_secs(120);
/// The time from the start, and from a failed dial, to the next request.
pub const DIAL_CHECK_RETRY_DELAY: Duration = Duration::from_secs(1);
pub const DIAL_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// The failed dials in a row, by different relays if there are enough, after which a relay is not ready.
pub const MIN_DIAL_CHECK_FAILURES: usize = 3;
/// When a blocked device tries again, and so the longest time that an unblock takes to reach it.
pub const BLOCK_RETRY_DELAY: Duration = Duration::from_secs(15);
/// The identities and feeds about which the operator has ever decided, and the most of them in one message.
pub const MAX_DECISIONS: usize = 50_000;
pub const MAX_COMMAND_DECISIONS: usize = 1000;
/// Each takes 17 bytes of every relay's memory.
pub const MAX_SPONSORED_IDENTITIES: usize = 6_000_000;
/// The most sponsors between an identity and one that the operator has vouched for.
pub const MAX_SPONSOR_DEPTH: usize = 64;
/// What a sponsor's account is charged on every relay for each identity that it vouches for. That bounds their number.
pub const SPONSORSHIP_COST_BYTES: u64 = 64 << 10;
/// What a new tangle counts against the limits of sponsors and strangers beyond its posts, since it takes memory.
pub const NEW_TANGLE_COST_BYTES: u64 = 16 << 10;
/// A revocation and its causal past may reach this many times those limits.
pub const REVOCATION_RESERVE_FACTOR: u64 = 2;
/// The most pairs of a feed and a stranger who has granted roles in it that a relay remembers.
pub const MAX_UNVOUCHED_GRANTERS: usize = 50_000;
/// Past this many accounts with unwritten bytes, the smaller half is forgotten.
pub const MAX_UNWRITTEN_ACCOUNTS: usize = 100_000;
/// The size from which a message with decisions or sponsors takes no further bucket.
pub const TABLE_PAGE_BYTES: usize = 128 << 10;
/// The period at which a relay compares its decisions and sponsors with one other relay.
pub const TABLE_COMPARISON_INTERVAL: Duration = Duration::from_secs(5);
/// How long after the last sign of an upgrade a relay applies no shared limit, so that it can first pull the sponsors.
pub const UPGRADE_SETTLING_TIME: Duration = Duration::from_secs(5);
/// How many feeds a tick or a load tries to search for members without a sponsor.
pub const REVIEWED_FEEDS_PER_STEP: usize = 8;
/// The members that it reviews in the first of those whose pages are in memory: about 2 ms.
pub const REVIEWED_MEMBERS_PER_STEP: u32 = 128;
/// How many tangles of an earlier release a tick or a load searches for identity logs.
pub const SCANNED_TANGLES_PER_STEP: usize = 256;
