//! The operator's side: the files of a network, and the commands that change and inspect it.

mod address;
mod blockers;
mod changes;
mod client;
mod compaction;
mod directory;
mod entries;
mod keys;
mod pending_key;
mod policy;
mod provisional;
mod readmission;
mod reissue;
mod sole_holders;
mod status;

use std::path::PathBuf;

use tangle_core::{PublicKey, RosterError, TangleId};
use tangle_net::NetError;

pub use self::address::{RelayAddress, parse_weight};
pub use self::blockers::StopBlocker;
pub use self::client::query_relays;
pub use self::directory::NetworkDirectory;
pub use self::keys::KeyRole;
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
    #[error(
        "no relay answered this command; `tangle network status` shows whether they run, are upgraded and accept this directory's key"
    )]
    NoPolicyAnswer,
    #[error(
        "{0:?} is neither a full ID nor at least the first 10 characters of one that a reachable relay stores; \
         `tangle status --json` and `tangle feed show` print full IDs"
    )]
    UnknownId(String),
    #[error("several IDs start with {0:?}; `tangle status --json` and `tangle feed show` print full IDs")]
    AmbiguousId(String),
    #[error(
        "only one relay has stored the decision, so it would be lost with that relay's disk; it applies there and \
         spreads from there, but repeat the command once more relays run"
    )]
    SingleDecisionCopy,
    #[error(
        "the relays have refused at least one of the decisions: they keep decisions about at most {} identities and \
         feeds; `tangle network policy` shows which apply",
        crate::limits::MAX_DECISIONS
    )]
    TooManyDecisions,
    #[error(
        "no relay has confirmed that the decision is on its disk, but it may apply all the same; check with `tangle \
         network status` that the relays can write, and repeat the command"
    )]
    UnconfirmedDecision,
    #[error(
        "only {answer_count} relays have listed their decisions, and signing those again needs {required_count}; start \
         or remove the other relays"
    )]
    IncompleteDecisions { answer_count: usize, required_count: usize },
    #[error(
        "`tangle network create-key` was interrupted, so the previous key may still work; repeat it with --output-dir \
         {0}, or delete that directory if `tangle network keys` does not list its key"
    )]
    InterruptedKeyCreation(PathBuf),
    #[error(
        "no roster of this directory has listed a relay with the address or key {0:?}; copy roster.toml from a \
         network directory that knows it"
    )]
    UnknownFormerRelay(String),
    #[error("several relays have had the address {address}; name yours by its key, one of {keys}")]
    ReusedAddress { address: String, keys: String },
    #[error(
        "only {reachable_count} of the {relay_count} named relays answered, so nothing was changed; start most of them"
    )]
    NamedRelaysUnreachable { reachable_count: usize, relay_count: usize },
    #[error("{0} is a feed and no identity, so nothing was changed; `tangle feed members` prints identities' IDs")]
    NotAnIdentity(TangleId),
    #[error("{0} is an identity and no feed, so nothing was changed; use `block identity` for it")]
    NotAFeed(TangleId),
    #[error("the relays did not read {0} in time, so nothing was changed; repeat the command")]
    UnreadableTangle(TangleId),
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
    #[error("other commands keep changing the roster, so this one has changed nothing; run it again")]
    ConcurrentChange,
    #[error(
        "only {reachable_count} of {relay_count} relays answered, and a roster change needs a majority; start more \
         relays, or use `remove-relay --force --without-majority` if the others are lost for good"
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
    #[error(
        "the fleet log has not committed roster {0}, but may still do so; check with `tangle network status` before you repeat the command"
    )]
    NotCommitted(u64),
    #[error("the relay {0} runs a release without weights and further keys; upgrade all relays first")]
    OutdatedRelay(String),
    #[error("this directory has a read-only key; use the operator's network directory")]
    ReadOnlyKey,
    #[error(
        "the roster does not name this directory's key, which was replaced or removed; use the directory of a present key"
    )]
    RevokedKey,
    #[error("only the backup key can replace the operator key or itself; pass its directory as --network-dir")]
    BackupKeyNeeded,
    #[error("the roster has no read-only key {0}; `tangle network keys` lists the keys")]
    UnknownStatusKey(PublicKey),
    #[error("the roster has the key {0} already; each relay needs its own, from `tangle relay init`")]
    RepeatedKey(PublicKey),
    #[error("the relay with the key {0} was removed, and no key returns; make a new one with `tangle relay init`")]
    RemovedKey(PublicKey),
    #[error("{} already exists, and may have the key of a relay; use another file", .0.display())]
    ConfigExists(PathBuf),
    #[error("the relay {0} is not draining; its removal was never started, or was cancelled")]
    NotDraining(String),
}
