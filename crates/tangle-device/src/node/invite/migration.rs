//! Converts the invites and joins that version 0.1 stored. Each record is replaced within one commit.

use std::collections::BTreeSet;

use rand::Rng;
use serde::{Deserialize, Serialize};
use tangle_core::{IdentityId, Role, SecretKey};

use super::join::{JOINS, Join};
use super::ledger::Ledger;
use super::pairing::{DEVICE_INVITES, DeviceInvite};
use super::record::InviteRecord;
use super::ticket::FeedOffer;
use crate::node::Context;
use crate::node::values::Table;
use crate::{InviteState, JoinRefusal};

const OLD_INVITES: Table<OldInvite> = Table::new("invite/1/");
const OLD_JOINS: Table<OldJoin> = Table::new("join/1/");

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

pub(super) fn migrate_records(context: &mut Context, ledger: &mut Ledger) {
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
        let join = Join {
            ticket: offer.into(),
            reply_key: SecretKey::from_bytes(context.rng.random()),
            is_new_feed,
            had_role: false,
            is_follow_confirmed: true,
            outcome: outcome.map(|outcome| outcome.map_err(|reason| parse_refusal(&reason))),
        };
        JOINS.put(context.get_store_mut(), &feed, &join);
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
