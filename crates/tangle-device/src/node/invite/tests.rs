//! The `Invites` of one admin on a context, without a node.

use std::iter::once;

use tangle_core::SecretKey;
use tangle_sync::pair::{CONNECTION, RecordingIo};
use tangle_sync::{ControlMessage, Frame};

use super::message::JoinRequest;
use super::ticket::{FeedOffer, FeedTicket, Rendezvous};
use super::*;
use crate::JoinRefusal;

/// Passes the request of a new identity to `invites`, and returns the answer and the role that it got.
fn request_role(invites: &mut Invites, context: &mut Context, ticket: &FeedTicket, seed: u8) -> (Answer, Option<Role>) {
    let (requester, now, io) = (Context::create_for_test(seed), Time::default(), &mut RecordingIo::default());
    let request = JoinRequest {
        feed: ticket.offer.feed,
        key: requester.key,
        identity_excerpt: requester.identity.encoded_log.clone(),
        identity_post_count: requester.identity.log.len(),
        departures: Vec::new(),
        reply_key: requester.key,
    };
    let message = request.seal_message(ticket, &requester.secret_key).unwrap();
    let (gateway, peers) = (Gateway::load(context, false), Peers::load(context, Vec::new()));
    let connectivity = Connectivity { gateway: &gateway, subscriptions: &Subscriptions::default(), peers: &peers };
    let mut feed_list = FeedList::load(context.get_store());
    feed_list.refresh(context).unwrap();
    invites.handle_message(context, now, &connectivity, Route::Peer(CONNECTION), &ticket.answer_key.0, &message);
    invites.flush(context, now, io, &connectivity, &mut feed_list);
    assert!(io.frames.is_empty(), "the answer precedes its commit");
    context.commit_for_test();
    invites.flush(context, now, io, &connectivity, &mut feed_list);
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
    let rendezvous = Rendezvous { secret: [7; 16], expires_ms: 1000, network: None, addresses: Vec::new() };
    let (feed, answer_key) = (context.identity.personal_feed.unwrap(), SecretKey::from_bytes([9; 32]));
    let offer = FeedOffer { rendezvous, feed, feed_name: String::new(), role: Role::Writer };
    let ticket = FeedTicket { offer, answer_key: answer_key.public_key() };
    let record = InviteRecord::from_ticket(context, ticket.clone(), answer_key, 1);
    Invites::load(context).ledger.announce_invite(context, Time::default(), record).unwrap();
    context.commit_for_test();
    let acceptances = [2, 2].map(|seed| (seed, (Answer::Accepted, Some(Role::Writer))));
    for (seed, expected) in acceptances.into_iter().chain(once((3, (JoinRefusal::UsedUp.into(), None)))) {
        assert_eq!(request_role(&mut Invites::load(context), context, &ticket, seed), expected);
    }
}
