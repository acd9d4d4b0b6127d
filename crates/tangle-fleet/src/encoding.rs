//! The serialized form of a [`History`], in which each membership has only its differences from the one before.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tangle_core::{PublicKey, Roster};

use crate::history::{Gap, History};
use crate::membership::{IndexedRoster, Member, Membership, StoreId};

#[derive(Serialize, Deserialize)]
struct EncodedMembership {
    first_view: u64,
    end_view: u64,
    /// `None` if it is that of the previous membership.
    roster: Option<Roster>,
    /// By roster index. With a `roster`, it has all members.
    changed_members: Vec<(usize, Member)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedHistory {
    view: u64,
    checkpoint_view: u64,
    gaps: Vec<(Vec<EncodedMembership>, BTreeSet<StoreId>, BTreeSet<PublicKey>)>,
    memberships: Vec<EncodedMembership>,
}

fn encode_memberships(memberships: Vec<Membership>, previous: &mut Option<Membership>) -> Vec<EncodedMembership> {
    let encode = |membership: Membership| {
        let base = previous.take().filter(|base| Arc::ptr_eq(&base.roster, &membership.roster));
        let is_changed =
            |(index, member): &(usize, Member)| base.as_ref().is_none_or(|base| base.members[*index] != *member);
        let encoded = EncodedMembership {
            first_view: membership.first_view,
            end_view: membership.end_view,
            roster: base.is_none().then(|| membership.get_roster().clone()),
            changed_members: membership.members.iter().copied().enumerate().filter(is_changed).collect(),
        };
        *previous = Some(membership);
        encoded
    };
    memberships.into_iter().map(encode).collect()
}

fn decode_memberships(encoded: Vec<EncodedMembership>, previous: &mut Option<Membership>) -> Option<Vec<Membership>> {
    let decode = |EncodedMembership { first_view, end_view, roster, changed_members }| {
        let (roster, mut members) = match roster {
            Some(roster) => (IndexedRoster::new(roster), changed_members.iter().map(|(_, member)| *member).collect()),
            None => previous.take().map(|base| (base.roster, base.members))?,
        };
        for (index, member) in changed_members {
            *members.get_mut(index)? = member;
        }
        let is_valid = members.len() == roster.roster.relays.len();
        *previous = is_valid.then_some(Membership { first_view, end_view, roster, members });
        previous.clone()
    };
    encoded.into_iter().map(decode).collect::<Option<Vec<_>>>().filter(|memberships| !memberships.is_empty())
}

impl From<History> for EncodedHistory {
    fn from(History { view, checkpoint_view, memberships, gaps }: History) -> Self {
        let mut previous = None;
        let encode_gap =
            |gap: Gap| (encode_memberships(gap.memberships, &mut previous), gap.uncopied_stores, gap.uncopied_relays);
        let gaps = gaps.into_iter().map(encode_gap).collect();
        Self { view, checkpoint_view, gaps, memberships: encode_memberships(memberships, &mut previous) }
    }
}

impl TryFrom<EncodedHistory> for History {
    type Error = &'static str;

    fn try_from(
        EncodedHistory { view, checkpoint_view, gaps, memberships }: EncodedHistory,
    ) -> Result<Self, Self::Error> {
        const ERROR: &str = "the history has an empty list of memberships, or members that do not match their roster";
        let mut previous = None;
        let decode_gap = |(memberships, uncopied_stores, uncopied_relays)| {
            Some(Gap { memberships: decode_memberships(memberships, &mut previous)?, uncopied_stores, uncopied_relays })
        };
        let gaps = gaps.into_iter().map(decode_gap).collect::<Option<_>>().ok_or(ERROR)?;
        if view > u64::MAX / 2 {
            return Err("the view number of the history exceeds 2^63");
        }
        Ok(Self {
            view,
            checkpoint_view,
            gaps,
            memberships: decode_memberships(memberships, &mut previous).ok_or(ERROR)?,
        })
    }
}
