//! The bounds of the sync protocol.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::node::Keepalive;
use crate::token_bucket::Rate;

/// The version of the wire protocol, which the transport's handshake compares.
pub const PROTOCOL_VERSION: u32 = 3;

/// The largest frame. It exceeds [`STREAM_CHUNK_BYTES`] plus the largest post with its slices.
pub const MAX_FRAME_BYTES: usize = 1 << 20;

/// The send queue size from which a sender stops adding posts to a connection.
pub const SEND_QUEUE_BYTES: usize = 128 << 10;

/// The size from which a sender ends a chunk of posts.
pub const STREAM_CHUNK_BYTES: usize = 64 << 10;

/// The posts of each priority after which a relay's channels wait for its next poll. From a cold cache, they take 50 ms.
pub const SEND_BUDGET_POSTS: u64 = 1024;

/// The most unused bytes that the background channels keep for each direction. They take a relay about 6 ms.
pub const BACKGROUND_BURST_BYTES: i64 = 64 << 10;
/// The largest window of a background channel while those are paced. Its peer may send all of that at once.
pub const BACKGROUND_WINDOW_BYTES: u64 = 64 << 10;
/// While an urgent copy waits in one direction, the grants of the other are divided by this.
pub const YIELDING_GRANT_DIVISOR: u64 = 8;
/// A paced channel sends this much without waiting, so that a small difference does not queue behind whole copies.
pub const UNPACED_FIRST_BYTES: u64 = 16 << 10;
/// What the start of a background channel, and each of its turns, costs beyond its bytes.
pub const BACKGROUND_TURN_BYTES: u64 = 1 << 10;

/// Returns the size of a channel's next chunk after `previous_bytes`. An interrupted connection loses its incomplete
/// chunk, which is thus at most a ninth of what it moved, and the receiver sees progress at any rate.
pub fn get_chunk_bytes(previous_bytes: u64) -> u64 {
    (previous_bytes / 8).clamp(4 << 10, STREAM_CHUNK_BYTES as u64)
}

/// A chunk also ends with the post at which its parents, links and subjects reach this count. Its size estimate omits
/// them, because most are back-references, but each may take 33 bytes.
pub const MAX_CHUNK_ID_COUNT: usize = 8192;

/// The bytes that an opener may send before the acceptor's first acknowledgement.
pub const INITIAL_UPLOAD_WINDOW_BYTES: u64 = 256 << 10;

/// The sum of the first windows of the channels that are opened together.
pub const OPEN_WINDOW_BUDGET_BYTES: u64 = 16 << 20;

/// The largest first window that this end grants. It is sent at once, so live posts may wait behind all of it.
pub const MAX_FIRST_WINDOW_BYTES: u64 = 512 << 10;

/// The sum of the later windows of a connection's streams, and the largest first window that this end uses.
pub const TRANSFER_WINDOW_BUDGET_BYTES: u64 = 2 << 20;

/// That sum on a device's connection to its gateway.
pub const MAX_WINDOW_BUDGET_BYTES: u64 = 12 << 20;

/// The bytes of a connection's streams that may await verification or commit without reducing the bytes in flight:
/// about five batches for each verification worker, up to a maximum.
pub const UNCOMMITTED_BYTES_PER_WORKER: u64 = 3 << 19;
pub const MAX_UNCOMMITTED_BYTES: u64 = 12 << 20;

/// That maximum on a device's connection to its gateway. Each byte costs about four of memory.
pub const MAX_DEVICE_UNCOMMITTED_BYTES: u64 = 8 << 20;

/// The queueing delay that a network window aims at, or an eighth of the round trip if that is longer.
pub const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(4);

/// A network window starts at the product of the round trip and the first rate, in bytes a second, and never falls
/// below that of the second, at which 25 MB take 5 s, or of the highest measured rate if that is lower. The products are
/// bounded by [`NETWORK_WINDOW_FLOOR_BYTES`].
pub const INITIAL_WINDOW_RATE: u64 = 12_500_000;
pub const MIN_WINDOW_RATE: u64 = 5_000_000;
pub const NETWORK_WINDOW_FLOOR_BYTES: RangeInclusive<u64> = MIN_WINDOW_BYTES..=512 << 10;

/// The smallest window of one channel.
pub const MIN_WINDOW_BYTES: u64 = 8 << 10;

/// Posts are live only while their channel has at most this many bytes between the socket and the commit.
pub const MAX_LIVE_BYTES: u64 = 32 << 10;

/// The live chunks that the event loop decodes itself between two flushes. Jobs decode all other chunks.
pub const MAX_INLINE_CHUNKS: usize = 64;

/// The decoding jobs in flight for live chunks, and again for backlogs.
pub const MAX_DECODING_JOBS: usize = 2;

/// The size of a decoding job, which bounds how long the event loop takes to admit its posts.
pub const MAX_DECODING_JOB_BYTES: usize = 1 << 20;
pub const MAX_DECODING_JOB_CHANNELS: usize = 16;

/// While this many bytes await decoding, a channel that adds to a backlog is closed. Live chunks get twice as much.
pub const MAX_INBOX_BYTES: usize = 64 << 20;

/// An opener's unconfirmed posts wait for the answer if the first [`MAX_EARLY_POSTS`], which fill its first window, have
/// more authors than this.
pub const MAX_EARLY_AUTHORS: usize = 8;
pub const MAX_EARLY_POSTS: usize = 4096;

/// A home announces the length of a stream from this many entries, so that a device can show its progress.
pub const MIN_ANNOUNCED_BACKLOG_POSTS: usize = 1024;

/// A backlog goes headers first from this many posts, or from the second number to a device that has none of its tangle.
/// That costs about 40 bytes a post and one round trip.
pub const MIN_HEADERS_FIRST_POSTS: usize = 50_001;
pub const MIN_FIRST_SYNC_HEADERS_FIRST_POSTS: usize = 1024;
/// The newest entries of such a backlog, and bodies up to this size, still travel with their headers.
pub const NEWEST_FULL_POSTS: u32 = 128;
pub const MAX_UNDEFERRED_BODY_BYTES: usize = 64;

/// The unanswered requests for bodies and parts on one channel.
pub const MAX_BODY_REQUESTS: usize = 128;
/// A `Bodies` ends with the body that reaches this size. A request that exceeds it gets empty bodies for the rest.
/// A `Parts` with several slices stays below it.
pub const MAX_BODY_ANSWER_BYTES: usize = 256 << 10;
/// The bodies that one channel has requested and not yet committed.
pub const MAX_UNCOMMITTED_BODY_BYTES: u64 = 4 << 20;

/// The most posts that one `Fetch`, `FetchBodies` or `BodiesAvailable` names, and slices that one `FetchParts` does.
pub const MAX_FETCH_IDS: usize = 1024;

/// The duration of the first `AnswerLease` for a request, and the interval at which a device asks for one.
pub const ANSWER_LEASE_DURATION: Duration = Duration::from_secs(2);
/// The most post IDs in one `Grants`.
pub const MAX_REPORTED_GRANTS: usize = 8;
/// The most post IDs in one `FinalHeads`.
pub const MAX_FINAL_HEADS: usize = 128;

/// The most post IDs in one `ReceiptRequest`.
pub const MAX_RECEIPT_REQUEST_IDS: usize = 4096;

/// A connection's unfinished channels are closed after none of them has made progress for this long. The largest body
/// takes 33 s at 32 kbit/s.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// After unresolved references in this many tangles, a connection uses none in any tangle.
pub const MAX_TANGLES_WITHOUT_REFERENCES: usize = 1024;

/// The retry time of a channel that was closed because the store was busy or failed.
pub const STORE_RETRY_DELAY: Duration = Duration::from_millis(500);
/// A home sends the newest page of a feed of post format 2 ahead of a backlog of at least this many entries.
pub const MIN_PAGE_FIRST_POSTS: usize = 128;
/// Returns the number of messages in that page.
pub(crate) fn get_first_page_posts(is_large: bool) -> usize {
    if is_large { 50 } else { 20 }
}
/// A `PageRequest` gets at most this many messages.
pub(crate) const MAX_PAGE_POSTS: u32 = 1024;
/// The size of a `PageKeys`. The epochs that it leaves out open with the feed's control posts.
pub(crate) const MAX_PAGE_KEY_BYTES: usize = 128 << 10;
/// Up to this many new entries at a time overtake the backlog behind a page.
pub(crate) const MAX_OVERTAKING_LIVE_POSTS: usize = 256;
/// A resumed download repeats at most about this much.
pub(crate) const BACKLOG_POSITION_INTERVAL_BYTES: u64 = 128 << 10;
/// Other downloads stop waiting for pages that have made no progress for this long.
pub(crate) const DOWNLOAD_PRIORITY_TIMEOUT: Duration = Duration::from_secs(1);

/// While downloads wait for a page or the open feed, one of them gets a window at this interval, and each within the cycle.
pub(crate) const DOWNLOAD_TURN_INTERVAL: Duration = Duration::from_millis(100);
pub(crate) const MAX_DOWNLOAD_TURN_CYCLE: Duration = Duration::from_secs(10);
/// The retry time for a feed whose post format the peer does not read.
pub(crate) const FORMAT_RETRY_DELAY: Duration = Duration::from_secs(30);

/// A `Fetch` is ignored while the channel has this many ranges queued.
pub const MAX_FETCH_QUEUE_RANGES: usize = 4096;

/// A home empties its cache of one feed's readers past the first number of identities, and the whole cache at the size of
/// the second, which is 32 MiB.
pub const MAX_CACHED_READERS_PER_TANGLE: usize = 8192;
pub const MAX_CACHED_READERS: usize = 2 << 20;
/// A read check that misses that cache adds up to this many of the feed's members to it.
pub const READER_SCAN_COUNT: u32 = 64;

/// The capacity that an emptied queue keeps after a burst.
pub const MAX_IDLE_QUEUE_CAPACITY: usize = 4096;

/// The ranges that a broadcast group queues. Beyond it they merge, and an uploader may get its posts back.
pub const MAX_BROADCAST_QUEUE_RANGES: usize = 64;

/// The failure detection of a device towards its gateway. The device must notice silence quickly, but the gateway need
/// not, so a device's heartbeats are rare.
pub const DEVICE_KEEPALIVE: Keepalive =
    Keepalive { interval: Duration::from_secs(10), timeout: Duration::from_secs(3) };

/// A device dials another relay once its gateway has been silent for this long, and moves if that one answers first.
/// If the device's own network has stalled, none does, so this can be much closer to the heartbeat interval than a timeout.
pub const GATEWAY_SILENCE: Duration = Duration::from_millis(2100);

/// The failure detection of a gateway towards its devices.
pub const GATEWAY_KEEPALIVE: Keepalive =
    Keepalive { interval: Duration::from_millis(1500), timeout: Duration::from_secs(30) };
/// The same three for a device in the background. With their acknowledgements, the heartbeats are 93 packets an hour.
pub const BACKGROUND_DEVICE_KEEPALIVE: Keepalive =
    Keepalive { interval: Duration::from_secs(300), timeout: Duration::from_secs(115) };
pub const BACKGROUND_GATEWAY_SILENCE: Duration = Duration::from_secs(110);
pub const BACKGROUND_GATEWAY_KEEPALIVE: Keepalive =
    Keepalive { interval: Duration::from_secs(105), timeout: Duration::from_secs(630) };
/// The longest time for which a deferred frame waits. It is the interval of the heartbeats between relays.
pub const MAX_SEND_DEFERRAL: Duration = Duration::from_millis(500);
/// A home defers the last chunk for a read that awaits its vote, up to this size and time, so that it shares one write
/// with `Synced`. Larger chunks keep the device's downlink busy meanwhile.
pub const MAX_DEFERRED_CHUNK_BYTES: usize = 4 << 10;
pub const MAX_CHUNK_DEFERRAL: Duration = Duration::from_millis(50);
/// A home defers its `Ack`s to another home for up to this time, until they cover this many bytes.
pub const MAX_ACK_DEFERRAL: Duration = Duration::from_millis(250);
pub const MAX_DEFERRED_ACK_BYTES: u64 = MIN_WINDOW_BYTES / 2;
/// A home defers the live posts that it passes from a second home to the third for up to this time.
pub const MAX_ECHO_DEFERRAL: Duration = Duration::from_millis(125);
/// Heartbeats and the batches for devices in the background leave at multiples of this time, so that they share wake-ups.
pub const WRITE_SLOT: Duration = Duration::from_millis(125);
/// The time between two deliveries of live posts to a device in the background, and the longest for which a post waits.
pub const BACKGROUND_DELIVERY_INTERVAL: Duration = Duration::from_secs(5);

/// A reconciliation message may have this size, plus [`MAX_RECONCILE_BYTES_PER_POST`] for each post of its receiver.
pub const MAX_RECONCILE_BASE_BYTES: usize = 64 << 10;
pub const MAX_RECONCILE_BYTES_PER_POST: usize = 16;

/// A longer reconciliation message is split over several frames.
pub const RECONCILE_FRAGMENT_BYTES: usize = 512 << 10;

/// The tables that one end sizes, at each granularity of a reconciliation, before it sends its whole list.
pub const MAX_SIZED_TABLES: u32 = 2;

/// The newest posts that an opener names in a reconciliation, and the keys among them. They take about 240 bytes.
pub const MAX_RECENT_POSTS: usize = 64;
pub const MAX_RECENT_CHAINS: usize = 16;

/// The offers that one end accepts at each granularity: one for each sized table, one before its list, and the list.
pub const MAX_RECONCILE_OFFERS: u32 = MAX_SIZED_TABLES + 2;

/// The sustained rate and the burst at which a node admits comparisons by post ID, counted in the posts of their
/// tangles. Tangles of up to [`FREE_SCAN_POSTS`] are not counted.
pub const SCAN_POSTS_PER_SECOND: u32 = 500_000;
pub const SCAN_BURST_POSTS: u32 = 4_000_000;
pub const FREE_SCAN_POSTS: u32 = 10_000;

/// The tangles without a new post that devices refill on one stale relay at a time, and in a second.
pub const MAX_CONCURRENT_REFILLS: usize = 8;
pub const REFILL_RATE: Rate = Rate::per_second(20, 100);

/// A device that refills a tangle keeps the tangle's other followers waiting for at most this long.
pub const REFILL_TURN_TIMEOUT: Duration = Duration::from_secs(3);

/// A wall clock that is this far from the relays' time counts as wrong, and is corrected.
pub const CLOCK_TOLERANCE: Duration = Duration::from_secs(30);
/// The most mailboxes that one connection watches.
pub const MAX_WATCHED_MAILBOXES: usize = 1024;

/// A run of linked identity posts is offered before it is sent from this size on.
pub const MIN_LINK_OFFER_BYTES: u64 = 16 << 10;
/// Each offer costs a round trip, so a channel makes at most this many.
pub const MAX_LINK_OFFERS: usize = 8;
/// The most prefixes from `KnownLinks` that a channel keeps.
pub const MAX_KNOWN_LINKS: usize = 2048;
/// The relays in one `ProbeRelays`.
pub const MAX_PROBED_RELAYS: usize = 32;
