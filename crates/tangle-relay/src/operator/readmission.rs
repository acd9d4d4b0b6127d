//! Signing a roster of named relays over whatever roster they have, after a thief of the operator key has changed that.
//!
//! It needs neither the fleet log nor a relay of the replaced roster, since the thief may control both.

use tangle_core::{PublicKey, RelayInfo, Roster};

use super::client::query_listed_relays;
use super::directory::{add_relay_info, is_named};
use super::{NetworkDirectory, OperatorError};
use crate::limits::{QUORUM_COUNT, ROSTER_SERIES_LENGTH};

impl NetworkDirectory {
    /// Finds each of `names`, an address or a key, among the relays that this directory's rosters have ever listed.
    pub fn find_known_relays(&self, names: &[String]) -> Result<Vec<RelayInfo>, OperatorError> {
        let find_relay = |name: &String| {
            let known = self.get_roster().roster.relays.iter().chain(&self.former_relays);
            match Vec::from_iter(known.filter(|relay| is_named(relay, name)))[..] {
                [] => Err(OperatorError::UnknownFormerRelay(name.clone())),
                [relay] => Ok(RelayInfo { is_draining: false, ..relay.clone() }),
                ref relays => {
                    let keys = Vec::from_iter(relays.iter().map(|relay| relay.key.to_string())).join(", ");
                    Err(OperatorError::ReusedAddress { address: name.clone(), keys })
                }
            }
        };
        names.iter().map(find_relay).collect()
    }

    /// Signs a roster of exactly `relays`, with `change`, and gives it to them. Most of them must answer.
    /// The caller holds the lock of the directory.
    pub(super) fn readmit_relays(
        &mut self,
        relays: &[RelayInfo],
        change: impl FnOnce(&mut Roster) -> Result<(), OperatorError>,
    ) -> Result<(), OperatorError> {
        self.check_write_access()?;
        let mut listed = Roster::new(0, Vec::new());
        relays.iter().try_for_each(|relay| add_relay_info(&mut listed, relay))?;
        if listed.relays.len() < QUORUM_COUNT.min(self.get_roster().roster.relays.len()) {
            return Err(OperatorError::TooFewRelays);
        }
        let status = query_listed_relays(self.get_operator_key(), self.get_roster(), &listed.relays)?;
        let (reachable_count, relay_count) = (status.reachable_count, listed.relays.len());
        if 2 * reachable_count <= relay_count {
            return Err(OperatorError::NamedRelaysUnreachable { reachable_count, relay_count });
        }
        let rosters = status.other_rosters.iter().chain([&self.get_roster().roster]);
        let newest = rosters.max_by_key(|roster| (roster.get_key_changes().len(), roster.version));
        let newest = newest.unwrap_or(&self.get_roster().roster);
        let mut draft = newest.create_successor(listed.relays);
        draft.record_removals(self.get_roster().roster.relays.iter().map(|relay| relay.key));
        change(&mut draft)?;
        // A new series decides about all relays. Each key change starts one that no replaced key can reach.
        let next_series = (newest.version / ROSTER_SERIES_LENGTH + 1) * ROSTER_SERIES_LENGTH;
        draft.version = next_series.max(draft.get_version_range().start);
        let (version, keys) = (draft.version, Vec::<PublicKey>::from_iter(draft.relays.iter().map(|relay| relay.key)));
        self.save_roster(self.sign_roster(draft)?)?;
        let answers = self.exchange_rosters()?;
        let has_answered = |key: &&PublicKey| answers.find_report(key).is_some_and(|report| report.status.is_some());
        if 2 * keys.iter().filter(has_answered).count() <= relay_count {
            return Err(OperatorError::NotDistributed(version));
        }
        Ok(())
    }
}
