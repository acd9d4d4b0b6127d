//! Converts the invites and joins that earlier releases stored. Each record is replaced within one commit.

use std::collections::BTreeSet;

use rand::Rng;
use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, PublicKey, Role, SecretKey, TangleId};

use super::attempt::{JOINS, Join};
use super::ledger::Ledger;
use super::pairing::{DEVICE_INVITES, DeviceInvite};
use super::plan::Request;
use super::record::InviteRecord;
use super::ticket::{FeedOffer, FeedTicket};
use crate::node::Context;
use crate::node::feed_list::{Closure, FeedList, Record};
use crate::node::values::Table;
use crate::{InviteState, JoinRefusal};

const OLD_INVITES: Table<OldInvite> = Table::new("invite/1/");
const OLD_JOINS: Table<OldJoin> = Table::new("join/1/");
/// These tables are by feed.
const VERSION_2_JOINS: Table<Version2Join> = Table::new("join/2/");
/// Whether the feed was left without being current, and the expiry of the invite of a cancelled request.
const DEPARTURES: Table<(bool, Option<u64>)> = Table::new("departure/1/");
const REQUEST_KEYS: Table<Vec<PublicKey>> = Table::new("request-keys/1/");
const OBSOLETE_PREFIXES: [&str; 6] = [
    "departure/1/",
    "request-keys/1/",
    "unknown-request/1/",
    "used-invite/1/",
    "join-cancellation/1/",
    "answered-invite/1/",
];

#[derive(Serialize, Deserialize)]
enum OldInvite {
    Device(DeviceInvite),
    Feed { offer: FeedOffer, max_use_count: u32, use_count: u32, is_withdrawn: bool, admitted: BTreeSet<IdentityId> },
}

#[derive(Serialize, Deserialize)]
struct OldJoin {
    offer: FeedOffer,
    is_new_feed: bool,
    outcome: Option<Result<Role, String>>,
}

#[derive(Serialize, Deserialize)]
struct Version2Join {
    ticket: FeedTicket,
    reply_key: SecretKey,
    is_new_feed: bool,
    had_role: bool,
    is_follow_confirmed: bool,
    outcome: Option<Result<Role, JoinRefusal>>,
}

pub(super) fn migrate_records(context: &mut Context, ledger: &mut Ledger, feed_list: &mut FeedList) {
    migrate_version_1_records(context, ledger);
    migrate_joins(context, feed_list);
}

/// Turns the requests and departures that only this device knew into records of the feed list.
fn migrate_joins(context: &mut Context, feed_list: &mut FeedList) {
    for (name, old) in VERSION_2_JOINS.list(context.get_store()) {
        let Version2Join { ticket, reply_key, had_role, is_follow_confirmed, outcome, .. } = old;
        let join = Join { ticket, reply_key, had_role, is_follow_confirmed, outcome };
        if matches!(outcome, Some(Ok(_))) {
            // An upgraded admin's grant names the request, and a `standard` key may cancel one that is not settled.
            let closure = (join.create_request().compute_id(), Closure::Settled);
            feed_list.store_record(context, join.ticket.offer.feed, Record::Close(vec![closure]));
        } else {
            let requests = list_old_requests(context, &name, Some(&join), join.ticket.offer.rendezvous.expires_ms);
            requests.into_iter().for_each(|request| {
                feed_list.store_record(context, join.ticket.offer.feed, Record::Join(request.into()))
            });
        }
        JOINS.put(context.get_store_mut(), &name, &join);
        VERSION_2_JOINS.delete(context.get_store_mut(), &name);
    }
    for (name, (may_lack_grant, expires_ms)) in DEPARTURES.list(context.get_store()) {
        let join = JOINS.get(context.get_store(), &name);
        let observed_requests =
            expires_ms.map(|expires_ms| list_old_requests(context, &name, join.as_ref(), expires_ms));
        let nonce = may_lack_grant.then(|| context.rng.random());
        let record = Record::Leave { observed_requests: observed_requests.unwrap_or_default(), nonce };
        feed_list.store_record(context, TangleId::from_bytes(name), record);
    }
    for table in OBSOLETE_PREFIXES.map(Table::<()>::new) {
        table.list(context.get_store()).into_iter().for_each(|(name, ())| table.delete(context.get_store_mut(), &name));
    }
}

/// Lists the request of `join`, and one without keys for each other invite that the device has used for the feed `name`.
fn list_old_requests(context: &Context, name: &[u8; 32], join: Option<&Join>, expires_ms: u64) -> Vec<Request> {
    let latest = join.map(Join::create_request);
    let mut request_keys = REQUEST_KEYS.get(context.get_store(), name).unwrap_or_default();
    request_keys.retain(|key| latest.as_ref().is_none_or(|latest| latest.request_key != *key));
    request_keys.into_iter().map(|request_key| Request { request_key, keys: None, expires_ms }).chain(latest).collect()
}

fn migrate_version_1_records(context: &mut Context, ledger: &mut Ledger) {
    for (mailbox, invite) in OLD_INVITES.list(context.get_store()) {
        match invite {
            OldInvite::Device(invite) => DEVICE_INVITES.put(context.get_store_mut(), &mailbox, &invite),
            OldInvite::Feed { offer, max_use_count, use_count, is_withdrawn, .. } => {
                let answer_key = offer.derive_answer_key();
                let mut record = InviteRecord::from_ticket(context, offer.into(), answer_key, max_use_count);
                record.terms.migrated_use_count = Some(use_count);
                if is_withdrawn {
                    record.advance_state(InviteState::Withdrawn);
                }
                ledger.insert_record(context, record);
            }
        }
        OLD_INVITES.delete(context.get_store_mut(), &mailbox);
    }
    for (feed, OldJoin { offer, is_new_feed, outcome }) in OLD_JOINS.list(context.get_store()) {
        let join = Version2Join {
            ticket: offer.into(),
            reply_key: SecretKey::from_bytes(context.rng.random()),
            is_new_feed,
            had_role: false,
            is_follow_confirmed: true,
            outcome: outcome.map(|outcome| outcome.map_err(|reason| parse_refusal(&reason))),
        };
        VERSION_2_JOINS.put(context.get_store_mut(), &feed, &join);
        OLD_JOINS.delete(context.get_store_mut(), &feed);
    }
}

/// Version 0.1 stored a refusal as one of a few fixed sentences.
fn parse_refusal(reason: &str) -> JoinRefusal {
    let refusals = [
        ("withdrawn", JoinRefusal::Withdrawn),
        ("used", JoinRefusal::UsedUp),
        ("expired", JoinRefusal::Expired),
        ("no longer an admin", JoinRefusal::IssuerRevoked),
    ];
    refusals
        .into_iter()
        .find(|(words, _)| reason.contains(words))
        .map_or(JoinRefusal::Cancelled, |(_, refusal)| refusal)
}
