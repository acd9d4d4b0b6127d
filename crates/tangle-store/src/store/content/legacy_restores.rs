//! Completes the restores that a release of store format 2 signed. It fetched and uploaded only the text, and a home releases
//! the files with the text only while the device has that release.

use tangle_core::TangleId;

use super::state::{Demand, EntryState};
use crate::{Result, Store, StoreEvent};

impl EntryState {
    /// Adds the on-demand parts to a stored demand with `is_restored_here` that lacks them.
    pub(super) fn upgrade_restore_demand(&mut self) {
        if let Some(Demand { requested_parts, is_restored_here: true }) = &mut self.demand
            && let Some(range) = self.root.map(|root| root.get_on_demand_indexes())
            && !requested_parts.contains(&range)
        {
            requested_parts.push(range);
        }
    }
}

impl Store {
    /// Follows a home's request for absent parts of `state`. If this device restored that message from a text that it had
    /// retained, format 2 stored neither a demand nor a release, so this stores the demand.
    pub(super) fn resume_legacy_restore(&mut self, tangle: &TangleId, state: &mut EntryState) -> Result<()> {
        let is_candidate = !state.is_merge && !state.is_withheld && !state.is_restored_here();
        let Some(owner) = self.get_owner().filter(|_| is_candidate) else { return Ok(()) };
        if state.is_complete() || !self.read_graph(tangle, |graph| graph.is_content(state.index))? {
            return Ok(());
        }
        self.index_changes(tangle)?;
        let message = self.read_message_state(tangle, state.index)?;
        if message.is_banned() || !self.read_graph(tangle, |graph| message.is_restored_by(graph, owner, true))? {
            return Ok(());
        }
        self.load_releases(tangle, std::slice::from_mut(state))?;
        if state.release.is_none() {
            state.demand.get_or_insert_default().is_restored_here = true;
            state.upgrade_restore_demand();
            self.put_demands(tangle, state.demand.clone().map(|demand| (state.index, demand)));
            self.events.push_back(StoreEvent::BodiesNeeded { tangle: *tangle, indexes: vec![state.index] });
        }
        Ok(())
    }
}
