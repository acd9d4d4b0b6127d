//! Limits of the post format and its encodings. Changing a post limit changes the format version.

/// Maximum number of parents of a post.
pub const MAX_PARENTS: usize = 256;
/// Maximum number of identity-log links of a post.
pub const MAX_LINKS: usize = 4096;
/// Maximum number of keys or identities that one post names.
pub const MAX_SUBJECTS: usize = 1024;
/// Maximum number of feeds in the scope of an app key.
pub const MAX_SCOPE_FEEDS: usize = 256;
/// Maximum size of a post's body.
pub const MAX_BODY_BYTES: usize = 128 * 1024;
/// Maximum number of grants along a `role_proof` chain.
pub const MAX_PROOF_CHAIN_LENGTH: usize = 64;

/// Maximum number of identities in the `seniors` of a grant of format 2.
pub const MAX_SENIORS: usize = 64;
/// Maximum numbers of entries in the two seen lists of a post of format 2.
pub const MAX_KEPT_IDS: usize = 4096;
pub const MAX_SPANS: usize = 1024;
/// Maximum size of the body of a post with an entry in those lists. It keeps the post within `MAX_ENCODED_POST_BYTES`.
pub const MAX_LISTING_BODY_BYTES: usize = 8 * 1024;

/// Maximum size of a [`ClearBody`](crate::ClearBody).
pub const MAX_CLEAR_BODY_BYTES: usize = 256;
/// Maximum numbers of extra parts of a post.
pub const MAX_ADDRESSED_PARTS: usize = 65_536;
pub const MAX_ON_DEMAND_PARTS: usize = 2048;
/// Maximum size of a post's common part. It holds the largest body with an encryption's overhead.
pub const MAX_PART_BYTES: usize = MAX_BODY_BYTES + 1024;
/// Maximum number of files that are attached to one message.
pub const MAX_ATTACHMENTS: usize = 32;
/// Maximum total size of those files.
pub const MAX_ATTACHMENT_BYTES: usize = 100 << 20;
/// Maximum size of an attachment's name, and of its media type.
pub const MAX_ATTACHMENT_NAME_BYTES: usize = 255;
/// Maximum size of the extra parts in one slice.
pub const MAX_SLICE_DATA_BYTES: usize = 256 * 1024;

/// Upper bound on the bytes that the stream codec writes for one post, without its parts.
pub const MAX_ENCODED_POST_BYTES: usize = 320 * 1024;
/// Number of recent IDs and keys that a post stream can refer to.
pub const STREAM_VALUE_WINDOW: usize = 65_536;
/// Number of recent authors that a post stream can refer to.
pub const STREAM_AUTHOR_WINDOW: usize = 16_384;

/// Maximum number of earlier epochs that one epoch encrypts. Later epochs encrypt the rest.
pub const MAX_EPOCH_LINKS: usize = 128;
/// Maximum number of envelopes for one member in one post. The member's other app keys request theirs.
pub const MAX_MEMBER_ENVELOPES: usize = 32;
/// Maximum number of envelopes with a key's hint that it tries in one post.
pub const MAX_ENVELOPE_TRIALS: usize = 4;

/// Maximum number of relays in a roster.
pub const MAX_ROSTER_RELAYS: usize = 4096;

/// The weight of a relay that was given none. By convention a weight is a disk size in GB.
pub const DEFAULT_RELAY_WEIGHT: u32 = 1000;

/// Maximum weight of a relay.
pub const MAX_RELAY_WEIGHT: u32 = 1_000_000;

/// Maximum number of removed relays that a roster records.
pub const MAX_REMOVED_RELAYS: usize = 512;

/// Maximum number of read-only keys in a roster.
pub const MAX_STATUS_KEYS: usize = 256;

/// Maximum number of times that a network's operator key or backup key is replaced.
pub const MAX_KEY_CHANGES: usize = 128;
/// The roster versions that each key change adds. A reissue's, 1,024 times the Unix time in seconds, fit until the year 2514.
pub const ROSTER_VERSIONS_PER_KEY_CHANGE: u64 = 1 << 44;
/// Maximum length of a relay's address or zone name.
pub const MAX_RELAY_FIELD_BYTES: usize = 300;
/// Maximum length of a ticket's text. A contact ticket carries a whole identity log.
pub const MAX_TICKET_BYTES: usize = 16 * 1024 * 1024;

/// Number of rejections that a graph remembers. A forgotten post is authorized again if it returns.
pub const MAX_REMEMBERED_REJECTIONS: usize = 16_384;
/// Number of parents up to which an honest device adds a sample of a feed's heads to a post.
pub const SAMPLED_PARENT_COUNT: usize = 8;
/// What one appointee of the owner and its own appointees can add to the past of a sparse post, in units of about 256 bytes. It
/// applies separately to revocations, key revocations and a summary.
pub const CITATION_BUDGET: usize = 512;
/// The same for the owner's live keys.
pub const OWNER_CITATION_BUDGET: usize = 16 * CITATION_BUDGET;
/// The greatest sum of the pasts, in posts, of the candidates for one such budget. The candidates with larger pasts are not cited.
pub const MAX_MEASURED_POSTS: usize = 1 << 20;
/// Memory for the cached causal pasts that decide the `concurrent_with_revocation` label, per graph.
pub const MAX_PAST_CACHE_BYTES: usize = 1024 * 1024;
