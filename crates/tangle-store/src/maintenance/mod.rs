//! The work of the maintenance lane that is not part of a tree. `store::maintenance` schedules it.

pub(crate) mod compaction;
pub(crate) mod erasure;
pub(crate) mod pack;
pub(crate) mod scrub;
pub(crate) mod selection;
