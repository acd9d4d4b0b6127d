//! What a relay stores about its own disk, apart from its part in the fleet log.

use tangle_core::{PublicKey, Roster};
use tangle_fleet::{Adoption, FleetLog, Origin};
use tangle_store::Store;

use super::legacy::take_legacy_completeness;
use crate::mesh::Mesh;
use crate::revoked_keys::set_filter_complete;
use crate::values::{read_value, write_value};

/// The value is [`FleetLog::encode_state`].
pub(crate) const FLEET_LOG_KEY: &[u8] = b"relay/fleet_log";
/// The value is the [`Adoption`] in the run file, from its reading to the start of the node.
const RECORDED_ADOPTION_KEY: &[u8] = b"relay/recorded_adoption";
/// Present from the start of a relay whose run file is missing or unwritable to the start of its node.
const UNRECORDED_RUN_KEY: &[u8] = b"relay/unrecorded_run";
/// The value is an [`Origin`] other than the default, until the store has joined a log.
const ORIGIN_KEY: &[u8] = b"relay/origin";
const MIN_ROSTER_VERSION_KEY: &[u8] = b"relay/min_roster_version";

/// Makes a relay that opens `store` take new IDs for it, as is right for a restored backup.
pub(crate) fn mark_disk_as_replaced(store: &mut Store) {
    store.delete_value(FLEET_LOG_KEY);
    take_legacy_completeness(store);
    set_filter_complete(store, false);
}

/// Passes what the run file has recorded to the next [`load_fleet_log`].
pub(crate) fn set_recorded_adoption(store: &mut Store, adoption: Option<Adoption>) {
    match adoption {
        Some(adoption) => write_value(store, RECORDED_ADOPTION_KEY, &adoption),
        None => store.delete_value(RECORDED_ADOPTION_KEY),
    }
}

/// Tells the next [`load_fleet_log`] that the relay may have run on another store since it last used `store`.
pub fn mark_run_as_unrecorded(store: &mut Store) {
    set_recorded_adoption(store, None);
    write_value(store, UNRECORDED_RUN_KEY, &true);
}

pub(crate) fn get_origin(store: &Store) -> Origin {
    read_value(store, ORIGIN_KEY).unwrap_or_default()
}

pub(crate) fn set_origin(store: &mut Store, origin: Origin) {
    match origin {
        _ if origin == get_origin(store) => {}
        Origin::EarlierRun => store.delete_value(ORIGIN_KEY),
        _ => write_value(store, ORIGIN_KEY, &origin),
    }
}

/// `stored_version` is that of the roster under which the relay last ran.
pub(crate) fn load_fleet_log(
    store: &mut Store,
    key: PublicKey,
    (roster, stored_version): (&Roster, Option<u64>),
    seed: u64,
) -> FleetLog {
    if store.get_open_report().is_damaged {
        mark_disk_as_replaced(store);
    }
    let mut fleet = FleetLog::new(key, roster, store.get_value(FLEET_LOG_KEY), seed);
    // An added relay has lost no roster at its first start, but its network is not new.
    let origin = Some(get_origin(store)).filter(|origin| *origin != Origin::FirstStart || roster.version == 1);
    fleet.set_origin(origin.unwrap_or_default());
    if store.get_value(UNRECORDED_RUN_KEY).is_some() {
        store.delete_value(UNRECORDED_RUN_KEY);
        fleet.set_unrecorded_run();
    }
    let loaded_store = fleet.get_store();
    read_value(store, RECORDED_ADOPTION_KEY).into_iter().for_each(|adoption| fleet.compare_adoption(adoption));
    let is_complete = take_legacy_completeness(store) == Some(key);
    stored_version.filter(|_| is_complete).into_iter().for_each(|version| fleet.set_initial_store(version));
    // An unreadable last commit is usually an interrupted one, but it may have had posts with receipts.
    if store.get_open_report().may_have_lost_data() {
        fleet.truncate_store();
    }
    if fleet.get_store() != loaded_store {
        store.put_value(FLEET_LOG_KEY, fleet.encode_state());
    }
    fleet
}

/// Returns a message with the remedy if `store` requires a newer roster than that of `mesh`.
pub(crate) fn describe_lost_roster(mesh: &Mesh, store: &Store) -> Option<String> {
    let version = get_min_roster_version(store);
    (version > mesh.get_roster_version()).then(|| {
        format!("roster {version} is missing; if no relay or directory has it, run `tangle network reissue-roster`")
    })
}

/// Makes a relay that opens `store` start no log under a roster older than `version`, which it has had before.
pub(crate) fn require_roster_version(store: &mut Store, version: u64) {
    if version > get_min_roster_version(store).max(1) {
        write_value(store, MIN_ROSTER_VERSION_KEY, &version);
    }
}

/// Returns the newest roster version that this relay knows of. It may have lost that roster with its disk.
pub(super) fn get_known_roster_version(mesh: &Mesh, store: &Store) -> u64 {
    mesh.get_roster_version().max(get_min_roster_version(store))
}

fn get_min_roster_version(store: &Store) -> u64 {
    read_value(store, MIN_ROSTER_VERSION_KEY).unwrap_or(0)
}
