//! The membership of a fleet of relays, without I/O. `docs/specification/fleet-log.md` describes the design.
//!
//! A [`History`] is the sequence of views that the fleet log has ordered. [`Intervals`] is that history for one tangle,
//! and has the rule: which stores are complete, which saves count, and which reads are current. [`FleetLog`] is one relay's
//! part in ordering and learning the views.

mod encoding;
mod group;
mod history;
mod limits;
mod log;
mod membership;
mod message;
mod rule;
mod unobserved;

pub use history::{Change, History};
pub use log::{FleetLog, FleetStatus, LocalState, get_max_starved_count};
pub use membership::{Member, Membership, StoreId};
pub use message::{Adoption, FleetMessage, LogId, Origin, Position};
pub use rule::{Intervals, SourceCopy, Stamp, is_save_counted};
