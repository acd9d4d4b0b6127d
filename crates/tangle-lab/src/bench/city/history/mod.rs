//! The history of a sample of the feeds, for `tangle-lab check`.
//!
//! `sample` chooses the feeds, `recorder` records a host's calls on them, `packing` makes that small enough to copy
//! from a thousand hosts, and `assembly` joins the hosts' parts with what the plan knows.

mod assembly;
mod packing;
mod recorder;
mod sample;

pub use assembly::{HistorySummary, write_history};
pub use recorder::HistoryRecorder;
pub use sample::{Sample, SampleSize};
