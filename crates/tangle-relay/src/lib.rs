//! A relay: a gateway for devices, and a home for its share of the tangles. `docs/specification/relays.md` describes
//! the design.
//!
//! [`RelayNode`] holds all protocol logic and does no I/O. A device's frames pass through `gateway` and a peer
//! connection of the `mesh` to `home` and the sync engine of the relay that `placement` selects, and `replication`
//! copies the posts to the other homes. [`RelayServer`] runs the node on real sockets and a real disk, and [`operator`]
//! manages a network.

mod clock;
mod config;
mod context;
mod enrolment;
mod first_start;
mod gateway;
mod grouped_map;
mod home;
mod io;
pub mod limits;
mod loopback;
mod mesh;
mod message;
mod node;
pub mod operator;
mod options;
mod placement;
mod policy;
mod read_batching;
mod replication;
mod revoked_keys;
mod server;
mod shard;
mod slowness;
mod status;
mod values;

pub use config::{ConfigError, RelayConfig};
pub use enrolment::{Enrolment, EnrolmentState};
pub use first_start::consume_first_start_token;
pub use limits::RelayLimits;
pub use node::RelayNode;
pub use options::RelayOptions;
pub use placement::list_homes;
pub use policy::{Decision, DecisionFloor, PolicyList, PolicyStatus, SponsorReport, TableStatus};
pub use replication::mark_run_as_unrecorded;
pub use server::{RelayServer, RunRecord, ServerError, back_up_relay, check_relay, record_run};
pub use shard::{ShardBatch, ShardDriver, ShardNode, ShardReport};
pub use slowness::SlowResource;
pub use status::{Counters, DuplicateRelay, HostStatus, RelayStatus, StatusDetails};
pub use tangle_fleet::{FleetStatus, Stamp, StoreId, is_save_counted};
pub use tangle_sync::is_clock_wrong;
