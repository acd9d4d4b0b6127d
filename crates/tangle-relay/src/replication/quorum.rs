//! Quorum reads: a device is told `is_current` only once its home has what a second home had after the read began.
//!
//! The gateway asks the other homes to vote while it passes the `Open` on, so the votes arrive half a round trip after
//! it, and the posts do not wait for them. A vote counts once its log is committed here, with the texts that the
//! voter has.

use tangle_core::{PublicKey, TangleId};
use tangle_sync::{AcceptOptions, ChannelId, Features, Open, Reader, Readiness, Salt};

use super::Replication;
use super::inventory::has_prefix;
use super::message::{Ballot, ChannelOffset, Currentness, Vote};
use crate::context::Context;
use crate::limits::{MAX_PENDING_VOTES, SYNCING_TIMEOUT, VOTE_RETRY_DELAY};
use crate::mesh::{CachedHomes, Mesh};
use crate::placement::{RelayId, RelaySet};

impl Replication {
    /// Answers a device's `Open`, which the gateway `relay` has passed on.
    pub fn accept_read(
        &mut self,
        context: &mut Context,
        (relay, channel): (RelayId, ChannelId),
        open: &Open,
        (reader, salt, gateway_features): (Reader, Salt, Features),
    ) {
        let Some(id) =
            context.mesh.get_connection(relay).map(|peer_connection| peer_connection.get_read_id(channel.number))
        else {
            return;
        };
        let (tangle, local_readiness) = (open.tangle, self.prepare_to_serve(context, &open.tangle));
        // An unconfirmed key gets no posts of a feed, so its device must not call that feed current.
        let is_read = !matches!(&reader, Reader::UnconfirmedKey(principal) if principal.identity != tangle);
        let readiness = local_readiness.min(match local_readiness {
            Readiness::Current if is_read => Readiness::Unconfirmed,
            _ => Readiness::Stale,
        });
        let options = AcceptOptions { tangle, reader, salt, gateway_features: Some(gateway_features), readiness };
        if context.engine.accept_channel(context.io, channel, open, options) && is_read {
            let votes = self.reads.add_read(context.now.monotonic, &tangle, (channel, id), local_readiness);
            votes.into_iter().for_each(|(voter, vote)| self.handle_vote(context, voter, vote));
            // The gateway has asked only the homes.
            if let (voters, true) = self.list_voters(context.mesh, &tangle) {
                for voter in voters.into_iter().filter(|&voter| voter != RelayId::LOCAL) {
                    self.outbox.get_batch(voter).vote_requests.push((tangle, Ballot::Read(id)));
                }
            }
            self.update_read(context, &tangle, channel);
        }
    }

    pub(super) fn forward_vote(&mut self, context: &mut Context, key: &PublicKey, tangle: &TangleId, ballot: Ballot) {
        if let Some(server) = context.mesh.find_listed_relay(key).filter(|&relay| relay != RelayId::LOCAL) {
            self.send_vote(context, server, tangle, ballot);
        }
    }

    pub(super) fn send_vote(&mut self, context: &mut Context, server: RelayId, tangle: &TangleId, ballot: Ballot) {
        let store = context.engine.get_store_mut();
        // The server asks again while the checkpoint is being loaded.
        let std::task::Poll::Ready(Ok(checkpoint)) = store.try_read(|store| store.get_durable_checkpoint(tangle))
        else {
            return;
        };
        let currentness = if store.is_damaged(tangle) {
            Currentness::Unknown
        } else if self.is_copy_current(context.mesh, tangle) {
            Currentness::Current
        } else {
            self.find_retained_partner(context.mesh, tangle).map_or(Currentness::Unknown, |_| Currentness::OtherRoster)
        };
        let channel = self.tangles.find_state(tangle).and_then(|state| state.get_channel(server));
        let offset = channel.and_then(|channel| {
            let sent_bytes = context.engine.get_stream_offsets(channel).filter(|found| found.has_sent_log)?.sent_bytes;
            Some(ChannelOffset { is_opener: channel.is_opener, channel_number: channel.number, sent_bytes })
        });
        let (count, digest) = (checkpoint.count, checkpoint.digest);
        self.outbox.get_batch(server).votes.push(Vote { tangle: *tangle, ballot, count, digest, offset, currentness });
    }

    pub(super) fn handle_vote(&mut self, context: &mut Context, voter: RelayId, mut vote: Vote) {
        let tangle = vote.tangle;
        if self.reads.list_channels(&tangle, vote.ballot).is_empty() {
            return self.reads.keep_early_vote(voter, vote);
        }
        if self.count_vote(context, voter, &vote) {
            return;
        }
        // The first transfer of a channel that is opened now includes the voter's log.
        if let Some(channel) = self.open_channel(context, &tangle, voter, None) {
            vote.offset = Some(ChannelOffset { is_opener: false, channel_number: channel.number, sent_bytes: 0 });
        }
        if let Some(reads) = self.reads.find_reads(&tangle) {
            // The oldest votes stay, since this relay reaches their logs first.
            reads.pending_votes.truncate(MAX_PENDING_VOTES - 1);
            reads.pending_votes.push((voter, vote));
        }
    }

    /// Applies `vote` to its reads if its log is committed here, and tells whether it did.
    fn count_vote(&mut self, context: &mut Context, voter: RelayId, vote: &Vote) -> bool {
        let tangle = &vote.tangle;
        if self.ingest_barriers.contains_key(tangle) {
            return false;
        }
        let replica = self.tangles.find_state(tangle).and_then(|state| state.find_replica(voter));
        let channel = replica.filter(|replica| replica.is_synced).and_then(|replica| replica.channel);
        let is_received = channel.zip(vote.offset).is_some_and(|(channel, offset)| {
            (!channel.is_opener, channel.number) == (offset.is_opener, offset.channel_number)
                && context
                    .engine
                    .get_stream_offsets(channel)
                    .is_some_and(|own| own.committed_bytes >= offset.sent_bytes)
        });
        if !is_received && !has_prefix(context.engine.get_store_mut(), tangle, vote.count, &vote.digest) {
            return false;
        }
        if replica.is_some_and(|replica| replica.awaits_required_content(context.engine, tangle)) {
            return false;
        }
        for channel in self.reads.list_channels(tangle, vote.ballot) {
            if let Some(read) = self.reads.find_reads(tangle).and_then(|found| found.reads.get_mut(&channel)) {
                read.add_voter(voter, vote.currentness);
                self.update_read(context, tangle, channel);
            }
        }
        true
    }

    /// Counts the pending votes whose logs a commit has completed.
    pub(super) fn count_pending_votes(&mut self, context: &mut Context, tangle: &TangleId) {
        let Some(reads) = self.reads.find_reads(tangle) else { return };
        let mut votes = std::mem::take(&mut reads.pending_votes);
        votes.retain(|(voter, vote)| {
            let is_awaited =
                matches!(vote.ballot, Ballot::UpTo(_)) || !self.reads.list_channels(tangle, vote.ballot).is_empty();
            is_awaited && !self.count_vote(context, *voter, vote)
        });
        if let Some(reads) = self.reads.find_reads(tangle) {
            reads.pending_votes = votes;
        }
    }

    /// Asks `voter` again once the channel to it is synced, so that its vote names an offset in that channel.
    pub(super) fn renew_votes(&mut self, context: &mut Context, voter: RelayId, tangle: &TangleId) {
        self.count_pending_votes(context, tangle);
        let Some(votes) = self.reads.find_reads(tangle).map(|reads| &mut reads.pending_votes) else { return };
        if votes.extract_if(.., |(relay, _)| *relay == voter).count() > 0 {
            self.outbox.get_batch(voter).vote_requests.push((*tangle, self.reads.get_ballot()));
        }
    }

    /// Returns the relays of which a read needs a quorum, and whether substitutes are among them.
    pub(super) fn list_voters(&mut self, mesh: &Mesh, tangle: &TangleId) -> (RelaySet, bool) {
        let mut uncached_homes = CachedHomes::default();
        let cache = self.tangles.find_state_mut(tangle).map_or(&mut uncached_homes, |state| &mut state.homes);
        let homes = RelaySet::from_slice(mesh.get_homes(&tangle.0, cache));
        let is_last_home = homes.iter().all(|&home| home == RelayId::LOCAL || mesh.get_connection(home).is_none());
        match is_last_home && self.covers_partners(mesh, &homes) {
            true => (mesh.list_available(&tangle.0, &mut CachedHomes::default()), true),
            false => (homes, false),
        }
    }

    fn update_read(&mut self, context: &mut Context, tangle: &TangleId, channel: ChannelId) {
        let (mesh, now) = (&*context.mesh, context.now.monotonic);
        let ((voters, _), partner) = (self.list_voters(mesh, tangle), self.find_retained_partner(mesh, tangle));
        let Some(read) = self.reads.find_reads(tangle).and_then(|found| found.reads.get(&channel)) else { return };
        let mut readiness = read.evaluate(&voters, |relay| mesh.get_connection(relay).is_some(), now);
        if partner.is_some_and(|partner| read.has_vote(partner, Currentness::OtherRoster)) {
            readiness = Readiness::Current;
        } else if readiness == Readiness::Current && self.reads.find_invalidated_read(tangle, channel).is_some() {
            readiness = self.prepare_to_serve(context, tangle);
            if let Some(read) = self.reads.find_invalidated_read(tangle, channel) {
                read.local_readiness = readiness;
            }
        }
        if partner.is_some() {
            readiness = readiness.max(Readiness::Unconfirmed);
        }
        context.engine.raise_readiness(context.io, channel, readiness);
        if readiness == Readiness::Current {
            self.reads.remove_read(tangle, channel);
        }
    }

    /// Evaluates all reads of `tangle` again, after raising the readiness of the local copy to `local_readiness`.
    pub(super) fn update_reads(&mut self, context: &mut Context, tangle: &TangleId, local_readiness: Readiness) {
        for read in self.reads.find_reads(tangle).into_iter().flat_map(|found| found.reads.values_mut()) {
            read.local_readiness = read.local_readiness.max(local_readiness);
        }
        for channel in self.reads.list_channels(tangle, self.reads.get_ballot()) {
            self.update_read(context, tangle, channel);
        }
    }

    /// Asks the homes whose votes are overdue. The gateway may have another view or roster, or a vote may be lost.
    pub(super) fn retry_reads(&mut self, context: &mut Context, tangle: &TangleId) {
        self.update_reads(context, tangle, Readiness::Syncing);
        let (ballot, now) = (self.reads.get_ballot(), context.now.monotonic);
        let (voters, _) = self.list_voters(context.mesh, tangle);
        let Some(reads) = self.reads.find_reads(tangle).map(|found| &found.reads) else { return };
        let mut needs_timer = reads.values().any(|read| now < read.start_time + SYNCING_TIMEOUT);
        for &home in voters.iter().filter(|&&home| context.mesh.get_connection(home).is_some()) {
            if reads.values().any(|read| !read.has_voter(home) && now >= read.start_time + VOTE_RETRY_DELAY) {
                self.outbox.get_batch(home).vote_requests.push((*tangle, ballot));
                needs_timer = true;
            }
        }
        if needs_timer {
            self.reads.start_retry_timer(now, tangle);
        }
    }
}
