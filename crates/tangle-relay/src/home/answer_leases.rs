//! Selects the member who answers a request for an epoch, so that the number of answers does not grow with the members.
//!
//! Leases are only in memory. Losing one costs a duplicate answer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Poll;
use std::time::Duration;

use tangle_core::{IdentityId, PublicKey, TangleId};
use tangle_sync::AnswerLeaseId;
use tangle_sync::limits::ANSWER_LEASE_DURATION;

use super::Client;
use crate::context::Context;
use crate::limits::{MAX_ANSWER_LEASE_DURATION, MAX_ANSWER_LEASES, MAX_PARKED_LEASE_REQUESTS};
use crate::message::{LeaseRequest, SessionResponse};

#[derive(Default)]
pub(super) struct AnswerLeases {
    leases: BTreeMap<AnswerLeaseId, Lease>,
    /// The keys of `leases`, oldest first.
    ids: VecDeque<AnswerLeaseId>,
    /// The requests that wait for the disk.
    parked_requests: BTreeSet<(LeaseRequest, Client)>,
}

#[derive(Default)]
struct Lease {
    /// The first key of each identity that has been granted the lease.
    holders: Vec<(IdentityId, PublicKey)>,
    expiry_time: Duration,
}

impl AnswerLeases {
    /// Sends nothing unless the identity is a member of the feed and gets the lease. The device repeats its request.
    pub fn handle_request(&mut self, context: &mut Context, client: Client, request: LeaseRequest) {
        let (store, feed) = (context.engine.get_store_mut(), request.id.feed);
        if !store.contains_tangle(&feed) {
            return;
        }
        match store.try_read(|store| store.read_graph(&feed, |graph| graph.get_role(&request.identity).is_some())) {
            Poll::Ready(Ok(true)) if self.acquire_lease(context.now.monotonic, &request) => {
                client.send_response(context, SessionResponse::AnswerLease(request.id))
            }
            Poll::Pending if self.parked_requests.len() < MAX_PARKED_LEASE_REQUESTS => {
                self.parked_requests.insert((request, client));
            }
            _ => {}
        }
    }

    pub fn handle_load(&mut self, context: &mut Context, tangle: &TangleId) {
        let requests = Vec::from_iter(self.parked_requests.extract_if(.., |(request, _)| request.id.feed == *tangle));
        requests.into_iter().for_each(|(request, client)| self.handle_request(context, client, request));
    }

    /// The first `answer_count` identities get the lease at once, and each further one when the last has expired.
    /// An identity extends it only once, so a member who never answers delays the others by one lease.
    fn acquire_lease(&mut self, now: Duration, request: &LeaseRequest) -> bool {
        if !self.leases.contains_key(&request.id) {
            if self.ids.len() == MAX_ANSWER_LEASES {
                self.ids.pop_front().and_then(|id| self.leases.remove(&id));
            }
            self.ids.push_back(request.id);
        }
        let lease = self.leases.entry(request.id).or_default();
        let is_expired = lease.expiry_time <= now;
        if let Some((_, key)) = lease.holders.iter().find(|(identity, _)| *identity == request.identity) {
            return *key == request.key || is_expired;
        }
        let expired_count = (lease.holders.len() + 1).saturating_sub(request.answer_count.max(1).into());
        if expired_count > 0 && !is_expired {
            return false;
        }
        if lease.holders.len() < u8::MAX.into() {
            lease.holders.push((request.identity, request.key));
        }
        let duration = ANSWER_LEASE_DURATION.saturating_mul(2u32.saturating_pow(expired_count as u32));
        lease.expiry_time = lease.expiry_time.max(now + duration.min(MAX_ANSWER_LEASE_DURATION));
        true
    }
}

#[cfg(test)]
mod tests {
    use tangle_core::PostId;

    use super::*;

    fn create_request(identity: u8, key: u8, answer_count: u8) -> LeaseRequest {
        let id = AnswerLeaseId { feed: PostId([1; 32]), request: PostId([2; 32]), epoch: PostId([3; 32]) };
        LeaseRequest { id, answer_count, identity: PostId([identity; 32]), key: PublicKey([key; 32]) }
    }

    #[test]
    fn leases_double_however_many_members_ask() {
        for (answer_count, expected_times_s) in
            [(1, &[0, 2, 6, 14, 30, 62, 126, 190][..]), (3, &[0, 0, 0, 2, 6, 14, 30, 62, 126, 190])]
        {
            let (mut leases, mut waiting, mut times_s) = (AnswerLeases::default(), Vec::from_iter(0..200), Vec::new());
            for time_s in 0..200 {
                waiting.retain(|&member| {
                    let request = create_request(member, member, answer_count);
                    let is_granted = leases.acquire_lease(Duration::from_secs(time_s), &request);
                    times_s.extend(is_granted.then_some(time_s));
                    !is_granted
                });
            }
            assert_eq!(times_s, expected_times_s);
        }
    }

    #[test]
    fn the_keys_of_one_identity_delay_others_by_one_lease() {
        let mut leases = AnswerLeases::default();
        assert!(leases.acquire_lease(Duration::ZERO, &create_request(1, 1, 1)));
        assert!(leases.acquire_lease(ANSWER_LEASE_DURATION / 2, &create_request(1, 1, u8::MAX)));
        assert!(!leases.acquire_lease(ANSWER_LEASE_DURATION / 2, &create_request(1, 2, u8::MAX)));
        assert!(leases.acquire_lease(ANSWER_LEASE_DURATION, &create_request(1, 3, 1)));
        assert!(leases.acquire_lease(ANSWER_LEASE_DURATION, &create_request(2, 4, 1)));
    }

    #[test]
    fn the_oldest_lease_is_forgotten_at_the_limit() {
        let mut leases = AnswerLeases::default();
        for index in 0..=MAX_ANSWER_LEASES {
            let mut request = create_request(1, 1, 1);
            request.id.request.0[..8].copy_from_slice(&(index as u64).to_be_bytes());
            assert!(leases.acquire_lease(Duration::ZERO, &request));
        }
        assert_eq!(leases.leases.len(), MAX_ANSWER_LEASES);
        assert_eq!(leases.leases.keys().next().unwrap().request.0[7], 1);
    }
}
