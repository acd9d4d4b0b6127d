//! The limits of messages and of reading them.

/// The size of a message's text, in bytes of UTF-8.
pub const MAX_TEXT_BYTES: usize = 64 * 1024;
/// The posts in one page.
pub const MAX_PAGE_POST_COUNT: usize = 1000;
/// A page ends early, with more to follow, once its text reaches this size.
pub const MAX_PAGE_TEXT_BYTES: usize = 8 << 20;
/// A longer display name is truncated when shown.
pub const MAX_SHOWN_NAME_CHARACTERS: usize = 100;
/// The shortest ID prefix that selects a post, feed, identity or key.
pub const MIN_PREFIX_LENGTH: usize = 4;

/// How far back a revoked signer's changes are listed by default.
pub const CHANGE_REVIEW_PERIOD: std::time::Duration = std::time::Duration::from_hours(7 * 24);

/// A batch of events ends once its text reaches this size, which bounds what a stalled stream holds.
pub(super) const MAX_EVENT_BATCH_TEXT_BYTES: usize = 128 << 10;
/// Many streams get smaller batches, which share this size. Each still gets one event at a time.
pub(super) const MAX_STREAM_TEXT_BYTES: usize = 2 << 20;
/// How long a stream waits for the texts of one download.
pub(super) const MAX_TEXT_WAIT: std::time::Duration = std::time::Duration::from_secs(2);
/// How long the event of a message waits for its key, and how many of a feed's events may wait.
pub(super) const MAX_EVENT_DEFERRAL: std::time::Duration = std::time::Duration::from_secs(7);
pub(super) const MAX_DEFERRED_EVENTS: usize = 256;
/// The posts that one read loads, which bounds the memory for their bodies.
pub(super) const READ_CHUNK_POST_COUNT: usize = 128;
/// The edits that are tried in place of an unreadable winner, before the original text is.
pub(super) const MAX_EARLIER_EDIT_COUNT: usize = 32;
pub(super) const MAX_CACHED_OUTCOME_COUNT: usize = 4096;
/// The ancestors, the descendants and the concurrent posts, each, in a post's neighborhood.
pub(super) const NEIGHBOR_COUNT: usize = 6;
/// The log entries on each side of a post that are searched for its neighborhood.
pub(super) const NEIGHBOR_SEARCH_LENGTH: u32 = 100_000;
/// The most deletions of feeds that an event cursor remembers. It records only those that happened while it was behind.
pub const MAX_CURSOR_DELETION_COUNT: usize = 64;
/// The own deleted or removed posts of which a device remembers that a page has listed them.
pub const MAX_SHOWN_ERASURE_COUNT: usize = 16_384;
/// The size of a search query, in bytes of UTF-8.
pub const MAX_QUERY_BYTES: usize = 256;
/// The keys to which one report is sealed.
pub const MAX_SEALED_RECIPIENTS: usize = 256;
/// One read stops retrying the annotations without a body or a key after this many failures in a row.
pub(super) const MAX_UNREADABLE_RETRY_COUNT: usize = 512;
/// The UTF-8 bytes of a report's reason.
pub const MAX_REASON_BYTES: usize = 1000;
/// The open reports that a list has, and those of them by one person.
pub const MAX_LISTED_REPORTS: usize = 200;
pub const MAX_LISTED_REPORTS_PER_PERSON: usize = 20;
/// The reports whose targets are kept in memory.
pub(super) const MAX_CACHED_REPORT_COUNT: usize = 16_384;
/// The removals that a purge signs for one commit.
pub(super) const PURGE_BATCH_POST_COUNT: usize = 512;
/// How long a device goes on removing the posts of a purged member that arrive late.
pub const PURGE_LIFETIME: std::time::Duration = std::time::Duration::from_hours(30 * 24);
/// The purged posts that one page skips. It shows further ones as removed. The search for a feed's last post skips as many.
pub const MAX_SKIPPED_POST_COUNT: usize = 50_000;
/// The requests for a conversation or to follow that a list has.
pub const MAX_LISTED_REQUESTS: usize = 200;
/// The conversations of one sender that one answer covers. Further ones stay a request.
pub(super) const MAX_ANSWERED_REQUESTS: usize = 16;
/// The keys of one person to which a request is sealed, and with which a reader tries it.
pub(super) const MAX_REQUEST_ENVELOPES: usize = 8;
/// The mentions of one post that count, and the people whom it notifies.
pub const MAX_MENTIONS: usize = 16;
/// The notifications in one list, and the newest unread messages of each feed that it examines without an index.
pub const MAX_NOTIFICATION_COUNT: usize = 200;
/// The UTF-8 bytes of a reaction's emoji.
pub const MAX_EMOJI_BYTES: usize = 40;
/// The distinct emoji that a post shows.
pub const MAX_SHOWN_REACTIONS: usize = 20;
pub const MAX_PINNED_POSTS: usize = 20;
/// The UTF-8 bytes of a feed's description.
pub const MAX_DESCRIPTION_BYTES: usize = 4096;
