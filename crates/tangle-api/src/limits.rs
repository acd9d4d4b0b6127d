//! The limits of the HTTP API. Those of text and pages are in [`tangle_device::view::limits`].

use std::time::Duration;

/// The posts in one batch.
pub const MAX_BATCH_POST_COUNT: usize = 1000;
/// The JSON body of a request with a token. A full batch of the longest texts fits.
pub const MAX_BODY_BYTES: usize = 96 << 20;
/// The body of an upload: its files, a text and the form's own headers.
pub const MAX_UPLOAD_BYTES: usize = tangle_core::limits::MAX_ATTACHMENT_BYTES + (1 << 20);
/// The entries of a list in a request. Each list has a lower limit of its own; this one bounds the memory for parsing.
pub const MAX_LIST_LENGTH: usize = 100_000;
/// The JSON body of a request without a token.
pub const MAX_PUBLIC_BODY_BYTES: usize = 1024;
/// A body up to this size is received before its request is handled.
pub const MAX_BUFFERED_BODY_BYTES: usize = 16 << 10;
/// The length of an `Idempotency-Key`.
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;
/// The posts in a page whose request has no `limit`.
pub const DEFAULT_PAGE_POST_COUNT: u32 = 100;
/// How long `?wait=saved` waits without `timeout_s`.
pub const DEFAULT_SAVE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long `?wait=current` waits without `timeout_s`.
pub const DEFAULT_CURRENT_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the code of a web login stays usable.
pub const WEB_LOGIN_LIFETIME: Duration = Duration::from_secs(600);
/// The least time between two `change` events of a stream.
pub const CHANGE_EVENT_INTERVAL: Duration = Duration::from_millis(200);
/// The events of one stream that may await its socket. A larger event waits alone.
pub const MAX_UNSENT_EVENT_BYTES: usize = 32 << 10;
/// How long running requests may delay a shutdown.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);
/// The feeds of a list that have their `last_post`, and the characters of its text.
pub const MAX_PREVIEWED_FEED_COUNT: usize = 200;
pub const MAX_PREVIEW_CHARACTERS: usize = 200;
/// How long an approval waits for its app, and a browser's app for its approval, without `timeout_s`.
pub const DEFAULT_APP_TIMEOUT: Duration = Duration::from_secs(30);
/// The posts in the results of a search without `limit`.
pub const DEFAULT_SEARCH_POST_COUNT: u32 = 20;
