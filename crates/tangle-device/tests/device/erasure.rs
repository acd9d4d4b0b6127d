//! Who erases a deleted or removed post when, and how a restore brings it back.

use std::time::Duration;

use tangle_core::{ChangeBody, ChangeKind, PostId, Role, TangleId};
use tangle_device::PublishRequest;
use tangle_device::error::ViewError;
use tangle_device::view::{ChangeFilter, EventKind, PageCursor, PostChange, TextState, encode_message};
use tangle_store::Disk;
use tangle_virtual::{HostId, Stop};

use crate::restores::{get_post, try_change_post};
use crate::support::*;

const TEXT: &str = "ID number 420102199001011234";
pub const EDITED_TEXT: &str = "ID number 420102199001015678";
const DAY: Duration = Duration::from_hours(24);

/// A public feed, so that its texts can be searched for on the disks, with one edited post by the phone.
pub struct Fixture {
    pub world: World,
    pub feed: TangleId,
    pub post: PostId,
    pub admin: HostId,
    pub phone: HostId,
    pub laptop: HostId,
}

impl Fixture {
    pub fn start() -> Self {
        let mut world = World::start();
        let [admin, phone] = [(); 2].map(|()| world.add_person());
        let feed = world.call(admin, |node, now| node.create_feed(now, "feed", true)).unwrap();
        world.add_member(admin, feed, phone, Role::Writer);
        let laptop = world.link_device(phone);
        world.network.run_for(Duration::from_secs(2));
        let request = PublishRequest { bodies: vec![encode_message(TEXT.into(), None).unwrap()], ..Default::default() };
        let post = world.call(phone, |node, now| node.publish(now, feed, request)).unwrap()[0];
        world.wait_until_settled(phone);
        let mut fixture = Self { world, feed, post, admin, phone, laptop };
        fixture.change_post(phone, PostChange::Edit { text: EDITED_TEXT.into() });
        fixture
    }

    pub fn change_post(&mut self, host: HostId, change: PostChange) {
        crate::restores::change_post(&mut self.world, host, (self.feed, self.post), change);
    }

    pub fn sign_unprepared_change(&mut self, host: HostId, kind: ChangeKind) {
        crate::restores::sign_unprepared_change(&mut self.world, host, (self.feed, self.post), kind);
    }

    /// Lists the feed on `host` and marks it as read, so that its user has seen the post's state.
    pub fn read_feed(&mut self, host: HostId) {
        self.world.call(host, |node, _| node.list_posts(self.feed, PageCursor::After(None), 10)).unwrap();
        self.world.call(host, |node, _| node.mark_read(self.feed)).unwrap();
        self.world.network.run_for(Duration::from_secs(1));
    }

    pub fn skip_days(&mut self, day_count: u32) {
        self.world.network.skip_time(day_count * DAY);
        self.world.network.run_for(TIMEOUT);
    }

    pub fn has_text(&self, host: HostId, text: &str) -> bool {
        let disk = self.world.relay_disks.get(host.0).unwrap_or_else(|| &self.world.devices[&host].1);
        let has_text =
            |name| disk.read_to_end(name, 0).unwrap().windows(text.len()).any(|bytes| bytes == text.as_bytes());
        disk.list_files().unwrap().into_iter().any(has_text)
    }

    /// Checks that exactly `devices`, and all relays or none, have both texts on their disks.
    #[track_caller]
    fn assert_holders(&self, has_relays: bool, devices: &[HostId]) {
        let relays = self.world.relays.iter().filter(|_| has_relays);
        let expected = Vec::from_iter(relays.chain(devices).copied());
        for text in [TEXT, EDITED_TEXT] {
            let hosts = self.world.relays.iter().chain(self.world.devices.keys()).copied();
            assert_eq!(Vec::from_iter(hosts.filter(|&host| self.has_text(host, text))), expected, "{text}");
        }
    }

    #[track_caller]
    pub fn assert_state(&mut self, hosts: &[HostId], expected: TextState) {
        for &host in hosts {
            let post = self.world.call(host, |node, _| node.get_post(self.feed, self.post)).unwrap().stored.unwrap().0;
            let expected_text = if expected == TextState::Edited { EDITED_TEXT } else { "" };
            assert_eq!(
                (post.state, post.text.as_str(), post.pending_edit),
                (expected, expected_text, None),
                "{host:?}"
            );
        }
    }
}

#[test]
fn members_erase_a_deleted_post_at_once_and_homes_and_other_own_devices_after_seven_days() {
    let mut fixture @ Fixture { phone, laptop, .. } = Fixture::start();
    fixture.change_post(phone, PostChange::Delete);
    fixture.assert_holders(true, &[laptop]);
    fixture.read_feed(laptop);
    let tablet = fixture.world.link_device(phone);
    fixture.skip_days(6);
    fixture.assert_state(&[tablet], TextState::Deleted);
    fixture.assert_holders(true, &[laptop]);
    fixture.skip_days(2);
    fixture.assert_holders(false, &[]);

    let result = try_change_post(&mut fixture.world, phone, (fixture.feed, fixture.post), PostChange::Restore);
    assert_eq!(result, Err(ViewError::NoRetainedCopy { id: fixture.post }.into()));
    fixture.world.wait_until_settled(phone);
    fixture.assert_state(&[phone, laptop], TextState::Deleted);

    fixture.sign_unprepared_change(phone, ChangeKind::Restore);
    fixture.world.wait_until_settled(phone);
    fixture.assert_state(&[phone, laptop], TextState::Missing);
    assert!(!get_post(&mut fixture.world, phone, (fixture.feed, fixture.post)).own_state.unwrap().is_saved);
}

#[test]
fn another_own_device_retains_a_deleted_post_until_a_period_after_its_user_has_seen_that() {
    let mut fixture @ Fixture { admin, phone, laptop, feed, .. } = Fixture::start();
    fixture.change_post(phone, PostChange::Delete);
    // Neither a program's read nor a read marker alone shows the deletion to the user.
    fixture.world.call(laptop, |node, _| node.mark_read(feed)).unwrap();
    fixture.world.call(laptop, |node, _| node.list_posts(feed, PageCursor::After(None), 10)).unwrap();
    fixture.skip_days(30);
    fixture.assert_holders(false, &[laptop]);

    // The homes fetch the copy from the laptop.
    fixture.change_post(phone, PostChange::Restore);
    fixture.assert_state(&[admin, phone, laptop], TextState::Edited);
    fixture.change_post(phone, PostChange::Delete);
    fixture.skip_days(5);
    fixture.read_feed(laptop);
    fixture.world.restart_device(laptop, true);
    fixture.skip_days(6);
    fixture.read_feed(laptop);
    fixture.assert_holders(false, &[laptop]);
    fixture.skip_days(2);
    fixture.assert_holders(false, &[]);
}

#[test]
fn an_admins_device_erases_what_it_fetched_for_an_abandoned_restore() {
    for is_cancelled in [true, false] {
        let mut fixture @ Fixture { admin, phone, laptop, feed, post, .. } = Fixture::start();
        fixture.change_post(admin, PostChange::Remove);
        let change = PostChange::SetHidden { is_hidden: false };
        assert_eq!(fixture.world.call(admin, |node, _| node.prepare_change(feed, post, &change, None)), Ok(true));
        fixture.world.network.run_for(Duration::from_secs(2));
        fixture.assert_holders(true, &[admin, phone, laptop]);
        fixture.assert_state(&[admin], TextState::Removed);
        if is_cancelled {
            fixture.world.call(admin, |node, _| node.get_store_mut().cancel_retained_requests(&feed, &[post].into()));
        }
        fixture.world.network.run_for(Duration::from_secs(if is_cancelled { 2 } else { 62 }));
        fixture.assert_holders(true, &[phone, laptop]);
    }
}

#[test]
fn the_time_for_which_a_device_was_off_counts_and_no_single_wrong_clock_does() {
    let mut fixture @ Fixture { phone, laptop, .. } = Fixture::start();
    fixture.skip_days(1);
    fixture.change_post(phone, PostChange::Delete);
    fixture.read_feed(laptop);
    for host in [laptop, fixture.world.relays[0]] {
        fixture.world.network.set_clock_offset(host, 365 * DAY.as_millis() as i64);
        fixture.world.restart_device(laptop, true);
        fixture.skip_days(1);
        fixture.assert_holders(true, &[laptop]);
        fixture.world.network.set_clock_offset(host, 0);
    }
    fixture.world.network.stop_node(laptop, Stop::Kill);
    fixture.skip_days(6);
    fixture.world.start_device(laptop, true);
    fixture.world.network.run_for(TIMEOUT);
    fixture.assert_holders(false, &[]);
}

#[test]
fn a_restore_fetches_the_retained_texts_and_readers_get_an_event_with_them() {
    let mut fixture @ Fixture { admin, phone, laptop, feed, .. } = Fixture::start();
    fixture.change_post(phone, PostChange::Delete);
    let mut sequence = fixture.world.get_node(admin).get_store().get_last_sequence();
    try_change_post(&mut fixture.world, phone, (feed, fixture.post), PostChange::Restore).unwrap();
    let mut events = Vec::new();
    fixture.world.wait_until(admin, |node| {
        let batch = node.list_events(sequence, None).unwrap();
        sequence = batch.sequence;
        events.extend(batch.events.into_iter().map(|event| (event.kind, event.post.state)));
        events.last() == Some(&(EventKind::Update, TextState::Edited))
    });
    assert_eq!(events[0], (EventKind::Update, TextState::Missing));
    fixture.skip_days(8);
    fixture.world.restart_device(admin, true);
    assert!(fixture.world.get_node(admin).get_store_mut().is_known_sequence(sequence).unwrap());
    fixture.assert_state(&[admin, phone, laptop], TextState::Edited);
    fixture.assert_holders(true, &[admin, phone, laptop]);
}

#[test]
fn all_of_the_authors_devices_retain_a_removed_post_and_an_admin_fetches_it_unless_it_is_deleted() {
    let mut fixture @ Fixture { admin, phone, laptop, .. } = Fixture::start();
    fixture.change_post(admin, PostChange::Remove);
    fixture.assert_state(&[admin, phone], TextState::Removed);
    fixture.assert_holders(true, &[phone, laptop]);
    fixture.change_post(admin, PostChange::SetHidden { is_hidden: false });
    fixture.assert_state(&[admin, phone, laptop], TextState::Edited);

    fixture.change_post(admin, PostChange::Remove);
    fixture.world.set_online(admin, false);
    fixture.sign_unprepared_change(admin, ChangeKind::Show);
    fixture.change_post(phone, PostChange::Delete);
    for (host, expected_count) in [(admin, 0), (phone, 1)] {
        let node = fixture.world.get_node(host);
        let (identity, key) = (node.get_identity(), node.get_key());
        let principal = node.get_store_mut().read_graph(&identity, |log| log.get_principal(&key)).unwrap().unwrap();
        let store = fixture.world.network.get_node::<tangle_relay::RelayNode>(fixture.world.relays[0]).get_store_mut();
        let index = store.read_graph(&fixture.feed, |graph| graph.get_index(&fixture.post)).unwrap().unwrap();
        let bodies = store
            .read_retained_bodies(&fixture.feed, &[index], usize::MAX, tangle_store::RetainedReader::Key(&principal))
            .unwrap();
        assert_eq!(bodies.len(), expected_count);
    }
    fixture.world.set_online(admin, true);
    fixture.world.network.run_for(TIMEOUT);
    fixture.assert_holders(true, &[laptop]);
}

/// ```text
/// post ── deletion (stolen laptop) ── key_notice ── confirmation (phone)
/// ```
#[test]
fn a_revocation_suspends_the_expiry_until_the_author_confirms_the_deletion() {
    let mut fixture @ Fixture { phone, laptop, .. } = Fixture::start();
    fixture.change_post(laptop, PostChange::Delete);
    fixture.world.revoke_device(phone, laptop);
    fixture.skip_days(30);
    fixture.assert_holders(true, &[phone]);
    let confirmed_count = fixture.world.call(phone, |node, now| {
        let changes = node.list_revoked_changes(now, &ChangeFilter::default())?;
        node.confirm_changes(now, &Vec::from_iter(changes.iter().map(|change| change.id)))
    });
    assert_eq!(confirmed_count, Ok(1));
    fixture.world.network.run_for(TIMEOUT);
    fixture.skip_days(8);
    fixture.assert_holders(false, &[]);
}

/// ```text
/// post ── deletion ─┬─ key_notice (phone)
///                   └─ restore (stolen tablet, which never had the text; the admin carries it)
/// ```
#[test]
fn a_revoked_keys_restore_releases_no_retained_copy_and_the_authors_own_does() {
    let mut fixture @ Fixture { admin, phone, laptop, .. } = Fixture::start();
    fixture.change_post(phone, PostChange::Delete);
    let tablet = fixture.world.link_device(phone);
    fixture.world.network.run_for(TIMEOUT);
    [tablet, admin].into_iter().for_each(|host| fixture.world.set_online(host, false));
    fixture.world.revoke_device(phone, tablet);
    fixture.sign_unprepared_change(tablet, ChangeKind::Restore);
    fixture.world.sync_directly(tablet, admin).unwrap();
    [tablet, admin].into_iter().for_each(|host| fixture.world.set_online(host, true));
    fixture.world.network.run_for(TIMEOUT);
    fixture.assert_state(&[admin, phone, laptop, tablet], TextState::Missing);
    fixture.assert_holders(true, &[laptop]);

    fixture.change_post(phone, PostChange::Restore);
    fixture.assert_state(&[admin, phone, laptop], TextState::Edited);
}

#[test]
fn a_wiped_home_serves_no_erased_text_keeps_none_past_the_period_and_still_signs_receipts() {
    let mut fixture @ Fixture { admin, phone, laptop, feed, .. } = Fixture::start();
    fixture.world.set_online(admin, false);
    fixture.change_post(phone, PostChange::Delete);
    fixture.read_feed(laptop);
    fixture.skip_days(6);
    let relays = fixture.world.relays.clone();
    relays[1..].iter().for_each(|&relay| fixture.world.wipe_relay(relay));
    fixture.world.network.run_for(TIMEOUT);
    fixture.world.set_online(admin, true);
    fixture.world.publish(phone, feed, 1).unwrap();
    fixture.world.wait_until_settled(phone);
    fixture.world.network.run_for(TIMEOUT);
    fixture.assert_holders(true, &[laptop]);
    for relay in relays {
        let store = fixture.world.network.get_node::<tangle_relay::RelayNode>(relay).get_store_mut();
        for post in store.read_posts_with_slices(&feed, 0..u32::MAX, usize::MAX).unwrap() {
            let mut contents = post.slices().iter().map(|slice| slice.encoded()).chain(post.body().bytes());
            assert!(!contents.any(|bytes| bytes.windows(9).any(|window| window == b"ID number")));
        }
    }
    fixture.skip_days(2);
    fixture.assert_holders(false, &[]);
}

#[test]
fn an_edit_of_version_0_1_is_erased_with_its_post_and_its_header_holds_up_no_new_device() {
    let mut fixture @ Fixture { admin, phone, feed, post, .. } = Fixture::start();
    let edit = ChangeBody { kind: ChangeKind::Edit, target: post, legacy_text: Some("text in the body") }.encode();
    let request = PublishRequest { bodies: vec![edit], is_merge: true, ..Default::default() };
    fixture.world.call(phone, |node, now| node.publish(now, feed, request)).unwrap();
    fixture.world.network.run_for(Duration::from_secs(1));
    assert!(fixture.has_text(admin, "text in the body"));
    fixture.change_post(phone, PostChange::Delete);
    let tablet = fixture.world.link_device(admin);
    fixture.world.wait_for_post_count(tablet, feed, 1);
    fixture.world.wait_until_settled(tablet);
    assert_eq!(fixture.world.get_node(tablet).count_missing_texts(feed), Ok(0));
    fixture.assert_state(&[tablet], TextState::Deleted);
    assert!([admin, phone, tablet].iter().all(|&host| !fixture.has_text(host, "text in the body")));

    fixture.change_post(phone, PostChange::Restore);
    assert_eq!(fixture.world.get_node(tablet).get_post(feed, post).unwrap().stored.unwrap().0.text, "text in the body");
}

#[test]
fn a_device_fetches_a_text_whose_unsaved_deletion_is_destroyed() {
    let mut fixture @ Fixture { phone, laptop, feed, post, .. } = Fixture::start();
    fixture.world.set_online(phone, false);
    fixture.change_post(phone, PostChange::Delete);
    let posts = fixture.world.get_node(phone).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    let deletion = posts.last().unwrap();
    fixture.world.network.stop_node(phone, Stop::Kill);
    let disk = fixture.world.devices[&phone].1.clone();
    crate::damage::destroy_copies(&mut fixture.world, phone);
    let (name, offset) = crate::damage::find_bytes(&disk, deletion.body().bytes_or_empty());
    disk.write_at(name, offset, &[0; 16]).unwrap();

    fixture.world.start_device(phone, true);
    fixture.world.network.run_for(2 * TIMEOUT);
    fixture.assert_state(&[laptop], TextState::Edited);
    let node = fixture.world.get_node(phone);
    assert!(!node.get_store_mut().read_graph(&feed, |graph| graph.contains(&deletion.id())).unwrap());
    let state = node.get_post(feed, post).unwrap().stored.unwrap().0.state;
    fixture.change_post(phone, PostChange::Delete);
    fixture.assert_state(&[phone, laptop], TextState::Deleted);
    assert_eq!(state, TextState::Edited, "the phone does not fetch the text");
}

#[test]
fn a_deletion_keeps_its_ban_if_another_unsaved_post_is_destroyed() {
    for is_deletion_held in [false, true] {
        let mut fixture @ Fixture { phone, feed, .. } = Fixture::start();
        fixture.world.set_online(phone, false);
        for is_deletion in [!is_deletion_held, is_deletion_held] {
            if is_deletion {
                fixture.change_post(phone, PostChange::Delete);
            } else {
                crate::damage::publish_texts(&mut fixture.world, phone, feed, &["the destroyed text"]);
            }
        }
        fixture.world.network.stop_node(phone, Stop::Kill);
        let disk = fixture.world.devices[&phone].1.clone();
        crate::damage::destroy_copies(&mut fixture.world, phone);
        let (name, offset) = crate::damage::find_bytes(&disk, b"the destroyed text");
        disk.write_at(name, offset, &[0; 16]).unwrap();

        fixture.world.start_device(phone, true);
        fixture.world.call(phone, |node, _| node.get_store_mut().continue_scrub());
        fixture.world.network.run_for(2 * TIMEOUT);
        assert!(fixture.world.get_node(phone).get_damage_time_ms().is_some());
        assert_eq!(fixture.world.get_status(phone).unsaved_count, u64::from(is_deletion_held));
        assert!(!fixture.has_text(phone, TEXT) && !fixture.has_text(phone, EDITED_TEXT), "{is_deletion_held}");
    }
}
