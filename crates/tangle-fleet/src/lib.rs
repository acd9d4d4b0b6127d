//! The membership of a fleet of relays, without I/O. `docs/relays.md` describes the design.
//!
//! A [`History`] is the sequence of views that the fleet log has ordered. [`Intervals`] is that history for one tangle,
//! and has the rule: which stores are complete, which saves count, and which reads are current.

mod encoding;
mod history;
mod membership;
mod rule;

pub use history::{Change, History};
pub use membership::{Member, Membership, StoreId};
pub use rule::{Intervals, SourceCopy, Stamp, is_save_counted};
