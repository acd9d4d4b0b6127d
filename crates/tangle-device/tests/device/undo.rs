//! Undoing the changes of revoked keys in several steps.

use tangle_device::view::{ChangeFilter, PostChange, TextState};
use tangle_virtual::HostId;

use crate::erasure::Fixture;
use crate::support::TIMEOUT;

/// Returns two revoked devices. Each of `changes` is by the device with the index beside it.
fn start_with_revoked_changes(changes: Vec<(usize, PostChange)>) -> (Fixture, [HostId; 2]) {
    let mut fixture = Fixture::start();
    let stolen = [(); 2].map(|()| fixture.world.link_device(fixture.phone));
    fixture.world.network.run_for(TIMEOUT);
    changes.into_iter().for_each(|(index, change)| fixture.change_post(stolen[index], change));
    stolen.into_iter().for_each(|host| _ = fixture.world.revoke_device(fixture.phone, host));
    fixture.world.network.run_for(TIMEOUT);
    (fixture, stolen)
}

fn create_edits(signer_indexes: &[usize]) -> Vec<(usize, PostChange)> {
    signer_indexes.iter().map(|&index| (index, PostChange::Edit { text: format!("thief {index}") })).collect()
}

/// Undoes the changes of `signer` on `host`, and returns their number.
fn undo_changes(fixture: &mut Fixture, host: HostId, signer: HostId) -> usize {
    let filter = ChangeFilter { key: Some(fixture.world.get_node(signer).get_key()), ..Default::default() };
    let changes = fixture.world.call(host, |node, now| node.list_revoked_changes(now, &filter)).unwrap();
    let ids = Vec::from_iter(changes.iter().map(|change| change.id));
    let posts = fixture.world.call(host, |node, now| node.prepare_undo(now, &ids)).unwrap();
    crate::restores::wait_for_retained_copies(&mut fixture.world, host, &posts);
    fixture.world.call(host, |node, now| node.undo_changes(now, &ids)).unwrap();
    fixture.world.network.run_for(TIMEOUT);
    ids.len()
}

#[test]
fn an_undo_finds_the_change_that_an_earlier_undo_has_repeated() {
    let deletions = vec![(0, PostChange::Delete), (1, PostChange::Restore)];
    for changes in [create_edits(&[0, 1]), create_edits(&[1, 0, 1]), deletions] {
        let (mut fixture @ Fixture { admin, phone, .. }, stolen) = start_with_revoked_changes(changes);
        undo_changes(&mut fixture, phone, stolen[1]);
        fixture.world.restart_device(phone, true);
        fixture.world.network.run_for(TIMEOUT);
        assert_eq!(undo_changes(&mut fixture, phone, stolen[1]), 0);
        assert_eq!(undo_changes(&mut fixture, phone, stolen[0]), 1);
        fixture.assert_state(&[admin, phone], TextState::Edited);
        assert_eq!(stolen.map(|signer| undo_changes(&mut fixture, phone, signer)), [0; 2]);
    }
}

#[test]
fn an_undo_finds_the_change_that_another_device_has_repeated() {
    let (mut fixture @ Fixture { phone, laptop, .. }, stolen) = start_with_revoked_changes(create_edits(&[0, 1]));
    assert_eq!(undo_changes(&mut fixture, phone, stolen[1]), 1);
    assert_eq!(undo_changes(&mut fixture, laptop, stolen[0]), 1, "the repeated edit is not listed");
    fixture.assert_state(&[phone, laptop], TextState::Edited);
}

#[test]
fn a_thiefs_own_undo_does_not_keep_an_honest_edit_undone() {
    let mut fixture @ Fixture { admin, phone, feed, .. } = Fixture::start();
    let stolen = fixture.world.link_device(phone);
    fixture.world.network.run_for(TIMEOUT);
    let store = fixture.world.get_node(phone).get_store_mut();
    let honest_edit = store.read_graph(&feed, |graph| graph.get_id(graph.len() - 1)).unwrap();
    let ids = ["first", "second"].map(|text| {
        fixture.change_post(stolen, PostChange::Edit { text: text.into() });
        fixture.world.get_node(stolen).get_store_mut().read_graph(&feed, |graph| graph.get_id(graph.len() - 1)).unwrap()
    });
    fixture.world.call(stolen, |node, now| node.undo_changes(now, &[honest_edit, ids[1]])).unwrap();
    fixture.world.network.run_for(TIMEOUT);
    fixture.world.revoke_device(phone, stolen);
    assert_eq!(undo_changes(&mut fixture, phone, stolen), 3);
    fixture.assert_state(&[admin, phone], TextState::Edited);
}

#[test]
fn an_undo_finds_the_change_that_another_admin_has_repeated() {
    let mut fixture @ Fixture { admin, phone, feed, .. } = Fixture::start();
    fixture.world.add_member(admin, feed, phone, tangle_core::Role::Admin);
    let stolen = [(); 2].map(|()| fixture.world.link_device(admin));
    fixture.world.network.run_for(TIMEOUT);
    for (host, is_hidden) in stolen.into_iter().zip([true, false]) {
        fixture.change_post(host, PostChange::SetHidden { is_hidden });
    }
    stolen.into_iter().for_each(|host| _ = fixture.world.revoke_device(admin, host));
    assert_eq!(undo_changes(&mut fixture, admin, stolen[1]), 1);
    assert_eq!(undo_changes(&mut fixture, phone, stolen[0]), 1, "the repeated hiding is not listed");
}

/// ```text
/// post ─┬─ first stolen device: delete ──┬─ phone: restore
///       └─ second stolen device: delete ─┘
/// ```
#[test]
fn undoing_each_keys_concurrent_deletion_restores_the_post_in_either_order() {
    for order in [[0, 1], [1, 0]] {
        let mut fixture @ Fixture { admin, phone, .. } = Fixture::start();
        let stolen = [(); 2].map(|()| fixture.world.link_device(phone));
        fixture.world.network.run_for(TIMEOUT);
        fixture.world.set_online(stolen[0], false);
        stolen.into_iter().for_each(|host| fixture.change_post(host, PostChange::Delete));
        fixture.world.set_online(stolen[0], true);
        fixture.world.network.run_for(TIMEOUT);
        stolen.into_iter().for_each(|host| _ = fixture.world.revoke_device(phone, host));
        order.into_iter().for_each(|index| _ = undo_changes(&mut fixture, phone, stolen[index]));
        fixture.assert_state(&[admin, phone], TextState::Edited);
    }
}

/// ```text
/// post ── stolen: change ── revoke(stolen) ── laptop: undo ── revoke(laptop)
/// ```
#[test]
fn an_undo_is_not_undone_after_the_revocation_of_its_own_device() {
    for (change, is_offline) in [create_edits(&[0]).remove(0).1, PostChange::Delete]
        .into_iter()
        .flat_map(|change| [(change.clone(), false), (change, true)])
    {
        let mut fixture @ Fixture { admin, phone, .. } = Fixture::start();
        let laptop = fixture.world.link_device_with(phone, tangle_core::KeyLevel::Manage);
        let stolen = fixture.world.link_device(phone);
        fixture.world.network.run_for(TIMEOUT);
        fixture.change_post(stolen, change);
        fixture.world.set_online(laptop, !is_offline);
        fixture.world.revoke_device(laptop, stolen);
        assert_eq!(undo_changes(&mut fixture, laptop, stolen), 1);
        fixture.world.set_online(laptop, true);
        fixture.world.network.run_for(TIMEOUT);
        fixture.world.revoke_device(phone, laptop);
        assert_eq!(undo_changes(&mut fixture, phone, laptop), 0);

        // A later thief's edit lists the earlier changes too. Undoing the laptop's must not uncover the first thief's.
        let second_stolen = fixture.world.link_device(phone);
        fixture.world.network.run_for(TIMEOUT);
        fixture.change_post(second_stolen, create_edits(&[1]).remove(0).1);
        fixture.world.revoke_device(phone, second_stolen);
        let stolen_key = fixture.world.get_node(stolen).get_key();
        let undo_other_changes = |node: &mut tangle_device::DeviceNode, now| {
            let changes = node.list_revoked_changes(now, &ChangeFilter::default())?;
            node.undo_changes(
                now,
                &Vec::from_iter(changes.iter().filter(|change| change.key != stolen_key).map(|change| change.id)),
            )
        };
        fixture.world.call(phone, undo_other_changes).unwrap();
        fixture.world.network.run_for(TIMEOUT);
        fixture.assert_state(&[admin, phone], TextState::Edited);
    }
}
