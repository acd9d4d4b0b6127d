//! The `Invites` of one admin on a context, without a node.

use std::iter::once;

use tangle_core::SecretKey;
use tangle_sync::pair::{CONNECTION, RecordingIo};
use tangle_sync::{ControlMessage, Frame};

use super::message::{JoinRequest, seal_cancellation};
use super::probes::{is_admins_reply, seal_reply};
use super::ticket::{FeedOffer, FeedTicket, Rendezvous};
use super::*;
use crate::JoinRefusal;
use crate::node::feed_list::{Closure, find_closure};
use crate::node::values::Table;

fn load_invites(context: &mut Context) -> Invites {
    Invites::load(context, &mut FeedList::default())
}

/// Passes `message` in `mailbox` to `invites`, and returns what they send after the commit.
fn deliver_message(invites: &mut Invites, context: &mut Context, mailbox: &MailboxId, message: &[u8]) -> RecordingIo {
    let (now, mut io) = (Time::default(), RecordingIo::default());
    let (gateway, peers) = (Gateway::load(context, false), Peers::load(context, Vec::new()));
    let (subscriptions, outbox) = (&Subscriptions::default(), &Outbox::load(context));
    let connectivity = Connectivity { gateway: &gateway, subscriptions, peers: &peers, outbox };
    let mut feed_list = FeedList::load(context.get_store());
    feed_list.refresh(context).unwrap();
    invites.handle_message(context, now, &connectivity, Route::Peer(CONNECTION), mailbox, message);
    invites.flush(context, now, &mut io, &connectivity, &mut feed_list);
    assert!(io.frames.is_empty(), "the answer precedes its commit");
    context.commit_for_test();
    invites.flush(context, now, &mut io, &connectivity, &mut feed_list);
    io
}

/// Announces an invite for one use, and returns its ticket.
fn announce_invite(context: &mut Context, migrated_use_count: Option<u32>) -> FeedTicket {
    let rendezvous = Rendezvous { secret: [7; 16], expires_ms: 1000, network: None, addresses: Vec::new() };
    let (feed, answer_key) = (context.identity.personal_feed.unwrap(), SecretKey::from_bytes([9; 32]));
    let offer = FeedOffer { rendezvous, feed, feed_name: String::new(), role: Role::Writer };
    let ticket = FeedTicket { offer, answer_key: answer_key.public_key() };
    let mut record = InviteRecord::from_ticket(context, ticket.clone(), answer_key, 1);
    record.terms.migrated_use_count = migrated_use_count;
    load_invites(context).ledger.announce_invite(context, Time::default(), record).unwrap();
    context.commit_for_test();
    ticket
}

/// Passes the request of a new identity to `invites`, and returns the answer and the role that it got.
fn request_role(invites: &mut Invites, context: &mut Context, ticket: &FeedTicket, seed: u8) -> (Answer, Option<Role>) {
    let requester = Context::create_for_test(seed);
    let request = JoinRequest {
        is_recorded: true,
        feed: ticket.offer.feed,
        key: requester.key,
        identity_excerpt: requester.identity.encoded_log.clone(),
        identity_post_count: requester.identity.log.len(),
        departures: Vec::new(),
        reply_key: requester.key,
    };
    let message = request.seal_message(ticket, &requester.secret_key).unwrap();
    let io = deliver_message(invites, context, &ticket.answer_key.0, &message);
    let Ok(Frame::Control(ControlMessage::MailboxMessage { message, .. })) = Frame::decode(CONNECTION, &io.frames[0])
    else {
        panic!("the frame is no mailbox message");
    };
    let answer = Answer::open_message(&ticket.answer_key, &requester.secret_key, &message).unwrap();
    let role = context.get_store_mut().read_graph(&ticket.offer.feed, |graph| graph.get_role(&requester.identity.id));
    (answer, role.unwrap())
}

#[test]
fn an_invite_admits_up_to_its_use_count_across_reloads() {
    let context = &mut Context::create_for_test(1);
    let ticket = announce_invite(context, None);
    let acceptances = [2, 2].map(|seed| (seed, (Answer::Accepted, Some(Role::Writer))));
    for (seed, expected) in acceptances.into_iter().chain(once((3, (JoinRefusal::UsedUp.into(), None)))) {
        assert_eq!(request_role(&mut load_invites(context), context, &ticket, seed), expected);
    }
}

/// Returns the role that a request in the format of version 0.1 gets for an identity whose keys do not sign it.
fn request_role_unsigned(migrated_use_count: Option<u32>) -> Option<Role> {
    let (context, other) = (&mut Context::create_for_test(1), Context::create_for_test(2).identity);
    let FeedOffer { rendezvous, feed, .. } = announce_invite(context, migrated_use_count).offer;
    let content = crate::node::values::encode_record(&(3_u8, other.id, &other.encoded_log));
    let code = blake3::keyed_hash(&blake3::derive_key("tangle v1 invite authentication", &rendezvous.secret), &content);
    let message = [&content[..], code.as_bytes()].concat();
    deliver_message(&mut load_invites(context), context, &rendezvous.get_request_mailbox(), &message);
    context.get_store_mut().read_graph(&feed, |graph| graph.get_role(&other.id)).unwrap()
}

#[test]
fn a_new_invite_admits_no_unsigned_request() {
    assert_eq!(request_role_unsigned(None), None);
}

#[test]
fn an_old_invite_admits_no_unsigned_request() {
    assert_eq!(request_role_unsigned(Some(0)), None, "an identity that did not ask has a role");
}

#[test]
fn a_probes_reply_counts_only_from_an_admin_of_that_feed_and_for_its_reply_key() {
    let (owner, stranger) = (&mut Context::create_for_test(1), &mut Context::create_for_test(2));
    let [feed, other_feed] = [&owner, &stranger].map(|context| context.identity.personal_feed.unwrap());
    [&mut *owner, &mut *stranger].into_iter().for_each(Context::commit_for_test);
    let [reply_key, other_key] = [3, 4].map(|byte| SecretKey::from_bytes([byte; 32]));
    let reply = seal_reply(owner, feed, &reply_key.public_key()).unwrap().unwrap();
    assert!(is_admins_reply(&feed, &reply_key, &reply));
    assert!(!is_admins_reply(&other_feed, &reply_key, &reply) && !is_admins_reply(&feed, &other_key, &reply));
    assert_eq!(seal_reply(stranger, feed, &reply_key.public_key()), Ok(None));
    // The stranger presents the owner's chain with its own key.
    let (identity, key, secret_key) = (&mut stranger.identity, stranger.key, stranger.secret_key.clone());
    std::mem::swap(&mut owner.identity.log, &mut identity.log);
    (owner.key, owner.secret_key) = (key, secret_key);
    let forged_reply = seal_reply(owner, feed, &reply_key.public_key()).unwrap().unwrap();
    assert!(!is_admins_reply(&feed, &reply_key, &forged_reply));
}

#[test]
fn the_upgrade_settles_a_request_only_if_it_has_ended_in_a_role() {
    for (outcome, expected) in [(Some(Ok::<_, JoinRefusal>(Role::Writer)), Some(Closure::Settled)), (None, None)] {
        let context = &mut Context::create_for_test(1);
        let (ticket, reply_key) = (announce_invite(context, None), SecretKey::from_bytes([5; 32]));
        let request = Request {
            request_key: ticket.derive_request_key().public_key(),
            keys: Some((ticket.answer_key, reply_key.clone())),
            expires_ms: ticket.offer.rendezvous.expires_ms,
        };
        let (feed, old_join) = (ticket.offer.feed, (ticket, reply_key, true, false, true, outcome));
        Table::new("join/2/").put(context.get_store_mut(), feed.as_bytes(), &old_join);
        load_invites(context);
        assert_eq!(find_closure(context.get_store(), &request.compute_id()), expected);
    }
}

#[test]
fn a_cancelled_request_is_answered_and_takes_no_use() {
    let context = &mut Context::create_for_test(1);
    let ticket = announce_invite(context, None);
    let invites = &mut load_invites(context);
    let cancellation = seal_cancellation(&ticket.answer_key, &Context::create_for_test(2).secret_key).unwrap();
    deliver_message(invites, context, &ticket.answer_key.0, &cancellation);
    assert_eq!(request_role(invites, context, &ticket, 2), (JoinRefusal::Cancelled.into(), None));
    assert_eq!(request_role(invites, context, &ticket, 3), (Answer::Accepted, Some(Role::Writer)));
}
