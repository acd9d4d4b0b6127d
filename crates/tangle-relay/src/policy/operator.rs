//! The relay's end of `tangle network block`, `vouch`, `policy` and `sponsors`.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tangle_core::{Graph, IdPrefix, IdentityId, TangleId};
use tangle_store::{BarrierId, Store};
use tangle_sync::{ConnectionId, send_relay_message};

use super::ledger::Account;
use super::sponsors::{EARLIER_RELEASE, find_chain, find_sponsor};
use super::{DecisionFloor, NetworkPolicy, PolicyMessage, decision};
use crate::context::Context;
use crate::limits::{MAX_SPONSOR_DEPTH, TABLE_PAGE_BYTES};
use crate::message::RelayMessage;

/// A feed has several successors only after concurrent conversions.
const MAX_DESCRIBED_SUCCESSORS: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum OperatorRequest {
    /// Signed records. `Decisions` answers once they are durable, with the records that now hold for their keys, and the floor.
    Decide(Bytes),
    Digest,
    List {
        first_index: u16,
    },
    Sponsors(IdentityId),
    /// Asks for the stored tangles whose IDs start with this text.
    FindTangles(String),
    /// A relay of 5e1c89f8 closes the connection at this one.
    DescribeTangles(Vec<TangleId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum OperatorAnswer {
    Decisions {
        records: Bytes,
        next_index: Option<u16>,
    },
    Digest {
        digest: u64,
        roster_version: u64,
    },
    /// The identity, its sponsor, and so on.
    Sponsors(Vec<SponsorReport>),
    /// At most two.
    Tangles(Vec<TangleId>),
    /// Of the stored ones among the requested tangles. The operator asks again for those that are `loading`.
    Descriptions {
        tangles: Vec<TangleDescription>,
        loading: Vec<TangleId>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TangleDescription {
    pub id: TangleId,
    pub is_feed: bool,
    /// The feeds that this one claims to be converted from or to.
    pub linked_ids: BTreeSet<TangleId>,
}

fn describe_tangles(store: &mut Store, ids: Vec<TangleId>) -> OperatorAnswer {
    let (mut tangles, mut loading) = (Vec::new(), Vec::new());
    for id in ids {
        let describe_graph = |graph: &Graph| {
            let successors = graph.list_successors().into_iter().chain(graph.list_superseded_successors());
            let linked_ids = successors.take(MAX_DESCRIBED_SUCCESSORS).chain(graph.get_predecessor()).collect();
            graph.get_root().map(|_| TangleDescription { id, is_feed: graph.is_feed(), linked_ids })
        };
        if store.contains_tangle(&id) {
            match store.try_read(|store| store.read_graph(&id, describe_graph)) {
                Poll::Ready(result) => tangles.extend(result.ok().flatten()),
                Poll::Pending => loading.push(id),
            }
        }
    }
    OperatorAnswer::Descriptions { tangles, loading }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SponsorReport {
    pub prefix: IdPrefix,
    /// `None` if the relay does not store the identity's log.
    pub identity: Option<IdentityId>,
    pub is_vouched: bool,
    pub is_vouched_by_operator: bool,
    pub is_from_earlier_release: bool,
    pub is_blocked: bool,
    /// What the identity, and all that have it in their chains, have uploaded to the relay.
    pub byte_count: u64,
}

impl NetworkPolicy {
    pub fn handle_operator_request(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        request: OperatorRequest,
    ) {
        let answer = match request {
            OperatorRequest::Decide(records) => {
                self.merge_decisions(context, &records);
                let (store, layout) = (context.engine.get_store_mut(), &decision::LAYOUT);
                let keys = records.chunks_exact(layout.record_bytes).map(|record| &record[..layout.key_bytes]);
                let records = keys.flat_map(|key| layout.iterate_records(store, key));
                let records = records.chain(DecisionFloor::find_record(store)).flatten().copied().collect();
                let answer = OperatorAnswer::Decisions { records, next_index: None };
                return self.pending_answers.push((store.request_barrier(), connection, answer));
            }
            OperatorRequest::Digest => OperatorAnswer::Digest {
                digest: self.decisions.table.digest,
                roster_version: context.mesh.get_roster_version(),
            },
            OperatorRequest::List { first_index } => {
                let (table, store) = (&self.decisions.table, context.engine.get_store());
                let (records, next_index) =
                    table.read_difference(store, first_index, &BTreeMap::new(), TABLE_PAGE_BYTES);
                OperatorAnswer::Decisions { records: records.into(), next_index }
            }
            OperatorRequest::FindTangles(prefix) => {
                let tangles = context.engine.get_store().list_tangles().into_iter();
                OperatorAnswer::Tangles(tangles.filter(|id| id.to_string().starts_with(&prefix)).take(2).collect())
            }
            OperatorRequest::DescribeTangles(ids) => describe_tangles(context.engine.get_store_mut(), ids),
            OperatorRequest::Sponsors(identity) => {
                OperatorAnswer::Sponsors(self.list_sponsors(context.engine.get_store(), identity))
            }
        };
        send_relay_message(context.io, connection, &RelayMessage::Policy(PolicyMessage::Answer(answer)));
    }

    pub(super) fn send_answers(&mut self, context: &mut Context, barrier: BarrierId) {
        for (_, connection, answer) in self.pending_answers.extract_if(.., |(awaited, ..)| *awaited == barrier) {
            send_relay_message(context.io, connection, &RelayMessage::Policy(PolicyMessage::Answer(answer)));
        }
    }

    fn list_sponsors(&self, store: &Store, identity: IdentityId) -> Vec<SponsorReport> {
        let tangles = store.list_tangles();
        let create_report = |prefix: IdPrefix| SponsorReport {
            prefix,
            identity: tangles.iter().copied().chain([identity]).find(|tangle| tangle.get_prefix() == prefix),
            is_vouched: find_chain(&self.sponsors.table, store, prefix).is_some(),
            is_vouched_by_operator: decision::is_vouched_by_operator(store, &prefix),
            is_from_earlier_release: find_sponsor(&self.sponsors.table, store, &prefix) == Some(EARLIER_RELEASE),
            is_blocked: decision::is_blocked(store, &prefix),
            byte_count: self.ledger.get_usage(store, Account::Sponsor(prefix))
                + self.ledger.sum_stranger_usage(store, prefix),
        };
        let create_next = |report: &SponsorReport| {
            let is_last = report.is_vouched_by_operator || report.is_from_earlier_release;
            find_sponsor(&self.sponsors.table, store, &report.prefix).filter(|_| !is_last).map(create_report)
        };
        std::iter::successors(Some(create_report(identity.get_prefix())), create_next)
            .take(MAX_SPONSOR_DEPTH + 1)
            .collect()
    }
}
