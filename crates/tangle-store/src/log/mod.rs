//! The checksummed records that are the truth of a store. `docs/specification/storage-format.md` gives the byte layout.
//!
//! This layer knows tangles by number and treats posts as opaque bytes.

pub(crate) mod correction;
pub(crate) mod frame;
pub(crate) mod last_segment;
pub(crate) mod reader;
pub(crate) mod record;
pub(crate) mod scanner;
pub(crate) mod sequences;
pub(crate) mod writer;
