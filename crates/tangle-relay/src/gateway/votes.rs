//! Asking the other homes of a tangle to vote on each read, while the `Open` is on its way to the serving one.

use std::collections::BTreeMap;

use tangle_core::{PublicKey, TangleId};

use crate::context::Context;
use crate::limits::BATCH_TANGLES;
use crate::mesh::Mesh;
use crate::placement::RelayId;
use crate::replication::{Ballot, RepairMessage};

#[derive(Default)]
pub(super) struct VoteRequests {
    requests: BTreeMap<RelayId, Vec<(PublicKey, TangleId, Ballot)>>,
}

impl VoteRequests {
    /// Queues the requests for the read on the channel `channel_number` to `server`.
    pub fn add_read(
        &mut self,
        mesh: &Mesh,
        (tangle, homes): (&TangleId, &[RelayId]),
        (server, channel_number): (RelayId, u64),
    ) {
        let Some(peer_connection) = mesh.get_connection(server) else { return };
        let request = (mesh.get_key(server), *tangle, Ballot::Read(peer_connection.get_read_id(channel_number)));
        let voters = || homes.iter().copied().filter(|&home| home != server);
        let is_fast = |home| {
            mesh.is_available(home)
                && mesh.is_included(home)
                && mesh.get_health(home).is_caught_up
                && !mesh.is_avoided(home)
        };
        let has_fast_voter = voters().any(is_fast);
        for home in voters().filter(|&home| !has_fast_voter || !mesh.is_avoided(home)) {
            self.requests.entry(home).or_default().push(request);
        }
    }

    pub fn send_requests(&mut self, context: &mut Context) {
        for (home, requests) in std::mem::take(&mut self.requests) {
            for chunk in requests.chunks(BATCH_TANGLES) {
                context.send_repair_message(home, RepairMessage::ForwardVotes(chunk.to_vec()));
            }
        }
    }
}
