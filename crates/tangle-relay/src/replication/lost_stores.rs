//! Whether a store that another relay has lost may have saved posts with an absent relay, unseen by this one.
//!
//! The run file outlasts the store. It names the last run, and counts the absent relays that this run has reached. A
//! relay reports both on each connection, and the receiver compares them with what it had heard on the previous one.

use tangle_store::Store;
use tangle_sync::Features;

use super::Replication;
use super::message::{RepairMessage, RunPosition, RunReport};
use crate::context::Context;
use crate::mesh::Mesh;
use crate::placement::RelayId;
use crate::values::{read_value, write_value};

/// The value is the [`RunPosition::id`] of the present run.
const RUN_ID_KEY: &[u8] = b"relay/run_id";
/// The value is [`RunReport::lost_store`].
const LOST_STORE_KEY: &[u8] = b"relay/lost_store";

/// Records the start of the run `id`. `lost_store` is set if `store` may lack posts of the previous run.
pub(crate) fn record_run_start(store: &mut Store, id: &str, lost_store: Option<RunPosition>) {
    write_value(store, RUN_ID_KEY, &id);
    lost_store.inspect(|position| write_value(store, LOST_STORE_KEY, position));
}

/// What this relay has heard of another one's runs. It outlasts the connection.
#[derive(Default)]
pub(super) struct PeerRuns {
    last_report: Option<RunReport>,
    /// Set if posts may have failed to arrive since `last_report`: the absent relays that may also have saved those.
    unfetched_partners: Option<Vec<RelayId>>,
}

fn list_disconnected_relays(mesh: &Mesh) -> impl Iterator<Item = RelayId> {
    mesh.list_peers().filter(|&relay| mesh.get_connection(relay).is_none())
}

impl Replication {
    /// See [`RunPosition::return_count`].
    pub fn get_return_count(&self) -> u64 {
        self.return_count
    }

    /// It must precede the inventory request, whose answer may vouch for the lost store's posts.
    pub(super) fn send_run_report(&self, context: &mut Context, relay: RelayId) {
        let store = context.engine.get_store();
        if context.mesh.get_connection(relay).is_some_and(|found| found.features.contains(Features::RUN_REPORTS))
            && let Some(id) = read_value(store, RUN_ID_KEY)
        {
            let run = RunPosition { id, return_count: self.return_count };
            let report = RunReport { run, lost_store: read_value(store, LOST_STORE_KEY) };
            context.send_repair_message(relay, RepairMessage::Run(report));
        }
    }

    /// Tells all relays that an absence has ended. That must be sent before the two relays can save a post together.
    pub(super) fn report_return(&mut self, context: &mut Context) {
        self.return_count += 1;
        self.report_absences(context);
        context.mesh.list_other_relays().for_each(|relay| self.send_run_report(context, relay));
    }

    /// Records the end of the connection to `relay`. Its inventory state and absence reports must still be present.
    pub(super) fn record_unfetched_pairs(&mut self, mesh: &Mesh, relay: RelayId, is_lagging: bool) {
        let peer = &mut self.peers[relay.to_index()];
        let is_fetched = peer.has_inventory() && peer.missing_count == 0;
        if is_lagging || !is_fetched {
            let is_excluded = |other| is_fetched && self.absences.has_open_report(mesh, relay, other);
            let partners = list_disconnected_relays(mesh).filter(|&other| !is_excluded(other));
            peer.runs.unfetched_partners.get_or_insert_with(|| partners.collect());
        }
    }

    /// Stops vouching for `relay` together with each absent relay that its lost store may have reached unseen.
    pub(super) fn handle_run_report(&mut self, context: &Context, relay: RelayId, report: RunReport) {
        let runs = &mut self.peers[relay.to_index()].runs;
        let (lost_store, unfetched_partners) = (report.lost_store.clone(), runs.unfetched_partners.take());
        let Some(heard) = runs.last_report.replace(report) else { return };
        let Some(lost) = lost_store.filter(|lost| heard.lost_store.as_ref() != Some(lost)) else { return };
        let has_seen_run = lost.id == heard.run.id && lost.return_count <= heard.run.return_count;
        let (mut partners, mut unreached_keys) = (Vec::from_iter(list_disconnected_relays(context.mesh)), Vec::new());
        match unfetched_partners {
            _ if !has_seen_run => {}
            Some(unfetched) => {
                let unreached = partners.extract_if(.., |partner| !unfetched.contains(partner));
                unreached_keys.extend(unreached.map(|partner| context.mesh.get_key(partner)));
            }
            None => {
                partners.clear();
                self.observations.verify_loss(relay);
            }
        }
        self.absences.set_replaced_witness(relay, &unreached_keys);
        self.observations.remove_partner(relay, &partners);
        self.doubt_pairs(context, relay, &partners);
    }
}
