//! The bounds and delays of the fleet log.

use std::time::Duration;

pub(crate) const MAX_VOTERS: usize = 7;
/// The voters to which a group shrinks while its available relays are a bare quorum.
pub(crate) const MIN_REDUCED_VOTERS: usize = 3;
/// The Raft ticks in one timeout of a peer connection. The leader sends a heartbeat in each.
pub(crate) const TICKS_PER_PEER_TIMEOUT: u32 = 8;
/// The ticks without a leader after which a voter grants votes. In each further tick, the next in rank starts an election.
/// It then ends before the connections to a silent leader time out, so the leader's loss delays no exclusion.
pub(crate) const ELECTION_TICKS: usize = 4;
/// The factor to which repeated elections stretch that timeout.
pub(crate) const MAX_TIMEOUT_FACTOR: usize = 64;
/// The election timeouts under one leader after which the factor halves.
pub(crate) const STABLE_TIMEOUT_COUNT: usize = 4;
/// The delay of the next tick after the connection to the leader has ended, in which the other voters notice that too.
pub(crate) const LEADER_LOSS_DELAY: Duration = Duration::from_millis(50);
/// How long a relay stays included that cannot write or has yet to join the log. A disconnected one is excluded at once.
pub(crate) const EXCLUSION_DELAY: Duration = Duration::from_millis(500);
/// How long a relay expects the exclusion of one that it has lost: without a reachable quorum, for an election among
/// voters that it does not know, and with one, also for a voter that has just started.
pub(crate) const MIN_EXCLUSION_WAIT: Duration = Duration::from_millis(750);
pub(crate) const MAX_EXCLUSION_WAIT: Duration = Duration::from_secs(4);
/// How long two included relays may lack a connection before one of them is excluded.
pub(crate) const CUT_LINK_DELAY: Duration = Duration::from_secs(5);
/// The log excludes at most one in this many relays for a lack of CPU.
pub(crate) const RELAYS_PER_STARVED_EXCLUSION: usize = 20;
pub(crate) const VOTER_REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
/// The period in which a relay's exclusions delay its next inclusion.
pub(crate) const FLAP_WINDOW: Duration = Duration::from_secs(3600);
/// The exclusions in that period that cause no delay. The next causes the minimum, and each further one doubles it.
pub(crate) const UNDAMPED_EXCLUSION_COUNT: usize = 3;
pub(crate) const MIN_INCLUSION_DELAY: Duration = Duration::from_secs(5);
pub(crate) const MAX_INCLUSION_DELAY: Duration = Duration::from_secs(600);
/// With this many memberships since the last checkpoint, inclusions share one view in each interval. Each new membership
/// starts the wait for the checkpoint again.
pub(crate) const STALLED_MEMBERSHIP_COUNT: usize = 8;
pub(crate) const STALLED_INCLUSION_INTERVAL: Duration = Duration::from_secs(10);
/// With this many memberships since the last checkpoint, no store is included that no acting set needs.
pub(crate) const MAX_PENDING_MEMBERSHIPS: usize = 1024;
/// How long the conditions for a new log must hold, unless every relay takes part.
pub(crate) const FOUNDING_DELAY: Duration = Duration::from_millis(750);
/// How long most relays of a new network wait for the others before they start the log without them.
pub(crate) const PARTIAL_FOUNDING_DELAY: Duration = Duration::from_secs(2);
/// How long all relays may be connected without a leader before the log is replaced. A voter that has missed its own
/// removal believes in a quorum that does not exist.
pub(crate) const LEADERLESS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an operator's request for a recovery or a bootstrap stays valid.
pub(crate) const OPERATOR_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A relay that lacks more views gets the whole history.
pub(crate) const MAX_RECENT_CHANGES: usize = 16;
/// The replaced logs whose stores keep their IDs when they return.
pub(crate) const MAX_ANCESTOR_LOGS: usize = 16;
/// A store that loses its last commit more often before a checkpoint counts as destroyed.
pub(crate) const MAX_TRUNCATIONS: usize = 4;
/// The least time between two attempts to transfer the leadership. No view is proposed during one.
pub(crate) const LEADERSHIP_TRANSFER_INTERVAL: Duration = Duration::from_secs(3);
/// The Raft messages that wait for a write.
pub(crate) const MAX_HELD_MESSAGES: usize = 256;
