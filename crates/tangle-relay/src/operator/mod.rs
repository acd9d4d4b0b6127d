//! The operator's side: the files of a network, and the commands that change and inspect it.

mod client;
mod directory;
mod provisional;
mod reissue;
mod status;

use std::path::PathBuf;

use tangle_core::RosterError;
use tangle_net::NetError;

pub use self::client::query_relays;
pub use self::directory::{NetworkDirectory, RelayAddress};
pub use self::provisional::{CERTIFICATE_LIFETIME, ProvisionalRelay};
pub use self::status::{FleetLogStatus, NetworkStatus, RelayReport};
use crate::ConfigError;

#[derive(Debug, thiserror::Error)]
pub enum OperatorError {
    #[error(transparent)]
    File(#[from] ConfigError),
    #[error(transparent)]
    Roster(#[from] RosterError),
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("{} already exists, and may belong to a running network; use another directory", .0.display())]
    AlreadyExists(PathBuf),
    #[error("the roster would have the address {0} twice")]
    RepeatedAddress(String),
    #[error("the roster has no relay with the address or key {0:?}; `tangle network status` lists them")]
    UnknownRelay(String),
    #[error("{0} names several relays; use a whole key from `network status --json`")]
    AmbiguousRelay(String),
    #[error("a network needs two relays in service to save a post; add another relay first")]
    TooFewRelays,
    #[error("no relay of the roster answered; start the relays, or check the network")]
    Unreachable,
    #[error(
        "without this relay, fewer than two reachable relays could save posts; start or add another relay first, or pass --force"
    )]
    WouldStopSaving,
    #[error("another command is changing the roster, so this one has changed nothing; run it again in 20 s")]
    ConcurrentChange,
    #[error(
        "only {reachable_count} of {relay_count} relays answered, and a roster change needs a majority; start more \
         relays, or pass --without-majority if the others are lost for good"
    )]
    NoMajority { reachable_count: usize, relay_count: usize },
    #[error("roster {0} is signed, but has not reached a majority; start more relays, and run `tangle network status`")]
    NotDistributed(u64),
    #[error(
        "devices have the newer roster {0}, which this directory and the reachable relays lack, so their feeds are not \
         current; use a network directory or start a relay that has it, or run `tangle network reissue-roster` if it is lost"
    )]
    LostRoster(u64),
    #[error(
        "there are two rosters: a relay has a roster {0} that lacks changes of this directory; run `tangle network \
         reissue-roster` to keep this directory's relays, or use the network directory that signed the other roster"
    )]
    ForkedRoster(u64),
    #[error(
        "the reissued roster would {0}; pass --force or, if the other roster has a higher version, repeat this \
         directory's removals in the network directory that signed it"
    )]
    UnsafeReissue(String),
    #[error("the relay {0} is unreachable, and must answer to return to service; start it first")]
    DrainingRelayUnreachable(String),
    #[error("the relay {0} is not draining; its removal was never started, or was cancelled")]
    NotDraining(String),
}
