//! The drafts that a repair offers for own posts that damage has stranded.

use tangle_device::view::{PageCursor, PostChange, encode_message};
use tangle_virtual::Stop;

use super::{SECOND, destroy_copies, destroy_record, find_bytes, list_texts, publish_texts, resend_drafts};
use crate::support::World;

/// ```text
/// lost (unsaved, then destroyed) ── first ── second ── third ── edit of second
/// ```
#[test]
fn a_repair_offers_the_descendants_of_a_destroyed_unsaved_post() {
    assert_repair(tangle_device::view::PostChange::Edit { text: "edited".into() }, &["first", "edited", "third"]);
}

#[test]
fn a_repair_does_not_bring_back_a_deleted_descendant() {
    assert_repair(tangle_device::view::PostChange::Delete, &["first", "third"]);
}

/// ```text
/// saved post (destroyed on the old phone only) ── 300 unsaved posts ── edit of the first
/// ```
#[test]
fn a_revoked_device_uploads_the_unsaved_posts_whose_saved_ancestor_it_has_lost() {
    let (mut world, feed, [member, phone]) = crate::attachments::start_feed();
    let old_phone = world.link_device(phone);
    let saved_id = publish_texts(&mut world, member, feed, &["saved"])[0];
    world.network.run_for(5 * SECOND);
    world.set_online(old_phone, false);
    let ids = publish_texts(&mut world, old_phone, feed, &["unsaved"; 300]);
    let edit = PostChange::Edit { text: "edited".into() };
    world.call(old_phone, |node, now| node.change_post(now, feed, ids[0], edit, None)).unwrap();
    world.network.run_for(SECOND);
    world.revoke_device(phone, old_phone);
    world.network.stop_node(old_phone, Stop::Kill);
    let disk = world.devices[&old_phone].1.clone();
    let (name, offset) = find_bytes(&disk, saved_id.as_bytes());
    assert_ne!(name, tangle_store::FileName::Copies);
    (offset..offset + 64).for_each(|offset| disk.corrupt_byte(name, offset).unwrap());

    world.start_device(old_phone, true);
    world.network.run_for(10 * SECOND);
    world.wait_for_post_count(member, feed, 301);
    assert_eq!(crate::restores::get_post(&mut world, member, (feed, ids[0])).text, "edited");
    world.restart_device(old_phone, false);
    assert_eq!(world.get_status(old_phone).unsaved_count, 0);
}

fn assert_repair(change: tangle_device::view::PostChange, expected_texts: &[&str]) {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.create_feed(phone);
    world.wait_until_settled(phone);
    world.set_online(phone, false);
    let ids = ["lost", "first", "second", "third"].map(|text| {
        let request = tangle_device::PublishRequest {
            bodies: vec![encode_message(text.into(), None).unwrap()],
            ..Default::default()
        };
        world.network.run_for(SECOND);
        world.call(phone, |node, now| node.publish(now, feed, request)).unwrap()[0]
    });
    world.call(phone, |node, now| node.change_post(now, feed, ids[2], change, None)).unwrap();
    world.network.run_for(SECOND);
    world.network.stop_node(phone, Stop::Kill);
    destroy_copies(&mut world, phone);
    let disk = world.devices[&phone].1.clone();
    let (name, offset) = find_bytes(&disk, ids[0].as_bytes());
    (offset..offset + 64).for_each(|offset| disk.corrupt_byte(name, offset).unwrap());

    world.start_device(phone, true);
    world.network.run_for(5 * SECOND);
    assert_eq!(world.get_status(phone).unsaved_count, 4);
    assert_eq!(resend_drafts(&mut world, phone), expected_texts);
    world.wait_until_settled(phone);
    world.restart_device(phone, true);
    world.wait_until_settled(phone);
    let page = world.get_node(phone).list_posts(feed, PageCursor::After(None), 10).unwrap();
    assert_eq!(Vec::from_iter(page.posts.iter().map(|post| post.text.as_str())), expected_texts);
}

/// ```text
/// add_key, lost (one record, unsaved, then destroyed) ── 1 ── 2 ── 3 ── 4 ── 5 ── edit of 2 ── deletion of 4
/// ```
#[test]
fn a_repair_offers_posts_with_a_lost_key_proof_once_and_in_order() {
    for (is_public, later_texts) in [(true, &[][..]), (true, &["later"]), (false, &[]), (false, &["later"])] {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.call(phone, |node, now| node.create_feed(now, "feed", is_public)).unwrap();
        world.wait_until_settled(phone);
        let laptop = world.link_device(phone);
        world.network.run_for(5 * SECOND);
        world.set_online(laptop, false);
        let ids = publish_texts(&mut world, laptop, feed, &["lost", "1", "2", "3", "4", "5"]);
        for (id, change) in [(ids[2], PostChange::Edit { text: "edited".into() }), (ids[4], PostChange::Delete)] {
            world.call(laptop, |node, now| node.change_post(now, feed, id, change, None)).unwrap();
            world.network.run_for(SECOND);
        }
        destroy_record(&mut world, laptop, ids[0]);

        world.start_device(laptop, true);
        world.network.run_for(5 * SECOND);
        publish_texts(&mut world, laptop, feed, later_texts);
        for expected_texts in [&["1", "edited", "3", "5"][..], &[]] {
            assert_eq!(resend_drafts(&mut world, laptop), expected_texts, "is_public {is_public}, {later_texts:?}");
            world.wait_until_settled(laptop);
            world.restart_device(laptop, true);
            world.wait_until_settled(laptop);
        }
        assert_eq!(list_texts(&mut world, phone, feed), [later_texts, &["1", "edited", "3", "5"]].concat());
    }
}

/// ```text
/// deletion (phone) ─┬─ lost (unsaved, then destroyed) ── restore ── edit    (laptop)
///                   └─ restore ── deletion                                  (phone, optional and earlier)
/// ```
#[test]
fn a_repair_lists_a_restore_and_overrides_no_concurrent_deletion() {
    for has_concurrent_deletion in [false, true] {
        let mut world = World::start();
        let phone = world.add_person();
        let feed = world.call(phone, |node, now| node.create_feed(now, "feed", true)).unwrap();
        let laptop = world.link_device(phone);
        world.network.run_for(5 * SECOND);
        let id = publish_texts(&mut world, laptop, feed, &["original"])[0];
        let change_post = |world: &mut World, device, change| {
            crate::restores::try_change_post(world, device, (feed, id), change).unwrap();
            world.network.run_for(5 * SECOND);
        };
        change_post(&mut world, phone, PostChange::Delete);
        world.set_online(laptop, false);
        if has_concurrent_deletion {
            change_post(&mut world, phone, PostChange::Restore);
            change_post(&mut world, phone, PostChange::Delete);
        }
        let lost_id = publish_texts(&mut world, laptop, feed, &["lost"])[0];
        change_post(&mut world, laptop, PostChange::Restore);
        change_post(&mut world, laptop, PostChange::Edit { text: "edited".into() });
        destroy_record(&mut world, laptop, lost_id);

        world.start_device(laptop, true);
        world.call(laptop, |node, _| node.get_store_mut().continue_scrub());
        world.network.run_for(5 * SECOND);
        let report = world.call(laptop, |node, now| node.repair_posts(now)).unwrap();
        let ([draft], [action]) = (&report.drafts[..], &report.lost_actions[..]) else {
            panic!("one of each is expected")
        };
        assert_eq!((draft.text.as_str(), draft.edited_post), ("edited", Some(id)));
        assert_eq!((action.kind, &action.targets), ("restore", &vec![id.to_string()]));
        world.call(laptop, |node, now| node.discard_stranded(now, &report, |_| true)).unwrap();
        world.wait_until_settled(laptop);
        world.network.run_for(5 * SECOND);
        assert_eq!(list_texts(&mut world, phone, feed), [""], "has_concurrent_deletion is {has_concurrent_deletion}");
    }
}

#[test]
fn a_repair_does_not_offer_another_devices_post_with_a_lost_key_proof() {
    let mut world = World::start();
    let phone = world.add_person();
    let feed = world.call(phone, |node, now| node.create_feed(now, "feed", true)).unwrap();
    let laptop = world.link_device(phone);
    world.network.run_for(5 * SECOND);
    [phone, laptop].into_iter().for_each(|device| world.set_online(device, false));
    let ids = ["lost", "descendant"].map(|text| {
        let id = publish_texts(&mut world, laptop, feed, &[text])[0];
        world.sync_directly(phone, laptop).unwrap();
        world.network.run_for(SECOND);
        id
    });
    world.network.stop_node(laptop, Stop::Kill);
    destroy_record(&mut world, phone, ids[0]);

    world.start_device(phone, true);
    world.network.run_for(5 * SECOND);
    let report = world.call(phone, |node, now| node.repair_posts(now)).unwrap();
    assert!(report.drafts.is_empty() && report.lost_actions.is_empty());
    let posts = world.get_node(phone).get_store().list_incomplete_posts(&feed);
    assert_eq!(Vec::from_iter(posts.iter().map(|post| (post.id(), post.get_author()))), [(ids[1], None)]);
}
