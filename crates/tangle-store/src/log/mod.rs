//! The checksummed append-only log and its index. `docs/storage.md` gives the byte layout.
//!
//! This layer knows tangles by number and treats posts as opaque bytes.

pub(crate) mod compaction;
pub(crate) mod frame;
pub(crate) mod index;
pub(crate) mod record;
pub(crate) mod recovery;
pub(crate) mod scrub;
pub(crate) mod snapshot;
pub(crate) mod writer;
