//! Properties of [`plan_feed`] on random input, and of the intents that it reads.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tangle_core::{PostId, PublicKey, Role};

use super::plan::*;
use crate::node::Context;
use crate::node::feed_list::{Closure, FeedList, Record, find_closure};
use crate::{JoinRefusal, JoinState};

const CASE_COUNT: u64 = 100_000;

fn draw_request(rng: &mut ChaCha8Rng) -> RequestFacts {
    let (invite, tag) = (rng.random_range(0..2), rng.random_range(0..3));
    RequestFacts {
        id: [invite * 3 + tag; 32],
        request_key: PublicKey([invite; 32]),
        tag: (tag > 0).then_some([tag; 4]),
        is_expired: invite == 0,
    }
}

fn draw_facts(seed: u64) -> FeedFacts {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let roles = [Role::Reader, Role::Writer, Role::Writer, Role::Admin];
    let joins = Vec::from_iter(
        (0..rng.random_range(0..3)).map(|_| OpenJoin { request: draw_request(rng), is_own: rng.random() }),
    );
    let leaves = Vec::from_iter((0..rng.random_range(0..3)).map(|index| OpenLeave {
        id: [100 + index; 32],
        request: rng.random_bool(0.8).then(|| draw_request(rng)),
        has_manage_signer: rng.random(),
        is_request_settled: rng.random_bool(0.2),
        is_lapsed: rng.random_bool(0.2),
        has_reported_grant: rng.random_bool(0.2),
    }));
    let grants = Vec::from_iter((0..rng.random_range(0..3)).map(|_| {
        let request = rng.random_bool(0.8).then(|| draw_request(rng));
        Grant {
            role: if rng.random_bool(0.05) { Role::Owner } else { *roles.choose(rng).unwrap() },
            is_live: rng.random_bool(0.7),
            request_key: request.map(|request| request.request_key),
            tag: request.and_then(|request| request.tag),
        }
    }));
    let attempt = rng.random_bool(0.7).then(|| {
        let refusal = rng.random_bool(0.4).then_some(JoinRefusal::Withdrawn);
        AttemptFacts {
            request: draw_request(rng),
            role: *roles.choose(rng).unwrap(),
            refusal,
            has_ended: refusal.is_some() && rng.random(),
            has_used_up_notice: rng.random_bool(0.2),
            is_unavailable: rng.random_bool(0.2),
            is_role_new: rng.random_bool(0.2),
            is_timed_out: rng.random_bool(0.2),
        }
    });
    let sync_states =
        [SyncState::Behind, SyncState::Unreachable, SyncState::Synced, SyncState::Current, SyncState::Current];
    FeedFacts {
        joins,
        leaves,
        attempt,
        list: *[ListState::Followed, ListState::Unfollowed, ListState::Left, ListState::Left].choose(rng).unwrap(),
        are_lists_current: rng.random_bool(0.8),
        is_live_device: rng.random_bool(0.95),
        is_manage_device: rng.random_bool(0.7),
        sync: *sync_states.choose(rng).unwrap(),
        grants,
        has_posts: rng.random_bool(0.8),
    }
}

/// Checks `property` on the random inputs for which it returns a verdict, which must be more than 100.
fn check_property(property: impl Fn(&FeedFacts, &Plan) -> Option<bool>) {
    let verdicts = (0..CASE_COUNT).filter_map(|seed| {
        let facts = draw_facts(seed);
        let plan = plan_feed(&facts);
        property(&facts, &plan).inspect(|holds| assert!(holds, "seed {seed}: {facts:#?}\n{plan:#?}"))
    });
    assert!(verdicts.count() > 100);
}

fn list_live_grants(facts: &FeedFacts) -> Vec<&Grant> {
    facts.grants.iter().filter(|grant| grant.is_live).collect()
}

fn is_able_to_leave(facts: &FeedFacts) -> bool {
    facts.list == ListState::Left && facts.is_live_device && facts.is_manage_device
}

/// Lists the leaves that cancel exactly the request which `grant` names.
fn list_exact_cancellations<'a>(facts: &'a FeedFacts, grant: &Grant) -> Vec<&'a OpenLeave> {
    let is_named = |request: RequestFacts| {
        grant.tag.is_some() && (Some(request.request_key), request.tag) == (grant.request_key, grant.tag)
    };
    facts.leaves.iter().filter(|leave| leave.request.is_some_and(is_named)).collect()
}

#[test]
fn only_a_manage_device_with_current_lists_gives_up_a_role_and_only_in_a_left_feed() {
    check_property(|facts, plan| {
        let is_owner = list_live_grants(facts).iter().any(|grant| grant.role == Role::Owner);
        plan.gives_up_role
            .then(|| is_able_to_leave(facts) && facts.are_lists_current && facts.sync >= SyncState::Synced && !is_owner)
    });
}

#[test]
fn a_grant_by_name_or_for_an_unobserved_request_keeps_the_role() {
    check_property(|facts, plan| {
        let are_leaves_exact =
            facts.leaves.iter().all(|leave| leave.request.is_some_and(|request| request.tag.is_some()));
        let is_unobserved = |grant: &&Grant| {
            grant.request_key.is_none() || grant.tag.is_some() && list_exact_cancellations(facts, grant).is_empty()
        };
        (are_leaves_exact && list_live_grants(facts).iter().any(is_unobserved)).then_some(!plan.gives_up_role)
    });
}

#[test]
fn a_standard_key_ends_only_a_role_from_its_persons_open_requests() {
    check_property(|facts, plan| {
        let is_open =
            |grant: &&Grant| list_exact_cancellations(facts, grant).iter().any(|leave| !leave.is_request_settled);
        let has_manage_signer = facts.leaves.iter().any(|leave| leave.has_manage_signer);
        (plan.gives_up_role && !has_manage_signer).then(|| list_live_grants(facts).iter().all(is_open))
    });
}

#[test]
fn a_role_from_cancelled_requests_is_given_up_however_late_it_arrives() {
    check_property(|facts, plan| {
        let grants = list_live_grants(facts);
        let is_cancelled = |grant: &&Grant| {
            grant.role < Role::Owner
                && list_exact_cancellations(facts, grant).iter().any(|leave| !leave.is_request_settled)
        };
        let is_checkable = is_able_to_leave(facts) && facts.are_lists_current && facts.sync >= SyncState::Synced;
        (is_checkable && !grants.is_empty() && grants.iter().all(is_cancelled)).then_some(plan.gives_up_role)
    });
}

#[test]
fn a_manage_device_syncs_or_watches_for_every_leave_that_is_not_settled() {
    check_property(|facts, plan| {
        let is_covered = |leave: &OpenLeave| {
            plan.closures.contains(&(leave.id, Closure::Settled))
                || plan.needs_sync
                || plan.replies_to_watch.contains(&leave.id) && !leave.has_reported_grant
        };
        is_able_to_leave(facts).then(|| facts.leaves.iter().all(is_covered))
    });
}

#[test]
fn a_cancellation_is_settled_only_by_a_grant_for_its_invite_and_is_sent_until_then() {
    check_property(|facts, plan| {
        let leave = facts.leaves.first().filter(|_| facts.is_live_device)?;
        let request = leave.request?;
        Some(match plan.closures.contains(&(leave.id, Closure::Settled)) {
            true => facts.grants.iter().any(|grant| grant.request_key == Some(request.request_key)),
            false => plan.cancellations_to_send.contains(&leave.id) != request.is_expired,
        })
    });
}

#[test]
fn a_grant_outranks_every_refusal_and_a_join_needs_a_grant() {
    check_property(|facts, plan| {
        let attempt = facts.attempt?;
        let role = list_live_grants(facts).iter().map(|grant| grant.role).max().filter(|role| *role >= attempt.role);
        let may_join = facts.list != ListState::Left && facts.is_live_device;
        match plan.state? {
            JoinState::Joined { role: reported } => Some(may_join && role == Some(reported)),
            _ => Some(!may_join || role.is_none() || facts.sync < SyncState::Current),
        }
    });
}

#[test]
fn no_answer_refuses_a_request_while_a_grant_may_be_waiting_at_a_relay() {
    check_property(|facts, plan| {
        let Some(JoinState::Refused { reason }) = plan.state else { return None };
        let is_new_answer =
            !facts.attempt?.has_ended && ![JoinRefusal::Cancelled, JoinRefusal::KeyNotAllowed].contains(&reason);
        is_new_answer.then_some(facts.sync != SyncState::Behind)
    });
}

#[test]
fn a_plan_does_not_repeat_the_records_that_it_has_written() {
    check_property(|facts, plan| {
        let get_closure =
            |id| plan.closures.iter().filter(|(other, _)| *other == id).map(|(_, closure)| *closure).max();
        let mut next = facts.clone();
        next.joins.retain(|join| get_closure(join.request.id).is_none());
        next.leaves.retain(|leave| get_closure(leave.id) != Some(Closure::Settled));
        for leave in &mut next.leaves {
            leave.is_lapsed |= get_closure(leave.id).is_some();
            leave.is_request_settled |= leave.request.is_some_and(|request| get_closure(request.id).is_some());
        }
        next.grants.iter_mut().for_each(|grant| grant.is_live &= !plan.gives_up_role);
        let next_plan = plan_feed(&next);
        let is_repeated = next_plan.closures.iter().any(|closure| plan.closures.contains(closure));
        (!plan.closures.is_empty()).then_some(!is_repeated && !next_plan.gives_up_role)
    });
}

#[test]
fn the_intents_do_not_depend_on_the_order_or_the_repetition_of_records() {
    let feed = PostId([1; 32]);
    let requests = [1, 2, 3].map(|byte| Request { request_key: PublicKey([byte; 32]), keys: None, expires_ms: 0 });
    let ids = requests.each_ref().map(Request::compute_id);
    let mut records = Vec::from_iter(requests.iter().cloned().map(Box::new).map(Record::Join));
    records.push(Record::Leave { observed_requests: requests[..2].to_vec(), nonce: Some([0; 16]) });
    records.push(Record::Close(vec![(ids[0], Closure::Settled), (ids[1], Closure::Lapsed)]));
    records.push(Record::Close(vec![(ids[0], Closure::Lapsed)]));
    records.extend(records.clone());
    let results = Vec::from_iter((0..20).map(|seed| {
        let (context, mut feed_list) = (&mut Context::create_for_test(1), FeedList::default());
        records.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        records.iter().for_each(|record| feed_list.store_record(context, feed, record.clone()));
        let feed_list = FeedList::load(context.get_store());
        let open_ids = Vec::from_iter(feed_list.intents.iterate_feed(feed).map(|(id, _)| id));
        (open_ids, ids.map(|id| find_closure(context.get_store(), &id)))
    }));
    assert_eq!((results[0].0.len(), results[0].1), (5, [Some(Closure::Settled), Some(Closure::Lapsed), None]));
    assert!(results.iter().all(|result| *result == results[0]));
}
