//! Epochs that a member's key cannot open, and their repair.

use std::time::Duration;

use bytes::Bytes;
use tangle_core::encryption::{EpochSecret, KeyPost, KeyRecord};
use tangle_core::{Kind, PostParts, Role, TangleId};
use tangle_device::view::EventKind;
use tangle_device::{AccessWarning, Contact};
use tangle_virtual::{HostId, Stop};

use super::modified_client::ModifiedClient;
use super::{HISTORY, list_texts};
use crate::support::{TIMEOUT, World};

pub const EXTENDED_HISTORY: [&str; 4] = ["first", "second", "third", "fourth"];
const INCOMPLETE_HISTORY: [&str; 4] = ["first", "second", "third", "AwaitingKey"];
/// Less than any device waits before a request.
const IMMEDIATE: Duration = Duration::from_millis(900);

/// ```text
/// third ── revoke ─┬─ epoch ── fourth      (the writer)
///                  └─ grant ── share       (the owner)
/// ```
#[test]
fn either_author_repairs_the_gap_of_a_concurrent_grant_at_once() {
    for is_writer_last in [false, true] {
        let mut world = World::start();
        let [owner, writer, removed, newcomer] = [(); 4].map(|()| world.add_person());
        let feed = world.create_rotated_feed(owner, &[writer, removed]);
        world.revoke_role(owner, feed, removed);
        world.network.run_for(Duration::from_secs(1));
        let (first, last) = if is_writer_last { (owner, writer) } else { (writer, owner) };
        world.set_online(last, false);
        world.publish_text(writer, feed, "fourth");
        world.add_member(owner, feed, newcomer, Role::Reader);
        world.stop_when_settled(first);
        world.restart_device(last, true);
        assert!(world.wait_for_texts(newcomer, feed, &EXTENDED_HISTORY) < IMMEDIATE);
        world.network.run_for(Duration::from_secs(15));
        assert_eq!(world.count_key_posts(newcomer, feed), [5, 7, 0]);
    }
}

/// ```text
/// add_key(tablet) ─┬─ revoke_key(tablet) ── epoch      (the phone)
///                  └─ add_key(newcomer)                (the laptop)
/// ```
#[test]
fn either_author_repairs_the_gap_of_a_concurrently_added_device_at_once() {
    for is_phone_last in [false, true] {
        let mut world = World::start();
        let phone = world.add_person();
        let (laptop, tablet) = (world.link_device_with(phone, tangle_core::KeyLevel::Manage), world.link_device(phone));
        let feed = world.create_rotated_feed(phone, &[]);
        world.assert_reads_history(laptop, feed);
        let (first, last) = if is_phone_last { (laptop, phone) } else { (phone, laptop) };
        world.set_online(last, false);
        let tablet_key = world.get_node(tablet).get_key();
        world.call(phone, |node, now| node.revoke_keys(now, &[tablet_key])).unwrap();
        world.publish_text(phone, feed, "fourth");
        let newcomer = world.link_device(laptop);
        world.set_online(newcomer, false);
        world.stop_when_settled(first);
        [newcomer, last].into_iter().for_each(|host| world.set_online(host, true));
        assert!(world.wait_for_texts(newcomer, feed, &EXTENDED_HISTORY) < IMMEDIATE);
    }
}

#[test]
fn one_member_answers_the_request_after_a_dishonest_rotation_and_a_wrong_answer() {
    let mut world = World::start();
    let (owner, members) = (world.add_person(), [(); 10].map(|()| world.add_person()));
    let (feed, victim) = (world.create_rotated_feed(owner, &members), members[1]);
    let mut client = ModifiedClient::replace_device(&mut world, members[0], feed);
    let epoch = client.rotate_without(&mut world, owner, victim, false);
    world.wait_for_texts(victim, feed, &INCOMPLETE_HISTORY);
    let sequence = world.get_node(victim).get_store().get_last_sequence();
    world.set_online(victim, false);
    world.network.run_for(Duration::from_secs(60));
    assert_eq!(world.count_key_posts(victim, feed), [5, 13, 1]);

    let request = world.read_feed(victim, feed).pop().unwrap();
    client.feed.insert(tangle_core::verify_posts(vec![request.clone()]).0);
    let envelopes = vec![(request.identity(), Bytes::from(vec![0; 84]))];
    let parts = PostParts::build(Bytes::new(), tangle_core::ExtraParts::Addressed(envelopes)).unwrap();
    let body = KeyPost::Share { target: Some(request.id()), parts: parts.root }.encode();
    client.send_post(&mut world, victim, (Kind::Merge, body), Some(epoch), Some(parts));
    world.set_online(victim, true);
    world.wait_for_texts(victim, feed, &EXTENDED_HISTORY);
    world.network.run_for(Duration::from_secs(60));
    let [_, share_count, request_count] = world.count_key_posts(victim, feed);
    assert!(request_count == 2 && (16..=18).contains(&share_count), "{request_count} requests, {share_count} shares");
    let events = world.get_node(victim).list_events(sequence, None).unwrap().events;
    assert_eq!(Vec::from_iter(events.iter().map(|event| event.kind)), [EventKind::Key]);
}

#[test]
fn event_of_a_post_in_a_gap_comes_once_with_its_text_and_holds_up_no_other() {
    let mut world = World::start();
    let (owner, members) = (world.add_person(), [(); 2].map(|()| world.add_person()));
    let (feed, victim) = (world.create_rotated_feed(owner, &members), members[1]);
    let start = world.get_node(victim).get_store().get_last_sequence();
    let read_events = |world: &mut World, sequence| {
        let batch = world.call(victim, |node, _| node.list_events(sequence, None)).unwrap();
        let events = batch.events.into_iter().filter(|event| event.kind != EventKind::Key);
        (Vec::from_iter(events.map(|event| (event.kind, event.post.text))), batch.sequence)
    };
    ModifiedClient::replace_device(&mut world, members[0], feed).rotate_without(&mut world, owner, victim, false);
    world.wait_for_texts(victim, feed, &INCOMPLETE_HISTORY);
    world.publish_text(victim, feed, "fifth");
    world.wait_until_settled(victim);
    let ([fifth, fourth], (events, cursor)) =
        (["fifth", "fourth"].map(|text| (EventKind::Post, text.to_owned())), read_events(&mut world, start));
    assert_eq!(events, std::slice::from_ref(&fifth));
    world.network.run_for(crate::support::ROUND_TRIP);
    world.restart_device(victim, true);
    world.wait_for_texts(victim, feed, &["first", "second", "third", "fourth", "fifth"]);
    world.network.run_for(crate::support::ROUND_TRIP);
    assert_eq!(read_events(&mut world, cursor).0, std::slice::from_ref(&fourth));
    assert_eq!(read_events(&mut world, start).0, [fifth, fourth]);
}

#[test]
fn crash_after_a_read_in_a_gap_keeps_the_key_event() {
    let mut world = World::start();
    let (owner, members) = (world.add_person(), [(); 2].map(|()| world.add_person()));
    let (feed, victim) = (world.create_rotated_feed(owner, &members), members[1]);
    ModifiedClient::replace_device(&mut world, members[0], feed).rotate_without(&mut world, owner, victim, false);
    world.network.run_for(IMMEDIATE / 2);
    let node = world.get_node(victim);
    let cursor = node.get_store().get_last_sequence();
    // The second read writes nothing, and depends on the commit of the first.
    let [_, (texts, barrier)] = [(); 2].map(|()| node.read_with_barrier(|node| Ok(list_texts(node, feed))).unwrap());
    assert_eq!(texts, INCOMPLETE_HISTORY);
    if let Some(barrier) = barrier {
        world.call(victim, |_, _| ());
        world.wait_until(victim, |node| node.is_barrier_reached(barrier));
    }
    world.network.stop_node(victim, Stop::Kill);
    world.start_device(victim, true);
    world.network.run_for(Duration::from_secs(10));
    let events = world.get_node(victim).list_events(cursor, None).unwrap().events;
    assert_eq!(Vec::from_iter(events.iter().map(|event| event.kind)), [EventKind::Key]);
}

/// ```text
/// third ── revoke ─┬─ epoch ── post             (each of 10 writers)
///                  └─ 21 grants, 20 revokes     (the owner, all for one person)
/// ```
#[test]
fn racing_epochs_and_grants_cost_at_most_one_key_post_for_each_epoch() {
    for are_writers_last in [false, true] {
        let mut world = World::start();
        let ([owner, newcomer], writers) =
            ([(); 2].map(|()| world.add_person()), [(); 11].map(|()| world.add_person()));
        let feed = world.create_rotated_feed(owner, &writers);
        world.revoke_role(owner, feed, writers[10]);
        world.network.run_for(Duration::from_secs(1));
        let (owners, writers) = ([owner], &writers[..10]);
        let (first, last) = if are_writers_last { (&owners[..], writers) } else { (writers, &owners[..]) };
        last.iter().for_each(|&host| world.set_online(host, false));
        writers.iter().for_each(|&writer| _ = world.publish_text(writer, feed, "fourth"));
        for _ in 0..20 {
            world.add_member(owner, feed, newcomer, Role::Reader);
            world.revoke_role(owner, feed, newcomer);
        }
        world.add_member(owner, feed, newcomer, Role::Reader);
        world.network.run_for(Duration::from_secs(1));
        let earlier_count = 14 + world.count_key_posts(owner, feed)[1];
        first.iter().for_each(|&host| world.stop_when_settled(host));
        last.iter().for_each(|&host| world.set_online(host, true));
        assert!(world.wait_for_texts(newcomer, feed, &[&HISTORY[..], &["fourth"; 10]].concat()) < IMMEDIATE);
        world.network.run_for(Duration::from_secs(15));
        let counts = world.count_key_posts(newcomer, feed);
        assert!(counts.iter().sum::<usize>() <= earlier_count + 10, "{counts:?}");
    }
}

#[test]
fn epoch_with_withheld_envelopes_holds_up_nobody() {
    let mut world = World::start();
    let (owner, members) = (world.add_person(), [(); 12].map(|()| world.add_person()));
    let feed = world.create_rotated_feed(owner, &members);
    ModifiedClient::replace_device(&mut world, members[0], feed).rotate_without(&mut world, owner, members[1], true);
    world.wait_for_texts(owner, feed, &EXTENDED_HISTORY);
    world.wait_for_texts(members[2], feed, &INCOMPLETE_HISTORY);
    for (host, text) in [(owner, "fifth"), (members[2], "sixth")] {
        world.publish_text(host, feed, text);
        assert!(world.wait_until_settled(host) < IMMEDIATE);
        let is_shown =
            |node: &mut tangle_device::DeviceNode| list_texts(node, feed).last().unwrap() == text && node.is_current();
        assert!(world.wait_until(members[1], is_shown) < IMMEDIATE);
    }
}

#[test]
fn device_repairs_a_wrong_envelope_for_the_recovery_key() {
    let mut world = World::start();
    let (phone, phrase) = world.add_person_with(Some(world.ticket.clone()));
    let (laptop, personal_feed) = (world.link_device(phone), world.get_status(phone).personal_feed.unwrap());
    world.wait_until_settled(laptop);
    let mut client = ModifiedClient::replace_device(&mut world, laptop, personal_feed);
    let (epoch, secret) = client.create_epoch(&world, client.log.tangle());
    let envelopes = [
        epoch.seal_envelopes(&EpochSecret::from_bytes([8; 32]), &[phrase.derive_recovery_key().public_key()]),
        epoch.seal_envelopes(&secret, &[world.get_node(phone).get_key(), epoch.origin.key]),
    ];
    let announcement = Some((epoch.commitment, secret.derive_identity_key().public_key(), &envelopes.concat()[..]));
    let body = KeyRecord { announcement, ..Default::default() }.build_body(&[]);
    client.send_post(&mut world, phone, (Kind::IdentityMerge, body), None, None);
    world.network.run_for(Duration::from_millis(100));
    let feed = world.create_feed(phone);
    HISTORY.into_iter().for_each(|text| _ = world.publish_text(phone, feed, text));
    world.stop_when_settled(phone);
    let recovered = world.recover_identity(&phrase, Some(world.ticket.clone()), &[]);
    world.assert_reads_history(recovered, feed);
}

/// The grant links the member's log as release 0.1 wrote it, without an epoch.
#[test]
fn envelopes_for_single_keys_are_resealed_or_else_need_the_phrase() {
    let mut world = World::start();
    let owner = world.add_person();
    let feed = world.create_rotated_feed(owner, &[]);
    let people = [(); 3].map(|()| world.add_person_with(Some(world.ticket.clone())));
    for &(member, _) in &people {
        world.call(member, |node, now| node.follow_feed(now, feed)).unwrap();
        world.wait_until(member, |node| node.get_unsaved_count() == 0);
        world.set_online(member, false);
        let mut contact: Contact = world.get_status(member).contact.parse().unwrap();
        contact.posts.truncate(2);
        world.call(owner, |node, now| node.grant_role(now, feed, vec![contact], Role::Reader)).unwrap();
    }
    world.stop_when_settled(owner);

    world.set_online(people[0].0, true);
    let recovered = world.recover_identity(&people[1].1, Some(world.ticket.clone()), &[]);
    for host in [people[0].0, recovered] {
        world.assert_reads_history(host, feed);
        let laptop = world.link_device(host);
        world.set_online(laptop, false);
        world.stop_when_settled(host);
        world.set_online(laptop, true);
        world.assert_reads_history(laptop, feed);
        world.stop_when_settled(laptop);
    }

    let interrupted = world.recover_identity(&people[2].1, Some(world.ticket.clone()), &[]);
    world.restart_device(interrupted, true);
    world.wait_for_texts(interrupted, feed, &["AwaitingKey"; 3]);
    world
        .wait_until(interrupted, |node| node.get_status().access_warnings.contains(&AccessWarning::IncompleteRecovery));
    world.start_device(owner, true);
    world.assert_reads_history(interrupted, feed);
    world.wait_until(interrupted, |node| node.get_status().access_warnings.is_empty());
}

/// A revoked laptop posts offline under a new identity epoch. The phone that revoked it links a tablet, and is lost
/// before that post is uploaded. If `is_tablet_late`, the laptop is lost too before the relays learn of the tablet. Returns the
/// tablet too.
fn start_with_orphaned_epoch(is_tablet_late: bool) -> (World, HostId, TangleId, tangle_device::RecoveryPhrase) {
    let mut world = World::start();
    let (phone, phrase) = world.add_person_with(Some(world.ticket.clone()));
    let feed = world.create_feed(phone);
    let laptop = world.link_device_with(phone, tangle_core::KeyLevel::Manage);
    let spare = world.link_device(phone);
    world.network.run_for(TIMEOUT);
    world.set_online(spare, false);
    world.set_online(laptop, false);
    world.revoke_device(laptop, spare);
    world.publish_text(laptop, feed, "late");
    world.revoke_device(phone, laptop);
    world.set_online(phone, !is_tablet_late);
    let tablet = world.link_device(phone);
    match is_tablet_late {
        true => {
            world.set_online(tablet, false);
            world.sync_directly(tablet, phone).unwrap();
            world.network.stop_node(phone, Stop::Kill);
        }
        false => world.stop_when_settled(phone),
    }
    world.set_online(laptop, true);
    world.wait_until(laptop, |node| node.is_revoked() && node.get_unsaved_count() == 0);
    if is_tablet_late {
        world.network.stop_node(laptop, Stop::Kill);
        world.set_online(tablet, true);
    }
    world.network.run_for(2 * TIMEOUT);
    (world, tablet, feed, phrase)
}

#[test]
fn revoked_devices_epoch_needs_phrase() {
    let (mut world, tablet, feed, _) = start_with_orphaned_epoch(false);
    let texts = list_texts(world.get_node(tablet), feed);
    assert!(texts == ["late"], "the tablet shows {texts:?}");
    let (identity, key) = (world.get_node(tablet).get_identity(), world.get_node(tablet).get_key());
    let share = world.read_feed(tablet, identity).into_iter().rfind(|post| post.header().key == key).unwrap();
    assert_eq!(KeyRecord::split_body(share.body().bytes_or_empty()).0.shares.len(), 1);
}

#[test]
fn a_recovery_opens_an_epoch_that_only_a_revoked_device_holds() {
    let (mut world, tablet, feed, phrase) = start_with_orphaned_epoch(true);
    assert_eq!(list_texts(world.get_node(tablet), feed), ["AwaitingKey"]);
    let tablet_key = world.get_node(tablet).get_key();
    let recovered = world.recover_identity(&phrase, Some(world.ticket.clone()), &[tablet_key]);
    for host in [recovered, tablet] {
        world.wait_for_texts(host, feed, &["late"]);
    }
}

#[test]
fn serial_key_requests_delay_reading() {
    const GAP_COUNT: usize = 6;
    let mut world = World::start();
    let (owner, members) = (world.add_person(), [(); 2].map(|()| world.add_person()));
    let (feed, victim) = (world.create_rotated_feed(owner, &members), members[1]);
    let mut client = ModifiedClient::replace_device(&mut world, members[0], feed);
    for _ in 0..GAP_COUNT {
        client.rotate_without(&mut world, owner, victim, false);
    }
    world.network.run_for(TIMEOUT);
    let texts = list_texts(world.get_node(victim), feed);
    world.network.run_for(Duration::from_secs(60));
    let expected = [&HISTORY[..], &["fourth"; GAP_COUNT]].concat();
    assert_eq!(list_texts(world.get_node(victim), feed), expected);
    assert_eq!(texts, expected, "posts still await their keys after {TIMEOUT:?}");
}

#[test]
fn a_batch_request_gets_no_share_of_an_epoch_that_another_opens() {
    let mut world = World::start();
    let [owner, admin, newcomer] = [(); 3].map(|()| world.add_person());
    let feed = world.create_rotated_feed(owner, &[]);
    world.add_member(owner, feed, admin, Role::Admin);
    world.assert_reads_history(admin, feed);
    let [_, share_count, _] = world.count_key_posts(owner, feed);
    let grant = Kind::Grant { role: Role::Reader, identities: vec![world.get_node(newcomer).get_identity()] };
    let mut client = ModifiedClient::replace_device(&mut world, admin, feed);
    client.send_post(&mut world, owner, (grant, Bytes::new()), None, None);
    world.call(newcomer, |node, now| node.follow_feed(now, feed)).unwrap();
    world.assert_reads_history(newcomer, feed);
    world.network.run_for(Duration::from_secs(60));
    assert_eq!(world.count_key_posts(owner, feed)[1..], [share_count + 1, 2]);
}

#[test]
fn a_new_member_opens_a_chain_of_epochs_that_takes_several_steps() {
    let mut world = World::start();
    let [owner, visitor, newcomer] = [(); 3].map(|()| world.add_person());
    let contact: Contact = world.get_status(visitor).contact.parse().unwrap();
    let (feed, visitor) = (world.create_feed(owner), contact.identity);
    for index in 0..300 {
        let contacts = vec![contact.clone()];
        world.call(owner, |node, now| node.grant_role(now, feed, contacts, Role::Reader)).unwrap();
        world.call(owner, |node, now| node.revoke_members(now, feed, vec![visitor])).unwrap();
        world.publish_text(owner, feed, &index.to_string());
        world.network.run_for(Duration::from_millis(10));
    }
    world.add_member(owner, feed, newcomer, Role::Reader);
    world.network.run_for(TIMEOUT);
    let [_, _, request_count] = world.count_key_posts(newcomer, feed);
    let cursor = tangle_device::view::PageCursor::After(None);
    let page = world.call(newcomer, |node, _| node.list_posts(feed, cursor, 300)).unwrap();
    let texts = Vec::from_iter(page.posts.into_iter().map(|post| post.text));
    assert_eq!((texts, request_count), (Vec::from_iter((0..300).map(|index| index.to_string())), 0));
}
