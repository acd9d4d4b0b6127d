//! What direct peers exchange while no relay saves posts.

use std::time::Duration;

use tangle_core::Role;
use tangle_device::InviteOptions;
use tangle_device::view::PostChange;
use tangle_virtual::Stop;

use crate::attachments::{assert_downloads, publish_file, publish_file_with_key, start_feed};
use crate::lan::Lan;
use crate::peers::{announce_to_each_other, start_offline_members};
use crate::restores::{change_post, get_post};
use crate::support::{TIMEOUT, World};

const INVITE_OPTIONS: InviteOptions = InviteOptions {
    max_use_count: 1,
    lifetime: std::time::Duration::from_secs(600),
    role: Role::Writer,
    needs_approval: false,
};

#[test]
fn a_direct_sync_delivers_the_key_notice_of_an_unfollowed_feed() {
    let mut world = World::start();
    let ([_, member, phone], feed) = start_offline_members(&mut world);
    world.set_online(phone, true);
    let stolen = world.link_device(phone);
    world.network.run_for(TIMEOUT);
    [stolen, phone].into_iter().for_each(|host| world.set_online(host, false));
    let stolen_key = world.get_node(stolen).get_key();
    world.call(phone, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.call(phone, |node, now| node.revoke_keys(now, &[stolen_key])).unwrap();
    world.call(phone, |node, now| node.post_key_notices(now)).unwrap();
    world.sync_directly(phone, member).unwrap();
    world.publish(member, feed, 1).unwrap();
    world.sync_directly(stolen, member).unwrap();
    assert_eq!(world.get_node(stolen).get_feed(feed).unwrap().post_count, 0);
}

#[test]
fn live_peers_sync_an_unfollowed_feed_only_until_its_own_posts_are_delivered() {
    for has_network in [true, false] {
        let mut world = World::start();
        let network = has_network.then(|| world.ticket.clone());
        let hosts @ [owner, author] = [(); 2].map(|()| world.add_person_with(network.clone()).0);
        let feed = world.create_feed(owner);
        world.add_member(owner, feed, author, Role::Writer);
        world.sync_directly(author, owner).unwrap();
        world.network.run_for(TIMEOUT);
        hosts.into_iter().for_each(|host| world.set_online(host, false));
        world.publish(author, feed, 1).unwrap();
        world.call(author, |node, now| node.unfollow_feed(now, feed)).unwrap();
        announce_to_each_other(&mut world, &hosts);
        world.wait_for_post_count(owner, feed, 1);

        world.set_online(owner, true);
        world.network.run_for(TIMEOUT);
        let later_post = world.publish(owner, feed, 1).unwrap()[0];
        world.network.run_for(TIMEOUT);
        world.sync_directly(author, owner).unwrap();
        let store = world.get_node(author).get_store_mut();
        assert_eq!(store.read_graph(&feed, |graph| graph.get_index(&later_post)).unwrap(), None);
    }
}

#[test]
fn an_admin_without_a_relay_answers_an_invite_of_an_unfollowed_feed() {
    let mut world = World::start();
    let ([admin], feed) = start_offline_members(&mut world);
    let ticket = world.call(admin, |node, now| node.invite_to_feed(now, feed, INVITE_OPTIONS)).unwrap().ticket;
    let newcomer = world.add_person();
    world.set_online(admin, true);
    world.call(admin, |node, now| node.unfollow_feed(now, feed)).unwrap();
    world.network.run_for(TIMEOUT);
    [admin, newcomer].into_iter().for_each(|host| world.set_online(host, false));
    announce_to_each_other(&mut world, &[admin, newcomer]);
    world.call(newcomer, |node, now| node.start_join(now, &ticket)).unwrap();
    world.wait_until(newcomer, |node| node.get_feed(feed).unwrap().role == Some(Role::Writer));
}

#[test]
fn an_admin_evicts_the_texts_of_an_unfollowed_feed_that_peers_sent_during_an_outage() {
    // Late posts are published while the admin reconnects and its peer's channel closes.
    for late_post_count in [0, 40] {
        let mut world = World::start();
        let (hosts @ [admin, author], feed) = start_offline_members(&mut world);
        world.call(admin, |node, now| node.invite_to_feed(now, feed, INVITE_OPTIONS)).unwrap();
        world.set_online(admin, true);
        world.call(admin, |node, now| node.unfollow_feed(now, feed)).unwrap();
        world.network.run_for(TIMEOUT);
        world.set_online(admin, false);
        announce_to_each_other(&mut world, &hosts);
        let mut posts = world.publish(author, feed, 1).unwrap();
        world.network.run_for(TIMEOUT);
        assert!(world.get_node(admin).get_signed_text(feed, posts[0]).unwrap().is_some());

        world.set_online(author, true);
        world.network.run_for(TIMEOUT);
        world.set_online(admin, true);
        for _ in 0..late_post_count {
            posts.extend(world.publish(author, feed, 1).unwrap());
            world.network.run_for(std::time::Duration::from_millis(20));
        }
        world.network.run_for(TIMEOUT);
        posts.retain(|post| matches!(world.get_node(admin).get_signed_text(feed, *post), Ok(Some(_))));
        assert_eq!(posts, [], "late_post_count: {late_post_count}");
    }
}

#[test]
fn a_restored_post_has_a_peer_copy_only_once_a_peer_has_its_file() {
    let mut world = World::start();
    let (hosts @ [author, member], feed) = start_offline_members(&mut world);
    let phone = world.link_device(author);
    world.set_online(phone, false);
    announce_to_each_other(&mut world, &[author, member, phone]);
    let file = publish_file(&mut world, author, feed);
    world.network.run_for(TIMEOUT);
    change_post(&mut world, phone, (feed, file.post), PostChange::Delete);
    world.network.stop_node(phone, Stop::Kill);
    world.set_online(member, true);
    world.network.run_for(3 * TIMEOUT);
    assert_eq!(world.get_node(author).count_unsaved_posts(&feed), 0);
    hosts.into_iter().for_each(|host| world.set_online(host, false));
    change_post(&mut world, author, (feed, file.post), PostChange::Restore);
    assert!(!get_post(&mut world, author, (feed, file.post)).own_state.unwrap().has_peer_copy);
    assert_downloads(&mut world, member, file);
    world.network.run_for(TIMEOUT);
    assert!(get_post(&mut world, author, (feed, file.post)).own_state.unwrap().has_peer_copy);
}

#[test]
fn a_recovered_device_uploads_once_a_peer_has_brought_the_keys_that_its_gateway_lacks() {
    let mut world = World::start();
    let (member, (lost_device, phrase)) = (world.add_person(), world.add_person_with(Some(world.ticket.clone())));
    let feed = world.call(member, |node, now| node.create_feed(now, "feed", true)).unwrap();
    world.add_member(member, feed, lost_device, Role::Writer);
    world.network.run_for(TIMEOUT);
    world.set_online(member, false);
    for host in [lost_device, world.relays[1], world.relays[2]] {
        world.network.stop_node(host, Stop::Kill);
    }
    world.wipe_relay(world.relays[0]);
    let device = world.recover_identity(&phrase, Some(world.ticket.clone()), &[]);
    world.wait_until(device, |node| node.is_tangle_synced(&node.get_identity()));
    world.sync_directly(device, member).unwrap();
    let post = world.publish(device, feed, 1).unwrap()[0];
    world.network.run_for(TIMEOUT / 10);
    world.relays.truncate(1);
    assert_eq!(world.count_relay_copies(feed, post), 1);
}

#[test]
fn a_courier_carries_receipts_for_a_post_from_before_the_detection_of_an_outage() {
    for stopped_relay_count in [2, 3] {
        let (mut world, feed, hosts @ [author, courier]) = start_feed();
        announce_to_each_other(&mut world, &hosts);
        let relays = world.relays.clone();
        relays[..2].iter().for_each(|&relay| drop(world.network.stop_node(relay, Stop::Kill)));
        world.network.run_for(TIMEOUT);
        world.wait_until(author, |node| node.get_status().is_connected);
        world.publish(author, feed, 1).unwrap();
        world.wait_for_post_count(courier, feed, 1);
        relays[2..stopped_relay_count].iter().for_each(|&relay| drop(world.network.stop_node(relay, Stop::Kill)));
        world.network.run_for(TIMEOUT);
        world.network.stop_node(author, Stop::Kill);
        for &relay in &relays[..stopped_relay_count] {
            world.start_relay(relay, world.relay_disks[relay.0].clone());
        }
        world.network.run_for(6 * TIMEOUT);
        world.set_online(courier, false);
        world.start_device(author, false);
        world.sync_directly(courier, author).unwrap();
        world.wait_until(author, |node| node.get_unsaved_count() == 0);
    }
}

#[test]
fn a_courier_carries_receipts_for_a_post_whose_author_leaves_before_its_gateway_stalls() {
    let (mut world, feed, hosts @ [author, courier]) = start_feed();
    announce_to_each_other(&mut world, &hosts);
    let relays = world.relays.clone();
    relays[..2].iter().for_each(|&relay| drop(world.network.stop_node(relay, Stop::Kill)));
    // Neither device has counted the remaining relay as stalled yet.
    world.network.run_for(Duration::from_millis(500));
    hosts.iter().for_each(|&host| _ = world.wait_until(host, |node| node.get_status().is_connected));
    world.publish(author, feed, 1).unwrap();
    world.wait_for_post_count(courier, feed, 1);
    world.network.run_for(Duration::from_millis(200));
    world.network.stop_node(author, Stop::Kill);
    relays[..2].iter().for_each(|&relay| world.start_relay(relay, world.relay_disks[relay.0].clone()));
    world.network.run_for(6 * TIMEOUT);
    world.set_online(courier, false);
    world.start_device(author, false);
    world.sync_directly(courier, author).unwrap();
    world.wait_until(author, |node| node.get_unsaved_count() == 0);
}

#[test]
fn the_file_of_an_app_is_forwarded_by_an_intermediate_member() {
    let mut lan = Lan::start(3);
    let hosts = lan.hosts.clone();
    let feed = lan.create_feed(&hosts);
    lan.set_reachability(&Vec::from_iter(hosts.windows(2)));
    lan.announce_one_by_one(&hosts);
    let (app, _) = lan.world.call(hosts[0], |node, now| node.add_app(now, "camera", vec![feed])).unwrap();
    let file = publish_file_with_key(&mut lan.world, hosts[0], feed, Some(app.key));
    lan.assert_convergence(feed, &hosts, 1);
    assert_downloads(&mut lan.world, hosts[2], file);
}
