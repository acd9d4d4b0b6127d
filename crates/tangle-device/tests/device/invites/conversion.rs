//! Converting a feed to post format 2. A call that names the predecessor stands for a device that lacks the conversion.

use tangle_core::{Graph, KeyLevel, PostFormat, Role, TangleId};
use tangle_device::view::PageCursor;
use tangle_device::{AccessChange, AccessWarning};
use tangle_virtual::HostId;

use super::{JOINED, add_newcomer, add_synced_member, find_role, issue_invite, reconnect_device, remove_member};
use crate::support::{TIMEOUT, World};

fn sign_conversion(world: &mut World, owner: HostId, feed: TangleId) -> TangleId {
    let prepare = |_| world.call(owner, |node, now| node.prepare_conversion(now, feed)).unwrap();
    let successor = (0..).find_map(prepare).unwrap();
    world.call(owner, |node, now| node.finish_conversion(now, feed, successor)).unwrap();
    successor
}

pub fn convert_feed(world: &mut World, owner: HostId, feed: TangleId) -> TangleId {
    let successor = sign_conversion(world, owner, feed);
    world.network.run_for(TIMEOUT);
    successor
}

fn list_texts(world: &mut World, host: HostId, feed: TangleId) -> Vec<String> {
    let node = world.get_node(host);
    let page = node.list_feed_posts(node.get_successors().resolve_feed(feed), PageCursor::Before(None), 100, false);
    let texts = page.unwrap().posts.into_iter().map(|post| post.text);
    texts.filter(|text| !text.contains("upgrade tangle")).collect()
}

fn list_roles(world: &mut World, observer: HostId, tangles: [TangleId; 2], member: HostId) -> [Option<Role>; 2] {
    tangles.map(|tangle| find_role(world, observer, tangle, member))
}

fn grant_role(world: &mut World, admin: HostId, feed: TangleId, member: HostId, role: Role) {
    let contacts = vec![world.get_status(member).contact.parse().unwrap()];
    world.change_access(admin, AccessChange::Grant { feed, contacts, role }).unwrap();
    world.network.run_for(TIMEOUT);
}

#[test]
fn members_keep_their_roles_history_and_read_markers() {
    let (mut world, feed, [owner, writer, absent]) = World::start_with_feed(PostFormat::V1);
    let [admin, reader] = [Role::Admin, Role::Reader].map(|role| add_synced_member(&mut world, owner, feed, role));
    world.send_text(writer, feed, "read");
    world.call(reader, |node, _| node.mark_read(feed)).unwrap();
    let unread_id = world.send_text(writer, feed, "unread");
    world.set_online(absent, false);
    world.send_text(absent, feed, "offline");
    let successor = convert_feed(&mut world, owner, feed);
    assert_eq!(sign_conversion(&mut world, owner, feed), successor);
    let later_id = world.send_text(writer, successor, "later");
    let unread_ids = world.get_node(reader).list_unread_feed_posts(successor).unwrap();
    assert!(matches!(unread_ids[..], [first, _announcement, last] if [first, last] == [unread_id, later_id]));

    reconnect_device(&mut world, absent);
    world.restart_device(reader, true);
    world.network.run_for(TIMEOUT);
    let roles = [Role::Owner, Role::Admin, Role::Writer, Role::Writer, Role::Reader];
    for (host, role) in std::iter::zip([owner, admin, writer, absent, reader], roles) {
        assert_eq!(list_roles(&mut world, host, [feed, successor], host), [Some(role); 2]);
        assert_eq!(list_texts(&mut world, host, feed), ["read", "unread", "offline", "later"]);
        assert_eq!(world.get_status(host).access_warnings, []);
    }
    let is_private_format_2 = |graph: &Graph| graph.format() == PostFormat::V2 && !graph.is_public();
    assert_eq!(world.read_at_relays(successor, is_private_format_2), [true; 3]);
}

#[test]
fn an_absent_member_gets_the_posts_of_concurrent_conversions() {
    let (mut world, feed, [phone, member]) = World::start_with_feed(PostFormat::V1);
    let laptop = world.link_device(phone);
    world.network.run_for(TIMEOUT);
    [phone, laptop, member].into_iter().for_each(|host| world.set_online(host, false));
    let successors = [phone, laptop].map(|host| sign_conversion(&mut world, host, feed));
    for (host, successor) in std::iter::zip([phone, laptop], successors) {
        world.send_text(host, successor, "concurrent");
    }
    [phone, laptop, member].into_iter().for_each(|host| reconnect_device(&mut world, host));
    world.network.run_for(TIMEOUT);
    for successor in successors {
        assert_eq!(list_texts(&mut world, member, successor), ["concurrent"]);
        assert!(!world.get_node(member).is_secondary_tangle(&successor));
    }

    let present = world.get_node(phone).get_successors().resolve_feed(feed);
    let ticket = issue_invite(&mut world, phone, present, 1);
    let (newcomer, _) = add_newcomer(&mut world, &ticket);
    world.network.run_for(TIMEOUT);
    let node = world.get_node(newcomer);
    let listed_feeds = successors.into_iter().chain([feed]).filter(|tangle| !node.is_secondary_tangle(tangle));
    assert_eq!(Vec::from_iter(listed_feeds), [present]);
    assert!(node.is_feed_current(present) && node.is_current());
}

#[test]
fn an_absent_member_gets_a_superseded_successor_whose_converting_key_is_revoked() {
    let (mut world, feed, [phone, member]) = World::start_with_feed(PostFormat::V1);
    let devices = [(); 2].map(|()| world.link_device(phone));
    world.network.run_for(TIMEOUT);
    devices.into_iter().chain([member]).for_each(|host| world.set_online(host, false));
    let successors = devices.map(|host| sign_conversion(&mut world, host, feed));
    for (host, successor) in std::iter::zip(devices, successors) {
        world.send_text(host, successor, "concurrent");
    }
    devices.into_iter().for_each(|host| reconnect_device(&mut world, host));
    world.network.run_for(TIMEOUT);
    let present = world.get_node(phone).get_successors().resolve_feed(feed);
    for host in devices {
        world.revoke_device(phone, host);
        world.network.run_for(TIMEOUT);
    }
    reconnect_device(&mut world, member);
    world.network.run_for(TIMEOUT);
    assert_eq!(world.get_node(member).get_successors().resolve_feed(feed), present);
    for successor in successors {
        assert!(world.get_node(member).is_feed_followed(&successor), "is present: {}", successor == present);
        assert_eq!(list_texts(&mut world, member, successor), ["concurrent"]);
    }
}

#[test]
fn following_a_stored_tangle_of_a_converted_feed_gets_the_other() {
    for is_successor in [false, true] {
        let (mut world, feed, [owner]) = World::start_with_feed(PostFormat::V1);
        world.send_text(owner, feed, "earlier");
        let (successor, newcomer) = (convert_feed(&mut world, owner, feed), world.add_person());
        grant_role(&mut world, owner, successor, newcomer, Role::Reader);
        world.send_text(owner, successor, "later");
        let tangle = if is_successor { successor } else { feed };
        let posts = world.read_feed(owner, tangle);
        world.call(newcomer, |node, _| node.start_import(tangle, posts)).unwrap();
        world.network.run_for(TIMEOUT);
        world.restart_device(newcomer, true);
        world.network.run_for(TIMEOUT);
        world.network.set_disk_delay(newcomer, std::time::Duration::from_millis(100));
        world.call(newcomer, |node, now| node.follow_feed(now, tangle)).unwrap();
        world.wait_until(newcomer, |node| node.is_current());
        assert!([feed, successor].iter().all(|tangle| world.get_node(newcomer).is_feed_followed(tangle)));
        assert_eq!(list_texts(&mut world, newcomer, successor), ["earlier", "later"]);
    }
}

#[test]
fn the_copy_of_a_removal_that_precedes_its_original_causes_no_grant() {
    let (mut world, feed, [phone, member]) = World::start_with_feed(PostFormat::V1);
    let (laptop, identity) = (world.link_device(phone), world.get_node(member).get_identity());
    let successor = convert_feed(&mut world, phone, feed);
    world.set_online(phone, false);
    remove_member(&mut world, laptop, successor, member);
    let posts = world.read_feed(laptop, feed);
    world.call(phone, |node, _| node.start_import(feed, posts)).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(list_roles(&mut world, phone, [feed, successor], member), [None, Some(Role::Writer)]);
    reconnect_device(&mut world, phone);
    assert_eq!(list_roles(&mut world, phone, [feed, successor], member), [None; 2]);
    assert_eq!(world.read_at_relays(feed, |graph| graph.list_role_changes(&identity).len()), [2; 3]);
    assert_eq!(world.get_status(phone).access_warnings, []);
}

/// Release 90e0eba8 stores a conversion without reviewing it.
#[test]
fn an_upgraded_device_is_not_current_before_it_has_searched_for_conversions() {
    let (mut world, feed, [owner]) = World::start_with_feed(PostFormat::V1);
    let (successor, member) = (convert_feed(&mut world, owner, feed), world.add_person());
    grant_role(&mut world, owner, successor, member, Role::Reader);
    let posts = world.read_feed(owner, feed);
    world.call(member, |node, _| node.start_import(feed, posts)).unwrap();
    world.network.run_for(TIMEOUT);
    let delete_value = |world: &mut World, key: &[u8]| {
        world.call(member, |node, _| node.get_store_mut().delete_value(key));
        world.network.run_for(TIMEOUT);
    };
    delete_value(&mut world, &[b"unreviewed-conversion/1/", &feed.0[..]].concat());
    world.restart_device(member, true);
    world.call(member, |node, now| node.follow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    assert!(!world.get_node(member).is_feed_followed(&successor));
    // The search loads one feed after the other.
    (0..200).for_each(|_| _ = world.create_feed(member));
    delete_value(&mut world, b"conversion-search/1");
    world.restart_device(member, true);
    world.devices[&member].1.drop_cache();
    world.wait_until(member, |node| node.is_current() || node.is_feed_current(feed));
    assert_eq!(world.get_node(member).get_successors().resolve_feed(feed), successor);
}

#[test]
fn a_conversion_from_a_peer_undoes_no_unfollow_of_another_device() {
    let (mut world, feed, [owner, laptop]) = World::start_with_feed(PostFormat::V1);
    let phone = world.link_device(laptop);
    world.network.run_for(TIMEOUT);
    world.set_online(phone, false);
    let tangles = [feed, convert_feed(&mut world, owner, feed)];
    tangles.into_iter().for_each(|tangle| world.call(laptop, |node, now| node.unfollow_feed(now, tangle)).unwrap());
    world.sync_directly(phone, owner).unwrap();
    world.network.run_for(TIMEOUT);
    assert!(world.get_node(phone).is_feed_followed(&tangles[1]));
    reconnect_device(&mut world, phone);
    for host in [phone, laptop] {
        assert_eq!(tangles.map(|tangle| world.get_node(host).is_feed_followed(&tangle)), [false; 2]);
    }
}

#[test]
fn only_the_owner_converts() {
    let (mut world, feed, [owner]) = World::start_with_feed(PostFormat::V1);
    let admin = add_synced_member(&mut world, owner, feed, Role::Admin);
    let error = world.call(admin, |node, now| node.prepare_conversion(now, feed)).unwrap_err();
    assert!(error.to_string().contains("only the owner"), "{error}");
}

#[test]
fn earlier_and_later_invites_give_the_whole_history() {
    let (mut world, feed, [owner]) = World::start_with_feed(PostFormat::V1);
    world.send_text(owner, feed, "earlier");
    let earlier_ticket = issue_invite(&mut world, owner, feed, 1);
    let successor = convert_feed(&mut world, owner, feed);
    world.send_text(owner, successor, "later");
    for ticket in [earlier_ticket, issue_invite(&mut world, owner, successor, 1)] {
        let (newcomer, state) = add_newcomer(&mut world, &ticket);
        world.network.run_for(TIMEOUT);
        assert_eq!(state, JOINED);
        assert_eq!(list_roles(&mut world, owner, [feed, successor], newcomer), [Some(Role::Writer); 2]);
        assert_eq!(list_texts(&mut world, newcomer, feed), ["earlier", "later"]);
    }
}

#[test]
fn a_removal_or_demotion_in_either_tangle_applies_to_both() {
    for position in 0..2 {
        let (mut world, feed, [owner, removed, demoted]) = World::start_with_feed(PostFormat::V1);
        let admin = add_synced_member(&mut world, owner, feed, Role::Admin);
        let tangles = [feed, convert_feed(&mut world, owner, feed)];
        world.set_online(owner, false);
        remove_member(&mut world, admin, tangles[position], removed);
        grant_role(&mut world, admin, tangles[position], demoted, Role::Reader);
        assert_eq!(list_roles(&mut world, admin, tangles, removed), [None; 2]);
        assert_eq!(list_roles(&mut world, admin, tangles, demoted), [Some(Role::Reader); 2]);
        tangles.into_iter().for_each(|tangle| _ = world.send_text(admin, tangle, "secret"));
        assert_eq!(list_texts(&mut world, removed, feed), [""; 0]);
        assert_eq!(list_texts(&mut world, demoted, feed), ["secret"; 2]);
    }
}

#[test]
fn a_senior_admin_can_still_remove_a_junior_one() {
    let (mut world, feed, [owner]) = World::start_with_feed(PostFormat::V1);
    let senior = add_synced_member(&mut world, owner, feed, Role::Admin);
    let junior = add_synced_member(&mut world, senior, feed, Role::Admin);
    let successor = convert_feed(&mut world, owner, feed);
    let identity = world.get_node(senior).get_identity();
    assert!(world.call(junior, |node, now| node.revoke_members(now, successor, vec![identity])).is_err());
    remove_member(&mut world, senior, successor, junior);
    assert_eq!(list_roles(&mut world, owner, [feed, successor], junior), [None; 2]);
}

#[test]
fn changes_concurrent_with_the_conversion_reach_the_successor() {
    let (mut world, feed, [owner, removed]) = World::start_with_feed(PostFormat::V1);
    let (admin, newcomer) = (add_synced_member(&mut world, owner, feed, Role::Admin), world.add_person());
    world.set_online(admin, false);
    world.add_member(admin, feed, newcomer, Role::Writer);
    remove_member(&mut world, admin, feed, removed);
    let tangles = [feed, convert_feed(&mut world, owner, feed)];
    reconnect_device(&mut world, admin);
    assert_eq!(list_roles(&mut world, owner, tangles, newcomer), [Some(Role::Writer); 2]);
    assert_eq!(list_roles(&mut world, owner, tangles, removed), [None; 2]);
    assert_eq!(world.get_node(newcomer).get_successors().resolve_feed(feed), tangles[1]);
    assert_eq!(world.get_status(owner).access_warnings, []);
}

#[test]
fn a_removed_admins_late_changes_in_the_predecessor_have_no_effect_in_the_successor() {
    let (mut world, feed, [owner, writer]) = World::start_with_feed(PostFormat::V1);
    let (admin, accomplice) = (add_synced_member(&mut world, owner, feed, Role::Admin), world.add_person());
    world.set_online(admin, false);
    let successor = convert_feed(&mut world, owner, feed);
    remove_member(&mut world, owner, successor, admin);
    world.add_member(admin, feed, accomplice, Role::Admin);
    remove_member(&mut world, admin, feed, writer);
    world.set_online(admin, true);
    _ = world.sync_directly(admin, writer);
    world.network.run_for(2 * TIMEOUT);
    let roles = [admin, accomplice, writer].map(|member| list_roles(&mut world, owner, [feed, successor], member));
    assert_eq!(roles, [[None; 2], [None; 2], [Some(Role::Writer); 2]]);
}

#[test]
fn a_grant_whose_signer_stays_away_needs_an_admins_decision() {
    let (mut world, feed, [owner]) = World::start_with_feed(PostFormat::V1);
    let (admin, newcomer) = (add_synced_member(&mut world, owner, feed, Role::Admin), world.add_person());
    world.set_online(owner, false);
    world.add_member(admin, feed, newcomer, Role::Writer);
    world.network.run_for(TIMEOUT);
    world.set_online(admin, false);
    let successor = sign_conversion(&mut world, owner, feed);
    reconnect_device(&mut world, owner);
    let warnings = world.get_status(owner).access_warnings;
    assert!(
        matches!(warnings[..], [AccessWarning::UnconvertedMembers { feed, .. }] if feed == successor),
        "{warnings:?}"
    );
    world.send_text(owner, feed, "earlier");
    assert_eq!(list_texts(&mut world, newcomer, feed), ["earlier"]);
    grant_role(&mut world, owner, successor, newcomer, Role::Writer);
    assert_eq!(world.get_status(owner).access_warnings, []);
    assert_eq!(world.get_node(newcomer).get_successors().resolve_feed(feed), successor);
}

#[test]
fn the_cascading_revocation_of_the_converting_device_spares_the_conversion_and_its_members() {
    let (mut world, feed, [phone, writer]) = World::start_with_feed(PostFormat::V1);
    let (laptop, accomplice) = (world.link_device(phone), world.add_person());
    world.network.run_for(TIMEOUT);
    world.add_member(laptop, feed, accomplice, Role::Writer);
    let tangles = [feed, convert_feed(&mut world, laptop, feed)];
    let keys = vec![world.get_node(laptop).get_key()];
    world.change_access(phone, AccessChange::RevokeKeys { keys, is_cascading: true }).unwrap();
    world.network.run_for(2 * TIMEOUT);
    assert_eq!(world.get_node(writer).get_successors().resolve_feed(feed), tangles[1]);
    assert_eq!(list_roles(&mut world, phone, tangles, writer), [Some(Role::Writer); 2]);
    assert_eq!(list_roles(&mut world, phone, tangles, accomplice), [None; 2]);
    world.send_text(phone, tangles[1], "later");
    assert_eq!(list_texts(&mut world, writer, feed), ["later"]);
}

#[test]
fn a_revoked_key_converts_no_feed() {
    let (mut world, feed, [phone, writer]) = World::start_with_feed(PostFormat::V1);
    let stolen = world.link_device_with(phone, KeyLevel::Standard);
    world.network.run_for(TIMEOUT);
    [stolen, writer].into_iter().for_each(|host| world.set_online(host, false));
    world.revoke_device(phone, stolen);
    let successor = sign_conversion(&mut world, stolen, feed);
    world.relays.clone().into_iter().for_each(|relay| _ = world.network.stop_node(relay, tangle_virtual::Stop::Kill));
    [stolen, writer].into_iter().for_each(|host| world.set_online(host, true));
    for _ in 0..2 {
        world.sync_directly(stolen, writer).unwrap();
    }
    assert_eq!(world.get_node(writer).get_successors().resolve_feed(feed), successor);
    world.sync_directly(phone, writer).unwrap();
    world.network.run_for(TIMEOUT);
    for host in [phone, writer] {
        assert_eq!(world.get_node(host).get_successors().resolve_feed(feed), feed);
    }
}

#[test]
fn an_app_for_the_predecessor_reads_and_writes_the_successor() {
    let (mut world, feed, [owner, writer]) = World::start_with_feed(PostFormat::V1);
    let ticket = world.call(writer, |node, now| node.invite_device(now, KeyLevel::App, vec![feed], None)).unwrap();
    let app = world.add_host();
    world.pair_host(app, &ticket).unwrap();
    world.network.run_for(TIMEOUT);
    let successor = convert_feed(&mut world, owner, feed);
    world.send_text(owner, successor, "to the app");
    world.send_text(app, successor, "from the app");
    for host in [app, owner] {
        assert_eq!(list_texts(&mut world, host, feed), ["to the app", "from the app"]);
    }
}

#[test]
fn a_feed_is_converted_without_relays() {
    let (mut world, feed, [owner, writer]) = World::start_with_feed(PostFormat::V1);
    world.relays.clone().into_iter().for_each(|relay| _ = world.network.stop_node(relay, tangle_virtual::Stop::Kill));
    let successor = sign_conversion(&mut world, owner, feed);
    world.send_text(owner, successor, "later");
    world.sync_directly(writer, owner).unwrap();
    world.network.run_for(TIMEOUT);
    world.sync_directly(writer, owner).unwrap();
    assert_eq!(list_texts(&mut world, writer, feed), ["later"]);
}

#[test]
fn a_leave_covers_a_successor_that_its_catch_up_reveals() {
    let (mut world, feed, [owner, writer]) = World::start_with_feed(PostFormat::V1);
    world.set_online(writer, false);
    let successor = convert_feed(&mut world, owner, feed);
    world.call(writer, |node, now| node.set_online(now, true));
    world.change_access(writer, AccessChange::Leave { feed }).unwrap();
    world.network.run_for(TIMEOUT);
    assert_eq!(list_roles(&mut world, owner, [feed, successor], writer), [None; 2]);
    assert_eq!([feed, successor].map(|tangle| world.get_node(writer).is_feed_followed(&tangle)), [false; 2]);
}
