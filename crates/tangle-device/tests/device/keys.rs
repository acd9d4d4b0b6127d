//! Key notices, reports and recovery.

use std::sync::Arc;
use std::time::Duration;

use tangle_core::{KeyLevel, Kind, Role, SecretKey, TangleId};
use tangle_device::{AccessChange, AccessWarning, DeviceNode, EnrollmentNode, Member, RecoveryRequest};
use tangle_store::MemoryDisk;
use tangle_virtual::HostId;

use crate::support::{TIMEOUT, World, open_store};

fn count_notices(world: &mut World, host: HostId, feed: TangleId) -> usize {
    let graph = world.get_node(host).get_store_mut().read_uncommitted_graph(&feed, tangle_core::Graph::clone).unwrap();
    (0..graph.len())
        .filter_map(|index| graph.get_control_post(index))
        .filter(|post| *post.kind() == Kind::KeyNotice)
        .count()
}

#[test]
fn each_feed_gets_one_notice_after_catching_up_even_if_unfollowed_or_joined_later() {
    let mut world = World::start();
    let (phone, other_person) = (world.add_person(), world.add_person());
    let [laptop, tablet] = [(); 2].map(|()| world.link_device(phone));
    let [followed, unfollowed] = [(); 2].map(|()| world.create_feed(phone));
    world.call(phone, |node, now| node.unfollow_feed(now, unfollowed)).unwrap();
    let old_contact = world.get_status(phone).contact.parse().unwrap();
    world.network.run_for(TIMEOUT);
    world.set_online(phone, false);
    world.revoke_device(phone, laptop);
    world.network.run_for(TIMEOUT);
    assert_eq!(count_notices(&mut world, phone, followed), 0);

    world.restart_device(phone, true);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.publish(laptop, followed, 1).unwrap_err().get_cause(), "key_revoked");
    let later = world.create_feed(other_person);
    world.call(phone, |node, now| node.follow_feed(now, later)).unwrap();
    world.network.run_for(TIMEOUT);
    world.call(other_person, |node, now| node.grant_role(now, later, vec![old_contact], Role::Writer)).unwrap();
    world.network.run_for(TIMEOUT);
    world.restart_device(phone, true);
    world.network.run_for(TIMEOUT);
    assert_eq!([followed, unfollowed, later].map(|feed| count_notices(&mut world, tablet, feed)), [1, 1, 1]);
}

/// ```text
/// root ── grant(reported) ──┬── key_notice            (phone)
///                           └── grant(lapsed)         (laptop, offline)
/// ```
#[test]
fn a_revocation_reports_the_members_it_saw_and_those_it_did_not_see_lapse() {
    let mut world = World::start();
    let [phone, reported, lapsed] = [(); 3].map(|()| world.add_person());
    let (laptop, feed) = (world.link_device(phone), world.create_feed(phone));
    world.network.run_for(TIMEOUT);
    world.add_member(laptop, feed, reported, Role::Writer);
    world.network.run_for(TIMEOUT);
    world.set_online(laptop, false);
    world.add_member(laptop, feed, lapsed, Role::Writer);
    let report = world.revoke_device(phone, laptop);
    let [reported, lapsed] = [reported, lapsed].map(|host| world.get_node(host).get_identity());
    assert_eq!(report.added_members.iter().map(|member| member.identity).collect::<Vec<_>>(), [reported]);
    world.network.run_for(TIMEOUT);
    world.set_online(laptop, true);
    world.network.run_for(TIMEOUT);
    let expected = Member { identity: lapsed, role: Role::Writer };
    assert!(!world.get_node(phone).list_members(feed).unwrap().contains(&expected));
    let change = AccessChange::Restore { feed, identities: vec![lapsed], max_role: None };
    assert_eq!(world.change_access(phone, change).unwrap().unwrap().restored_members, std::slice::from_ref(&expected));
    world.wait_until_settled(phone);
    assert!(world.get_node(phone).list_members(feed).unwrap().contains(&expected));
}

#[test]
fn a_recovery_without_a_network_revokes_a_key_that_an_earlier_key_adds_afterwards() {
    // root <- add(stolen) <------- add(accomplice)
    //     \<- add(recovered) <---/
    let mut world = World::start();
    let (stolen, phrase) = world.add_person_with(None);
    let recovered = world.recover_identity(&phrase, None, &[]);
    let identity = world.get_node(recovered).get_identity();
    let copy_log = |world: &mut World, source, destination| {
        let posts = world.get_node(source).get_store_mut().read_posts(&identity, 0..u32::MAX, usize::MAX).unwrap();
        world.call(destination, |node, _| node.start_import(identity, posts)).unwrap();
        world.network.run_for(Duration::from_secs(1));
    };
    copy_log(&mut world, recovered, stolen);
    world.link_device_with(stolen, KeyLevel::Manage);
    world.network.run_for(Duration::from_secs(1));
    copy_log(&mut world, stolen, recovered);
    let keys = world.get_node(recovered).list_keys();
    assert_eq!(keys.len(), 3);
    assert!(keys.iter().all(|info| info.is_revoked != info.is_this_device), "{keys:#?}");
}

#[test]
fn a_complete_recovery_prevails_over_an_earlier_one_without_a_network() {
    for is_later_online in [true, false] {
        let mut world = World::start();
        let (lost, phrase) = world.add_person_with(Some(world.ticket.clone()));
        world.wait_until_settled(lost);
        let earlier = world.recover_identity(&phrase, None, &[]);
        world.network.run_for(Duration::from_secs(1));
        let later = world.recover_identity(&phrase, Some(world.ticket.clone()), &[]);
        world.wait_until_settled(later);
        world.restart_device(later, is_later_online);
        world.restart_device(earlier, true);
        let ticket = world.ticket.clone();
        world.call(earlier, |node, _| node.set_network(ticket)).unwrap();
        world.network.run_for(Duration::from_secs(10));
        assert!(world.get_status(earlier).is_revoked);
        world.restart_device(later, true);
        world.network.run_for(Duration::from_secs(10));
        assert_eq!([lost, later].map(|host| world.get_status(host).is_revoked), [true, false]);
    }
}

#[test]
fn a_recovery_without_a_network_revokes_the_earlier_keys_when_it_learns_of_them() {
    let mut world = World::start();
    let (phone, phrase) = world.add_person_with(Some(world.ticket.clone()));
    let (kept, feed) = (world.link_device(phone), world.create_feed(phone));
    world.publish(phone, feed, 2).unwrap();
    world.wait_until_settled(phone);
    let kept_key = world.get_node(kept).get_key();
    let recovered = world.recover_identity(&phrase, None, &[kept_key]);
    world.restart_device(recovered, true);
    let ticket = world.ticket.clone();
    world.call(recovered, |node, _| node.set_network(ticket)).unwrap();
    world.wait_for_post_count(recovered, feed, 2);
    world.network.run_for(Duration::from_secs(10));
    assert_eq!([phone, kept, recovered].map(|host| world.get_status(host).is_revoked), [true, false, false]);
    assert_eq!(count_notices(&mut world, kept, feed), 1);
}

#[test]
fn a_recovery_that_ends_before_it_adds_its_key_is_reported_as_incomplete() {
    let (_, phrase) = World::start().add_person_with(None);
    let (now, key, mut keyless_count) = (Default::default(), SecretKey::from_bytes([7; 32]), 0);
    for call_count in 0.. {
        let (disk, request) = (Arc::new(MemoryDisk::new()), RecoveryRequest::new(phrase.clone(), None));
        let mut node = EnrollmentNode::start_recovery(now, open_store(&disk), key.clone(), request, [1; 32]).unwrap();
        disk.set_failing_calls(disk.get_call_count() + call_count..u64::MAX);
        if node.take_result().unwrap().unwrap().into_device(now, Default::default()).is_ok() {
            break;
        }
        let store = open_store(&Arc::new(disk.copy_contents()));
        if let Ok(node) = DeviceNode::open(store, key.clone(), Default::default()) {
            keyless_count += usize::from(node.list_keys().is_empty());
            assert!(node.get_status().access_warnings.contains(&AccessWarning::IncompleteRecovery), "{call_count}");
        }
    }
    assert!(keyless_count > 0);
}
