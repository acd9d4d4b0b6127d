//! Asking another home of a tangle to vote on each read, while the `Open` is on its way to the serving one.
//!
//! One vote suffices if both homes are healthy. The serving home asks the others itself if that vote is late.

use std::collections::{BTreeMap, BTreeSet};

use tangle_core::{PublicKey, TangleId};

use crate::context::Context;
use crate::limits::BATCH_TANGLES;
use crate::mesh::{Mesh, Voters};
use crate::placement::{RelayId, RelaySet};
use crate::replication::{Ballot, RepairMessage};

/// The serving home, and the read.
type Request = (PublicKey, TangleId, Ballot);

#[derive(Default)]
pub(super) struct VoteRequests {
    requests: BTreeMap<RelayId, Vec<Request>>,
    /// The requests that need any one of the paired relays.
    unassigned: Vec<(Request, RelaySet)>,
    /// The relays that have been sent an `Open` since the last flush.
    servers: BTreeSet<RelayId>,
}

impl VoteRequests {
    /// Queues the requests for the read on the channel `channel_number` to `server`.
    pub fn add_read(
        &mut self,
        mesh: &Mesh,
        (tangle, homes): (&TangleId, &[RelayId]),
        (server, channel_number): (RelayId, u64),
    ) {
        let Some(peer_connection) = mesh.get_connection(server).filter(|_| homes != [server]) else { return };
        let request = (mesh.get_key(server), *tangle, Ballot::Read(peer_connection.get_read_id(channel_number)));
        self.servers.insert(server);
        match mesh.choose_voters(server, &tangle.0, homes) {
            Voters::AnyOf(voters) => self.unassigned.push((request, voters)),
            Voters::AllOf(voters) => {
                voters.iter().for_each(|&home| self.requests.entry(home).or_default().push(request))
            }
        }
    }

    pub fn send_requests(&mut self, context: &mut Context) {
        let servers = std::mem::take(&mut self.servers);
        for (request, voters) in self.unassigned.drain(..) {
            let needs_write = |voter: &RelayId| !servers.contains(voter) && !self.requests.contains_key(voter);
            let voter = voters.into_iter().min_by_key(|voter| (*voter != RelayId::LOCAL, needs_write(voter)));
            self.requests.entry(voter.expect("a request has a healthy voter")).or_default().push(request);
        }
        for (home, requests) in std::mem::take(&mut self.requests) {
            for chunk in requests.chunks(BATCH_TANGLES) {
                context.send_repair_message(home, RepairMessage::ForwardVotes(chunk.to_vec()));
            }
        }
    }
}
