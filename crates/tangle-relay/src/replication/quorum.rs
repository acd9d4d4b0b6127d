//! Quorum reads: a device is told `is_current` only once the votes of the acting stores satisfy the rule.
//!
//! The gateway asks another home to vote while it passes the `Open` on, so the vote arrives half a round trip after
//! that, and the posts do not wait for it. A vote counts once its log is committed here, with the texts that the
//! voter has.

use std::task::Poll;
use std::time::Duration;

use smallvec::SmallVec;
use tangle_core::{PublicKey, TangleId};
use tangle_sync::{AcceptOptions, ChannelId, Features, Open, Reader, Readiness, Salt};

use super::Replication;
use super::inventory::has_prefix;
use super::message::{Ballot, ChannelOffset, Currentness, Vote};
use super::reads::{StampedVote, VoteList, VoteRequest};
use crate::context::Context;
use crate::limits::{MAX_PENDING_VOTES, QUORUM_COUNT, SYNCING_TIMEOUT};
use crate::mesh::Mesh;
use crate::placement::RelayId;

const MAX_INSUFFICIENT_VOTE_LISTS: usize = 8;

/// What one pass over the reads of a tangle has computed. A feed that cannot become current has a read for each follower.
#[derive(Default)]
struct Evaluation {
    is_quorum_possible: Option<bool>,
    insufficient_votes: Vec<VoteList>,
}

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
        let (tangle, local_readiness) = (open.tangle, self.prepare_to_serve(context, &open.tangle, true));
        // An unconfirmed key gets no posts of a feed, so its device must not call that feed current.
        let is_read = !matches!(&reader, Reader::UnconfirmedKey(principal) if principal.identity != tangle);
        let readiness =
            if is_read { get_unconfirmed_readiness(local_readiness) } else { local_readiness.min(Readiness::Stale) };
        let options = AcceptOptions { tangle, reader, salt, gateway_features: Some(gateway_features), readiness };
        if context.engine.accept_channel(context.io, channel, open, options) && is_read {
            let votes = self.reads.add_read(
                (context.now.monotonic, context.mesh.fleet.get_history().get_view()),
                &tangle,
                (channel, id),
                (local_readiness, readiness),
            );
            votes.into_iter().for_each(|(voter, vote)| self.handle_vote(context, voter, vote));
            // The gateway has asked only the homes.
            let homes = context.mesh.get_homes(&tangle.0, &mut self.tangles.get_or_add_state(&tangle).homes);
            for voter in
                context.mesh.list_acting_substitutes(&tangle.0, homes).into_iter().filter(|&id| id != RelayId::LOCAL)
            {
                self.outbox.get_batch(voter).vote_requests.push((tangle, Ballot::Read(id)));
            }
            self.update_read(context, &tangle, channel, &mut Evaluation::default());
        }
    }

    pub(super) fn forward_vote(&mut self, context: &mut Context, key: &PublicKey, tangle: &TangleId, ballot: Ballot) {
        if let Some(server) = context.mesh.find_listed_relay(key).filter(|&relay| relay != RelayId::LOCAL) {
            self.send_vote(context, server, tangle, ballot);
        }
    }

    pub(super) fn send_vote(&mut self, context: &mut Context, server: RelayId, tangle: &TangleId, ballot: Ballot) {
        let store = context.engine.get_store_mut();
        let checkpoint = match store.try_read(|store| store.get_durable_checkpoint(tangle)) {
            Poll::Ready(Ok(checkpoint)) => checkpoint,
            Poll::Pending if self.reads.park_vote(tangle, server, ballot) => return,
            Poll::Ready(Err(_)) | Poll::Pending => {
                let is_reported = has_reliable_votes(context.mesh, server) && !matches!(ballot, Ballot::Read(_));
                return self.outbox.get_batch(server).refused_votes.extend(is_reported.then_some((*tangle, ballot)));
            }
        };
        let mut stamp = match ballot {
            Ballot::CompleteView => self.create_complete_view_stamp(context.mesh, server, tangle),
            _ => self.create_vote_stamp(context.mesh, tangle, &self.get_intervals(context.mesh, tangle)).0,
        };
        // The event of the damage may still be queued.
        if store.is_damaged(tangle) {
            (stamp.is_acting, stamp.is_complete) = (false, false);
        }
        let currentness =
            if stamp.is_acting && stamp.is_complete { Currentness::Current } else { Currentness::Unknown };
        let channel = self.tangles.find_state(tangle).and_then(|state| state.get_channel(server));
        let offset = channel.and_then(|channel| {
            let sent_bytes = context.engine.get_stream_offsets(channel).filter(|found| found.has_sent_log)?.sent_bytes;
            Some(ChannelOffset { is_opener: channel.is_opener, channel_number: channel.number, sent_bytes })
        });
        let (count, digest) = (checkpoint.count, checkpoint.digest);
        self.outbox
            .get_batch(server)
            .votes
            .push((Vote { tangle: *tangle, ballot, count, digest, offset, currentness }, stamp));
    }

    pub(super) fn send_parked_votes(&mut self, context: &mut Context, tangle: &TangleId) {
        for (server, ballot) in self.reads.take_parked_votes(tangle) {
            self.send_vote(context, server, tangle, ballot);
        }
    }

    /// Follows an answer of `voter` that has no usable vote. The next retry asks again.
    pub(super) fn handle_refused_vote(&mut self, now: Duration, voter: RelayId, tangle: &TangleId, ballot: Ballot) {
        if ballot == Ballot::CompleteView {
            return self.completeness.remove_request(voter, tangle);
        }
        self.reads.finish_request(voter, tangle, ballot);
        self.reads.start_retry_timer(now, tangle);
    }

    pub(super) fn handle_vote(&mut self, context: &mut Context, voter: RelayId, vote: StampedVote) {
        let (tangle, ballot) = (vote.0.tangle, vote.0.ballot);
        if ballot == Ballot::CompleteView {
            return self.handle_complete_view_vote(context.mesh, voter, vote);
        }
        let is_outdated = self.reads.finish_request(voter, &tangle, ballot);
        self.apply_vote(context, voter, vote);
        let view = context.mesh.fleet.get_history().get_view();
        let reads = is_outdated.then(|| self.reads.find_reads(&tangle)).flatten();
        if reads.is_some_and(|found| found.reads.values().any(|read| !read.has_final_vote(voter, view))) {
            self.request_vote(context, voter, &tangle, true);
        }
    }

    /// Asks `voter` for a vote on all reads of `tangle`, unless it has yet to answer the last such request. With `has_changed`,
    /// the request then follows that answer.
    fn request_vote(&mut self, context: &Context, voter: RelayId, tangle: &TangleId, has_changed: bool) {
        let (now, read_count) = (context.now.monotonic, self.reads.get_read_count());
        let Some(reads) = self.reads.find_reads(tangle) else { return };
        reads.requests.retain(|found| found.voter != voter || !is_request_lost(context, voter, found.send_time));
        if let Some(request) = reads.requests.iter_mut().find(|request| request.voter == voter) {
            return request.is_outdated |= has_changed;
        }
        reads.requests.push(VoteRequest { voter, read_count, send_time: now, is_outdated: false });
        reads.request_time = now;
        self.outbox.get_batch(voter).vote_requests.push((*tangle, Ballot::UpTo(read_count)));
    }

    fn apply_vote(&mut self, context: &mut Context, voter: RelayId, mut vote: StampedVote) {
        let (tangle, ballot) = (vote.0.tangle, vote.0.ballot);
        if self.reads.list_channels(&tangle, ballot).is_empty() {
            return self.reads.keep_early_vote(voter, vote);
        }
        if self.count_vote(context, voter, &vote) {
            return;
        }
        // A confirmation of the interval may suffice without the posts.
        self.record_vote(context, voter, &vote, false);
        if self.reads.list_channels(&tangle, ballot).is_empty() {
            return;
        }
        self.set_background(context, (&tangle, voter), false);
        // The first transfer of a channel that is opened now includes the voter's log.
        if let Some(channel) = self.open_channel(context, &tangle, voter, None) {
            vote.0.offset = Some(ChannelOffset { is_opener: false, channel_number: channel.number, sent_bytes: 0 });
        }
        if let Some(reads) = self.reads.find_reads(&tangle) {
            // The oldest votes stay, since this relay reaches their logs first.
            reads.pending_votes.truncate(MAX_PENDING_VOTES - 1);
            reads.pending_votes.push((voter, vote));
        }
    }

    /// Tells whether the log of `vote` is committed here, with the content that every reader needs.
    pub(super) fn has_voted_log(&self, context: &mut Context, voter: RelayId, vote: &Vote) -> bool {
        let tangle = &vote.tangle;
        if self.ingest_barriers.contains_key(tangle) {
            return false;
        }
        let replica = self.tangles.find_state(tangle).and_then(|state| state.find_replica(voter));
        let channel = replica.filter(|replica| replica.is_synced).and_then(|replica| replica.channel);
        // Most votes name the local checkpoint, which is cheaper to look up than the channel.
        let checkpoint = context.engine.get_store_mut().refresh_checkpoint(tangle);
        let is_equal = checkpoint.is_some_and(|own| own.count == vote.count && own.digest == vote.digest);
        let is_received = is_equal
            || channel.zip(vote.offset).is_some_and(|(channel, offset)| {
                offset.is_in_channel(channel)
                    && context
                        .engine
                        .get_stream_offsets(channel)
                        .is_some_and(|own| own.committed_bytes >= offset.sent_bytes)
            });
        (is_received || has_prefix(context.engine.get_store_mut(), tangle, vote.count, &vote.digest))
            && !replica.is_some_and(|replica| replica.awaits_required_content(context.engine, tangle))
    }

    /// Applies `vote` to its reads if its log is committed here, and tells whether it did.
    fn count_vote(&mut self, context: &mut Context, voter: RelayId, stamped: &StampedVote) -> bool {
        let tangle = &stamped.0.tangle;
        if !self.has_voted_log(context, voter, &stamped.0) {
            return false;
        }
        self.record_vote(context, voter, stamped, true);
        // The voter's announcement of a later view may have overtaken the end of its transfer.
        let position = context.mesh.fleet.find_position(&context.mesh.get_key(voter));
        if self.reads.find_reads(tangle).is_some() && position.is_some_and(|found| found.view > stamped.1.view) {
            self.handle_position_change(voter);
        }
        true
    }

    fn record_vote(&mut self, context: &mut Context, voter: RelayId, (vote, stamp): &StampedVote, has_posts: bool) {
        let mut evaluation = Evaluation::default();
        for channel in self.reads.list_channels(&vote.tangle, vote.ballot) {
            if let Some(read) = self.reads.find_reads(&vote.tangle).and_then(|found| found.reads.get_mut(&channel)) {
                read.add_vote(voter, *stamp, has_posts);
                self.update_read(context, &vote.tangle, channel, &mut evaluation);
            }
        }
    }

    /// Counts the pending votes whose logs a commit has completed.
    pub(super) fn count_pending_votes(&mut self, context: &mut Context, tangle: &TangleId) {
        let Some(reads) = self.reads.find_reads(tangle) else { return };
        let mut votes = std::mem::take(&mut reads.pending_votes);
        votes.retain(|(voter, vote)| {
            let ballot = vote.0.ballot;
            let is_awaited = matches!(ballot, Ballot::UpTo(_)) || !self.reads.list_channels(tangle, ballot).is_empty();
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
            self.request_vote(context, voter, tangle, true);
        }
    }

    fn update_read(
        &mut self,
        context: &mut Context,
        tangle: &TangleId,
        channel: ChannelId,
        evaluation: &mut Evaluation,
    ) {
        let (mesh, now) = (&*context.mesh, context.now.monotonic);
        let Some(read) = self.reads.find_reads(tangle).and_then(|found| found.reads.get(&channel)) else { return };
        let (votes, local_readiness, previous_readiness, timeout) =
            (read.list_votes(), read.local_readiness, read.readiness, read.start_time + SYNCING_TIMEOUT);
        let is_possible = || {
            let homes = mesh.get_homes(&tangle.0, &mut self.tangles.get_or_add_state(tangle).homes).clone();
            let voters = homes.iter().copied().chain(mesh.list_acting_substitutes(&tangle.0, &homes));
            let connected_count = voters.filter(|&voter| mesh.get_connection(voter).is_some()).count();
            mesh.is_available(RelayId::LOCAL) && connected_count >= QUORUM_COUNT.min(homes.len())
        };
        let pending_readiness = if now < timeout && *evaluation.is_quorum_possible.get_or_insert_with(is_possible) {
            get_unconfirmed_readiness(local_readiness)
        } else {
            Readiness::Stale
        };
        let mut is_current = || {
            if evaluation.insufficient_votes.contains(&votes) {
                return false;
            }
            let is_current = self.is_answer_current(mesh, tangle, &votes);
            if !is_current && evaluation.insufficient_votes.len() < MAX_INSUFFICIENT_VOTE_LISTS {
                evaluation.insufficient_votes.push(votes.clone());
            }
            is_current
        };
        let readiness = match local_readiness {
            Readiness::Syncing => Readiness::Syncing,
            // Without a vote, only a network's single relay can answer.
            _ if votes.is_empty() && mesh.get_expected_copy_count() > 1 => pending_readiness,
            _ if !mesh.is_roster_awaited(now) && is_current() => Readiness::Current,
            _ => pending_readiness,
        };
        if readiness <= previous_readiness {
            return;
        }
        context.engine.raise_readiness(context.io, channel, readiness);
        if readiness == Readiness::Current {
            self.reads.remove_read(tangle, channel);
        } else if let Some(read) = self.reads.find_reads(tangle).and_then(|found| found.reads.get_mut(&channel)) {
            read.readiness = readiness;
        }
    }

    /// Evaluates all reads of `tangle` again, after raising the readiness of the local copy to `local_readiness`.
    pub(super) fn update_reads(&mut self, context: &mut Context, tangle: &TangleId, local_readiness: Readiness) {
        for read in self.reads.find_reads(tangle).into_iter().flat_map(|found| found.reads.values_mut()) {
            read.local_readiness = read.local_readiness.max(local_readiness);
        }
        let mut evaluation = Evaluation::default();
        for channel in self.reads.list_channels(tangle, Ballot::UpTo(self.reads.get_read_count())) {
            self.update_read(context, tangle, channel, &mut evaluation);
        }
    }

    /// Asks the acting stores whose votes are missing or outdated, or were not complete. The gateway may have another view.
    pub(super) fn retry_reads(&mut self, context: &mut Context, tangle: &TangleId) {
        self.update_reads(context, tangle, Readiness::Syncing);
        let (mesh, now) = (&*context.mesh, context.now.monotonic);
        let retry_delay = self.reads.get_retry_delay();
        let Some(reads) = self.reads.find_reads(tangle) else { return };
        let mut voters = mesh.list_acting_with_homes(&tangle.0, &self.tangles.list_homes(mesh, tangle));
        voters.retain(|voter| mesh.get_connection(*voter).is_some());
        let (view, is_recent) = (
            mesh.fleet.get_history().get_view(),
            reads.reads.values().any(|read| now < read.start_time + SYNCING_TIMEOUT),
        );
        // The reads of a tangle that waits for an absent relay may last for hours.
        let is_overdue = now >= reads.request_time + if is_recent { retry_delay } else { SYNCING_TIMEOUT / 2 };
        // The gateway's request takes one hop more than the `Open`, so a delay of all relays makes no vote late.
        let late_delay = retry_delay.max(mesh.get_typical_round_trip());
        let mut due_voters = SmallVec::<[_; 4]>::new();
        for &voter in voters.iter().filter(|&&voter| voter != RelayId::LOCAL && voters.len() >= QUORUM_COUNT) {
            let voter_view =
                mesh.fleet.find_position(&mesh.get_key(voter)).map_or(0, |position| position.view.min(view));
            let iterate_waiting = || reads.reads.values().filter(|read| !read.has_final_vote(voter, view));
            let has_changed =
                iterate_waiting().any(|read| read.request_view != view || read.has_outdated_vote(voter, voter_view));
            if has_changed || (is_overdue && iterate_waiting().any(|read| now >= read.start_time + late_delay)) {
                due_voters.push((voter, has_changed));
            }
        }
        reads.reads.values_mut().for_each(|read| read.request_view = view);
        due_voters.into_iter().for_each(|(voter, has_changed)| self.request_vote(context, voter, tangle, has_changed));
        if is_recent || voters.len() >= QUORUM_COUNT.min(mesh.get_expected_copy_count()) {
            self.reads.start_retry_timer(now, tangle);
        }
    }
}

/// Returns the readiness of a read that awaits its votes, at a copy with `local_readiness`.
fn get_unconfirmed_readiness(local_readiness: Readiness) -> Readiness {
    local_readiness.min(if local_readiness == Readiness::Current { Readiness::Unconfirmed } else { Readiness::Behind })
}

fn has_reliable_votes(mesh: &Mesh, relay: RelayId) -> bool {
    mesh.get_connection(relay).is_some_and(|found| found.features.contains(Features::RELIABLE_VOTES))
}

/// Tells whether `voter` may have dropped a request of `send_time`. An earlier release drops those that wait for its disk.
pub(super) fn is_request_lost(context: &Context, voter: RelayId, send_time: Duration) -> bool {
    !has_reliable_votes(context.mesh, voter) && context.now.monotonic >= send_time + SYNCING_TIMEOUT / 2
}
