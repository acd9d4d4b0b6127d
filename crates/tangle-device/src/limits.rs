//! The limits and timeouts of a device.

use std::time::Duration;

use tangle_sync::Keepalive;

/// The longest display name, feed name or application name.
pub const MAX_NAME_BYTES: usize = 256;
/// The most feeds that a person follows.
pub const MAX_FOLLOWED_FEEDS: usize = 8000;
/// The most posts in one publish request.
pub const MAX_PUBLISH_POSTS: usize = 1000;
/// The most identities in one grant or revocation request. More than 1,024 take several posts.
pub const MAX_REQUEST_IDENTITIES: usize = 10_000;
/// The most keys or people that a warning in the status lists.
pub const MAX_LISTED_SUBJECTS: usize = 20;
/// The most posts in an identity log that a contact or an invite message presents.
pub const MAX_PRESENTED_IDENTITY_POSTS: usize = 4096;
/// The stored size of another person's identity log from which a peer's uploads to it are refused.
pub const MAX_PEER_IDENTITY_BYTES: u64 = 8 << 20;
/// The same for a peer above `standard`, so that its revocation fits after a stolen device has reached the lower limit.
pub const MAX_PEER_IDENTITY_BYTES_FROM_MANAGER: u64 = 64 << 20;
/// Idempotency keys are remembered for this many of the most recent posts that were published with one.
pub const MAX_IDEMPOTENT_POSTS: usize = 100_000;
/// The most open feed invites that a device has issued, and the most open device invites.
pub const MAX_OPEN_INVITES: usize = 128;
/// The most people that one feed invite admits.
pub const MAX_INVITE_USES: u32 = 2000;
/// The cancelled requests that an admin's device remembers for one invite. It discards further cancellations.
pub const MAX_JOIN_CANCELLATIONS: usize = 2000;
/// The requests for one invite that a device stores until an admin decides them.
pub const MAX_JOIN_APPLICATIONS: usize = 2000;
/// The open requests to join, cancellations and leaves that a device remembers of each of the person's keys.
pub const MAX_JOIN_INTENTS_PER_KEY: usize = 1024;
/// The most bytes of requests to join that wait for this device's answer. Further ones stay in their mailboxes.
pub const MAX_JOIN_REQUEST_QUEUE_BYTES: usize = 32 << 20;
/// The longest lifetime of a feed invite.
pub const MAX_INVITE_LIFETIME: Duration = Duration::from_secs(366 * 24 * 3600);
/// The lifetime of a device invite.
pub const DEVICE_INVITE_LIFETIME: Duration = Duration::from_secs(3600);
/// The most direct connections, besides the tree edges of tangles in which the device has few. At the limit, the least
/// needed one is closed.
pub const MAX_PEERS: usize = 64;
/// The most direct connections with those edges: one for each address that a device keeps.
pub const MAX_TOTAL_PEERS: usize = MAX_DISCOVERED_ADDRESSES;
/// The most channels that a direct peer has open for one tangle. Reopening overlaps a close at most briefly.
pub const MAX_PEER_TANGLE_CHANNELS: usize = 2;
/// The send queue at which a direct peer is dropped. It holds the list of IDs of a million-post feed.
pub const MAX_PEER_QUEUE_BYTES: usize = 16 << 20;
/// The most devices of peer tickets that a device stays connected to, and for how long after the sync.
pub const MAX_REMEMBERED_PEERS: usize = 8;
pub const REMEMBERED_PEER_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// The most receipts that a device carries for one tangle, and the most heads that each names.
pub const MAX_CARRIED_RECEIPTS: usize = 4;
pub const MAX_CARRIED_RECEIPT_IDS: usize = 256;
/// The newest entries of a tangle for which a device carries receipts by name, if the relays lack an earlier file or body.
pub const MAX_NAMED_CARRIED_POSTS: usize = 1024;
/// The most such receipts for one tangle.
pub const MAX_NAMED_CARRIED_RECEIPTS: usize = 64;
/// The most addresses of a device that a ticket carries, and that a direct sync tries.
pub const MAX_TICKET_PEER_ADDRESSES: usize = 16;
/// The most addresses from discovery that a device keeps.
pub const MAX_DISCOVERED_ADDRESSES: usize = 1024;
/// The most members of one tangle's tree whose advertisements a device keeps.
pub const MAX_ADVERTISED_MEMBERS: usize = 1024;
/// The most heads in one announcement to a standby peer. The newest are announced.
pub const MAX_ANNOUNCED_HEADS: usize = 8192;

/// The failure detection on a live connection. Posts bypass a silent peer sooner, through the standby peers.
pub const LIVE_PEER_KEEPALIVE: Keepalive =
    Keepalive { interval: Duration::from_millis(2500), timeout: Duration::from_secs(5) };
/// The same while one end is in the background and has a relay.
pub(crate) const DORMANT_PEER_KEEPALIVE: Keepalive =
    Keepalive { interval: Duration::from_secs(3600), timeout: Duration::from_secs(3660) };
/// The failure detection during a direct sync or a pairing.
pub(crate) const PEER_KEEPALIVE: Keepalive =
    Keepalive { interval: Duration::from_secs(1), timeout: Duration::from_secs(3) };
/// The interval at which receipts are requested again.
pub const RECEIPT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The interval at which background work that could not read the disk is retried.
pub(crate) const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The interval at which a failed commit is retried.
pub(crate) const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long an operation waits to catch up before it signs a revocation or gives up on a lookup.
pub(crate) const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an operation then waits for the homes to confirm its revocation.
pub(crate) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long pairing and recovery wait for the inviter or a relay.
pub(crate) const SETUP_TIMEOUT: Duration = Duration::from_secs(20);

/// The envelopes in one post of an identity log.
pub(crate) const MAX_IDENTITY_POST_ENVELOPES: usize = 1000;
/// The feed epochs whose secrets stay in memory.
pub(crate) const MAX_CACHED_EPOCH_SECRETS: usize = 1024;
/// This device's latest epochs of a feed that outlast damage to their announcements.
pub(crate) const MAX_KEPT_OWN_EPOCHS: usize = 8;
/// The authors of a gap have between this time and twice as long to repair it, before it is requested.
pub(crate) const KEY_REQUEST_DELAY: Duration = Duration::from_secs(1);
/// The longest that a device waits for another to answer a request for an epoch.
pub(crate) const MAX_KEY_ANSWER_DELAY: Duration = Duration::from_secs(4);
/// The longest that a device waits for the relays' lease before it answers a request without one.
pub(crate) const MAX_ANSWER_LEASE_WAIT: Duration = Duration::from_hours(1);
pub(crate) const MAX_KEY_REQUESTS_PER_ROUND: usize = 4;
/// For one member of one feed.
pub(crate) const MAX_KEY_ANSWERS_PER_HOUR: u32 = 32;

/// The heads by which a read marker names the posts that have been read. Older branches stay unread on other devices.
pub const MAX_READ_MARKER_HEADS: usize = 1024;
/// The feeds of which a device takes read markers and muting from the person's other devices.
pub const MAX_READ_STATE_FEEDS: usize = 2 * MAX_FOLLOWED_FEEDS;
/// The least time between two of a device's messages to the person's mailbox.
pub const READ_STATE_INTERVAL: Duration = Duration::from_secs(1);
/// The entries in one such message, in bytes.
pub(crate) const MAX_READ_STATE_MESSAGE_BYTES: usize = 32 << 10;
/// The messages of that mailbox that a device can replace on one connection.
pub(crate) const MAX_TRACKED_READ_STATE_MESSAGES: usize = 256;
/// The earlier identity epochs whose mailboxes a recovered device reads.
pub(crate) const MAX_INHERITED_MAILBOXES: usize = 256;
/// One member's quota covers a round's batch request together with its single ones.
pub(crate) const MAX_BATCH_REQUEST_EPOCHS: usize = MAX_KEY_ANSWERS_PER_HOUR as usize - MAX_KEY_REQUESTS_PER_ROUND;
/// The most mailboxes that a device writes to or watches for the identity epochs of revoked devices.
pub(crate) const MAX_ORPHANED_EPOCH_MAILBOXES: usize = 16;
/// The most of another member's identity log that a key post newly links, apart from the past of its revocations.
pub(crate) const MAX_OPTIONAL_LINK_BYTES: usize = 16 << 10;

/// The type of a message's data, that data as JSON, and its nesting of arrays and objects.
pub const MAX_DATA_TYPE_BYTES: usize = 100;
pub const MAX_DATA_BYTES: usize = 32 << 10;
pub const MAX_DATA_DEPTH: usize = 32;
/// The epochs of one feed that are opened ahead of its control posts. Posts under further ones await their keys.
pub(crate) const MAX_EARLY_EPOCHS: usize = 256;
/// The members to whom the escrow of a private epoch is sealed.
pub(crate) const MAX_ESCROW_MEMBERS: usize = 16;
/// The own posts whose recipients are notified once they are saved. Further ones notify nobody.
pub const MAX_PENDING_WAKES: usize = 256;
/// A post that is saved later than this notifies nobody.
pub const WAKE_LIFETIME: Duration = Duration::from_secs(24 * 3600);
