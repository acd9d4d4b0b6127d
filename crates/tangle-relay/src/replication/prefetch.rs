//! Loads the state of several tangles into the CPU cache, ahead of their reads and votes. See [`PrefetchBatch`].

use tangle_core::{PREFETCH_COUNT, PrefetchBatch, PublicKey, TangleId};

use super::Replication;
use super::message::Ballot;
use super::reads::StampedVote;
use crate::context::Context;
use crate::placement::RelayId;

impl Replication {
    pub fn prefetch_states(&self, tangles: &PrefetchBatch<TangleId>) {
        self.tangles.prefetch_states(tangles);
    }

    pub(super) fn forward_votes(&mut self, context: &mut Context, requests: &[(PublicKey, TangleId, Ballot)]) {
        for batch in requests.chunks(PREFETCH_COUNT) {
            if batch.len() > 1 {
                let tangles = PrefetchBatch::from_iter(batch.iter().map(|(_, tangle, _)| *tangle));
                self.prefetch_states(&tangles);
                context.engine.get_store().prefetch_checkpoints(&tangles);
                let find_channel = |(key, tangle, _): &(_, _, _)| {
                    self.tangles.find_state(tangle)?.get_channel(context.mesh.find_listed_relay(key)?)
                };
                context.engine.prefetch_channels(&batch.iter().filter_map(find_channel).collect());
            }
            batch.iter().for_each(|(key, tangle, ballot)| self.forward_vote(context, key, tangle, *ballot));
        }
    }

    pub(super) fn handle_votes(&mut self, context: &mut Context, voter: RelayId, votes: &[StampedVote]) {
        for batch in votes.chunks(PREFETCH_COUNT) {
            if batch.len() > 1 {
                let tangles = PrefetchBatch::from_iter(batch.iter().map(|(vote, _)| vote.tangle));
                self.prefetch_states(&tangles);
                context.engine.get_store().prefetch_tangles(&tangles);
                context.engine.prefetch_groups(&tangles);
                let channels = batch.iter().filter_map(|(vote, _)| self.reads.find_channel(vote.ballot));
                context.engine.prefetch_channels(&channels.collect());
            }
            batch.iter().for_each(|vote| self.handle_vote(context, voter, vote.clone()));
        }
    }
}
