//! The retained copies of deleted posts across new disks and rosters, and their expiry.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use tangle_core::{
    ChangeBody, ChangeKind, EncryptedAttachments, KeyLevel, NewAttachment, PostId, Role, SecretKey, TangleId,
};
use tangle_device::view::{AttachmentId, PostChange, TextState, encode_message};
use tangle_device::{AccessChange, DeviceNode, NodeOptions, PublishRequest};
use tangle_relay::{RelayNode, RelayOptions, RelayStatus};
use tangle_store::{Disk, MemoryDisk, Store, StoreOptions};
use tangle_sync::{Event, Features, Io, Node, Time};
use tangle_virtual::{HostId, Stop};

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet};

const TEXT: &str = "ID number 420102199001011234";
pub const EDITED_TEXT: &str = "ID number 420102199001015678";
const HOUR: Duration = Duration::from_hours(1);
const DAY: Duration = Duration::from_hours(24);

fn create_file_data() -> Bytes {
    (0..1 << 20).map(|index| (index % 251) as u8).collect()
}

/// A public feed, so that its texts can be searched for on the disks, with one edited post by the author's only device.
pub struct Fixture {
    pub fleet: Fleet,
    pub owner: HostId,
    pub author: HostId,
    pub feed: TangleId,
    pub post: PostId,
}

impl Fixture {
    pub fn start(relay_count: usize, has_file: bool) -> Self {
        Self::start_with(Fleet::start(relay_count), has_file, true)
    }

    pub fn start_with(mut fleet: Fleet, has_file: bool, is_public: bool) -> Self {
        let owner = fleet.start_device();
        let feed = fleet.call_device(owner, |node, now| node.create_feed(now, "feed", is_public)).unwrap();
        fleet.wait_until_saved(owner);
        let (author, _) = fleet.start_author(0);
        let contact = fleet.get_device(author).get_status().contact.parse().unwrap();
        fleet.call_device(owner, |node, now| node.grant_role(now, feed, vec![contact], Role::Writer)).unwrap();
        fleet.call_device(author, |node, now| node.follow_feed(now, feed)).unwrap();
        fleet.network.run_for(Duration::from_secs(2));
        let file = NewAttachment { name: "scan".into(), media_type: "text/plain".into(), data: create_file_data() };
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let request = PublishRequest {
            bodies: vec![encode_message(TEXT.into(), None).unwrap()],
            attachments: has_file.then(|| EncryptedAttachments::encrypt(&[file], &mut rng).unwrap()),
            ..Default::default()
        };
        let post = fleet.call_device(author, |node, now| node.publish(now, feed, request)).unwrap()[0];
        fleet.wait_until_saved(author);
        let mut fixture = Self { fleet, owner, author, feed, post };
        fixture.change_post(author, PostChange::Edit { text: EDITED_TEXT.into() });
        fixture
    }

    pub fn change_post(&mut self, host: HostId, change: PostChange) {
        self.try_change_post(host, change).unwrap();
        self.fleet.network.run_for(Duration::from_secs(2));
    }

    /// Fetches what `change` needs, until nothing has arrived for 5 s, and signs it.
    pub fn try_change_post(&mut self, host: HostId, change: PostChange) -> tangle_device::Result<()> {
        let Self { feed, post, ref mut fleet, .. } = *self;
        fleet.call_device(host, |node, _| node.prepare_change(feed, post, &change, None))?;
        let (mut supply_count, mut idle_count) = (0, 0);
        while idle_count < 500
            && let progress = fleet.get_device(host).get_restore_progress(&[(feed, post)])
            && progress.is_pending
        {
            let is_idle = std::mem::replace(&mut supply_count, progress.supply_count) == supply_count;
            idle_count = if is_idle { idle_count + 1 } else { 0 };
            fleet.network.run_for(Duration::from_millis(10));
        }
        fleet.call_device(host, |node, now| node.change_post(now, feed, post, change, None))
    }

    /// Signs a restore without fetching anything first, as release 90e0eba8 or a modified client does.
    pub fn sign_unprepared_restore(&mut self, host: HostId) {
        self.publish_unprepared_restore(host);
        self.fleet.network.run_for(Duration::from_secs(2));
    }

    pub fn publish_unprepared_restore(&mut self, host: HostId) {
        let body = ChangeBody { kind: ChangeKind::Restore, target: self.post, legacy_text: None }.encode();
        let request = PublishRequest { bodies: vec![body], is_merge: true, ..Default::default() };
        self.fleet.call_device(host, |node, now| node.publish(now, self.feed, request)).unwrap();
    }

    pub fn skip_time(&mut self, duration: Duration) {
        self.fleet.network.skip_time(duration);
        self.fleet.network.run_for(2 * CONVERGENCE_TIMEOUT);
    }

    /// Returns in the first step in which `network status --wait` would.
    #[track_caller]
    pub fn wait_until_replicated(&mut self) {
        let running = Vec::from_iter(self.list_running_relays());
        self.fleet.wait_until(|fleet| {
            running.iter().map(|&index| fleet.get_status(index)).all(|status| {
                (status.problem, status.under_replicated_count, status.pending_repair_count) == (None, 0, 0)
                    && (status.is_store_complete, status.connected_relay_count) == (true, running.len() as u64)
            })
        });
    }

    fn list_running_relays(&self) -> impl Iterator<Item = usize> {
        (0..self.fleet.hosts.len()).filter(|&index| self.fleet.network.is_running(self.fleet.hosts[index]))
    }

    pub fn replace_disk(&mut self, index: usize) {
        self.fleet.wipe_relay(index);
        self.fleet.start_relay(index);
        self.wait_until_replicated();
    }

    /// Destroys a part of the post's file on relay `index`.
    pub fn damage_file(&mut self, index: usize) {
        self.damage_file_at(index, 500_000);
    }

    /// `start_offset` is in the relay's largest file, nearly all of which is the post's file.
    pub fn damage_file_at(&mut self, index: usize, start_offset: u64) {
        self.fleet.network.run_for(CONVERGENCE_TIMEOUT);
        let disk = &self.fleet.disks[index];
        let name = disk.list_files().unwrap().into_iter().max_by_key(|name| disk.read_to_end(*name, 0).unwrap().len());
        (start_offset..start_offset + 64).for_each(|offset| disk.corrupt_byte(name.unwrap(), offset).unwrap());
    }

    pub fn set_retention(&mut self, index: usize, retention: Duration) {
        let mut options = RelayOptions::default();
        options.limits.retention_seconds = retention.as_secs();
        let host = self.fleet.hosts[index];
        self.fleet.network.call_node(host, |node: &mut RelayNode, now, io| node.set_options(now, io, options));
    }

    /// Lists the relays that have either text on their disks, and asserts that they have both.
    pub fn list_holders(&self) -> Vec<usize> {
        let [holders, edit_holders] = [TEXT, EDITED_TEXT].map(|text| {
            Vec::from_iter((0..self.fleet.disks.len()).filter(|&index| {
                let disk = &self.fleet.disks[index];
                let mut files = disk.list_files().unwrap().into_iter().map(|name| disk.read_to_end(name, 0).unwrap());
                files.any(|bytes| bytes.windows(text.len()).any(|window| window == text.as_bytes()))
            }))
        });
        assert_eq!(holders, edit_holders);
        holders
    }

    pub fn list_homes(&self) -> Vec<usize> {
        let mut homes = self.fleet.rank_relays(&self.feed)[..3].to_vec();
        homes.sort_unstable();
        homes
    }

    pub fn read_text(&mut self, host: HostId) -> (TextState, String) {
        let post = self.fleet.call_device(host, |node, _| node.get_post(self.feed, self.post));
        post.unwrap().stored.map(|(post, _)| (post.state, post.text)).unwrap()
    }

    /// Asserts that the owner gets the text and the file back after the author's restore.
    #[track_caller]
    pub fn assert_restorable(&mut self) {
        self.change_post(self.author, PostChange::Restore);
        self.assert_owner_gets_text_and_file();
    }

    #[track_caller]
    pub fn assert_owner_gets_text_and_file(&mut self) {
        self.fleet.network.run_for(CONVERGENCE_TIMEOUT);
        assert_eq!(self.read_text(self.owner), (TextState::Edited, EDITED_TEXT.to_owned()));
        let (id, mut data) = (AttachmentId { feed: self.feed, post: self.post, index: 0 }, Vec::new());
        for _ in 0..200 {
            let offset = data.len() as u32;
            match self.fleet.call_device(self.owner, |node, now| node.read_attachment(now, id, offset)).unwrap() {
                Some(bytes) => data.extend_from_slice(&bytes),
                None => self.fleet.network.run_for(Duration::from_millis(50)),
            }
        }
        assert!(data == create_file_data(), "read {} bytes of the file", data.len());
    }

    fn link_device(&mut self) -> HostId {
        let (key, host) = (SecretKey::from_bytes([7; 32]), self.fleet.network.add_host("linked:1"));
        let grant =
            self.fleet.call_device(self.author, |node, now| node.provision_device(now, &key, KeyLevel::Standard));
        let store = Store::open(Arc::new(MemoryDisk::new()), StoreOptions::for_device()).unwrap();
        let options = NodeOptions { rng_seed: [7; 32], is_online: true, listen_addresses: Vec::new() };
        let now = self.fleet.network.get_time(host);
        let node = DeviceNode::create_paired(now, store, key.clone(), grant.unwrap(), options).unwrap();
        self.fleet.network.start_node(host, key.public_key(), node);
        self.fleet.network.run_for(CONVERGENCE_TIMEOUT);
        host
    }
}

#[test]
fn a_deleted_post_is_restored_with_its_edit_and_file_after_all_disks_were_replaced() {
    let mut fixture = Fixture::start(3, true);
    fixture.change_post(fixture.author, PostChange::Delete);
    (0..3).for_each(|index| fixture.replace_disk(index));
    fixture.assert_restorable();
}

#[test]
fn a_damaged_part_of_a_retained_copy_is_fetched_again_before_the_copy_counts() {
    let mut fixture = Fixture::start(3, true);
    fixture.change_post(fixture.author, PostChange::Delete);
    fixture.damage_file(0);
    let fleet = &mut fixture.fleet;
    for _ in 0..20 {
        fleet.network.call_node(fleet.hosts[0], |node: &mut RelayNode, _, _| node.get_store_mut().continue_scrub());
        fleet.network.run_for(Duration::from_millis(100));
    }
    assert_eq!(fleet.get_status(0).damage_count, 1);
    fixture.wait_until_replicated();
    (1..3).for_each(|index| fixture.fleet.wipe_relay(index));
    (1..3).for_each(|index| fixture.fleet.start_relay(index));
    fixture.wait_until_replicated();
    fixture.assert_restorable();
}

#[test]
fn a_drain_hands_off_the_retained_copy_and_leaves_none_behind() {
    let mut fixture = Fixture::start(3, true);
    fixture.change_post(fixture.author, PostChange::Delete);
    for index in 0..3 {
        fixture.fleet.add_relay();
        fixture.wait_until_replicated();
        fixture.fleet.drain_relay(index);
        fixture.fleet.wait_until(|fleet| fleet.get_status(index).tangle_count == 0);
        fixture.fleet.network.run_for(Duration::from_secs(1));
        fixture.fleet.remove_relay(index);
        fixture.fleet.kill_relay(index);
        fixture.wait_until_replicated();
    }
    assert_eq!(fixture.list_holders(), [3, 4, 5]);
    fixture.assert_restorable();
}

#[test]
fn a_handoff_to_three_new_homes_takes_the_retained_copy_along() {
    let mut fixture = Fixture::start(6, true);
    fixture.change_post(fixture.author, PostChange::Delete);
    let former_homes = fixture.list_homes();
    former_homes.iter().for_each(|&index| fixture.fleet.drain_relay(index));
    fixture.fleet.wait_until(|fleet| former_homes.iter().all(|&index| fleet.get_status(index).tangle_count == 0));
    former_homes.iter().for_each(|&index| fixture.fleet.wipe_relay(index));
    assert_eq!(fixture.list_holders(), fixture.list_homes());
    former_homes.iter().for_each(|&index| fixture.fleet.remove_relay(index));
    fixture.assert_restorable();
}

#[test]
fn a_moved_copy_expires_with_the_original_period() {
    let mut fixture = Fixture::start(3, false);
    fixture.change_post(fixture.author, PostChange::Delete);
    for index in 0..3 {
        fixture.skip_time(2 * DAY);
        fixture.replace_disk(index);
    }
    fixture.skip_time(DAY - HOUR);
    assert_eq!(fixture.list_holders(), [0, 1, 2]);
    fixture.skip_time(3 * HOUR);
    assert_eq!(fixture.list_holders(), [0; 0]);
}

#[test]
fn a_relay_with_a_longer_setting_keeps_a_moved_copy_only_for_the_time_that_it_had_left() {
    let mut fixture = Fixture::start(3, false);
    (0..3).for_each(|index| fixture.set_retention(index, HOUR));
    fixture.change_post(fixture.author, PostChange::Delete);
    (0..3).for_each(|index| fixture.replace_disk(index));
    fixture.skip_time(HOUR * 9 / 10);
    assert_eq!(fixture.list_holders(), [0, 1, 2]);
    fixture.skip_time(HOUR / 5);
    assert_eq!(fixture.list_holders(), [0; 0]);
}

#[test]
fn a_relay_whose_period_has_ended_refuses_the_copy_and_holds_up_no_check_or_drain() {
    let mut fixture = Fixture::start(4, false);
    let homes = fixture.list_homes();
    (0..4).filter(|index| *index != homes[0]).for_each(|index| fixture.set_retention(index, HOUR));
    fixture.change_post(fixture.author, PostChange::Delete);
    fixture.skip_time(2 * HOUR);
    fixture.wait_until_replicated();
    assert_eq!(fixture.list_holders(), homes[..1]);
    fixture.fleet.drain_relay(homes[0]);
    fixture.fleet.wait_until(|fleet| fleet.get_status(homes[0]).tangle_count == 0);
    fixture.fleet.network.run_for(Duration::from_secs(1));
    assert_eq!(fixture.list_holders(), [0; 0]);
}

#[test]
fn a_relay_that_is_restored_from_a_backup_starts_no_new_period_for_an_expired_deletion() {
    let mut fixture = Fixture::start(3, false);
    let backup = fixture.fleet.disks[0].copy_contents();
    fixture.change_post(fixture.author, PostChange::Delete);
    fixture.skip_time(8 * DAY);
    fixture.fleet.kill_relay(0);
    fixture.fleet.disks[0] = Arc::new(backup);
    assert_eq!(fixture.list_holders(), [0]);
    fixture.fleet.start_relay(0);
    fixture.wait_until_replicated();
    assert!(fixture.try_change_post(fixture.author, PostChange::Restore).is_err());
    // The request of that restore postpones the erasure to the next check of the periods.
    fixture.skip_time(2 * HOUR);
    assert_eq!(fixture.list_holders(), [0; 0]);
}

/// The relay that was off counts that time only after ten minutes, and offers its copy meanwhile.
#[test]
fn a_relay_that_was_off_brings_no_expired_copy_back() {
    let mut fixture = Fixture::start(3, false);
    fixture.skip_time(HOUR);
    fixture.change_post(fixture.author, PostChange::Delete);
    fixture.fleet.kill_relay(0);
    fixture.fleet.wipe_relay(1);
    fixture.skip_time(8 * DAY);
    fixture.fleet.start_relay(1);
    fixture.fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fixture.skip_time(HOUR);
    assert_eq!(fixture.list_holders(), [0]);
    fixture.fleet.start_relay(0);
    fixture.wait_until_replicated();
    assert!(fixture.list_holders().iter().all(|index| *index == 0));
    fixture.skip_time(HOUR);
    assert_eq!(fixture.list_holders(), [0; 0]);
}

/// ```text
/// post ── deletion (stolen laptop) ── removal of the author, who can then post no key notice
/// ```
#[test]
fn a_revocation_suspends_the_expiry_on_homes_without_the_identity_log_and_on_their_new_disks() {
    let mut fixture @ Fixture { owner, author, feed, .. } = Fixture::start(12, false);
    let (laptop, identity) = (fixture.link_device(), fixture.fleet.get_device(author).get_identity());
    let identity_homes = fixture.fleet.rank_relays(&identity);
    assert!(fixture.list_homes().iter().any(|home| !identity_homes[..3].contains(home)));
    fixture.change_post(laptop, PostChange::Delete);
    let keys = vec![fixture.fleet.get_device(laptop).get_key()];
    fixture.fleet.network.stop_node(laptop, Stop::Kill);
    let removal = AccessChange::Remove { feed, identities: vec![identity], is_cascading: false };
    for (host, change) in [(owner, removal), (author, AccessChange::RevokeKeys { keys, is_cascading: false })] {
        fixture.fleet.call_device(host, |node, now| node.start_access_change(now, change)).unwrap();
        fixture.fleet.network.run_for(CONVERGENCE_TIMEOUT);
    }
    fixture.skip_time(30 * DAY);
    assert_eq!(fixture.list_holders(), fixture.list_homes());
    fixture.list_homes().into_iter().for_each(|index| fixture.replace_disk(index));
    fixture.skip_time(30 * DAY);
    assert_eq!(fixture.list_holders(), fixture.list_homes());
}

#[test]
fn a_live_key_that_matches_the_filter_of_revoked_keys_suspends_nothing() {
    let mut fixture = Fixture::start(12, false);
    (0..12).for_each(|index| fixture.fleet.get_node(index).get_store_mut().set_revocation_filter(|_, _, _| true));
    fixture.change_post(fixture.author, PostChange::Delete);
    fixture.skip_time(8 * DAY);
    assert_eq!(fixture.list_holders(), [0; 0]);
}

/// ```text
/// post ── deletion ── restore (a laptop that never had the text, and stops at once)
/// ```
#[test]
fn a_copy_stays_withheld_on_a_new_disk_after_a_restore_that_supplied_nothing() {
    let mut fixture @ Fixture { owner, author, feed, .. } = Fixture::start(3, true);
    fixture.change_post(author, PostChange::Delete);
    let laptop = fixture.link_device();
    fixture.fleet.set_online(laptop, false);
    fixture.sign_unprepared_restore(laptop);
    let posts = fixture.fleet.get_device(laptop).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    fixture.fleet.network.call_node(fixture.fleet.hosts[0], |node: &mut RelayNode, _, _| {
        node.get_store_mut().submit(feed, posts, tangle_store::Source(0)).unwrap();
    });
    fixture.fleet.network.run_for(CONVERGENCE_TIMEOUT);
    (0..3).for_each(|index| fixture.replace_disk(index));
    fixture.fleet.network.run_for(CONVERGENCE_TIMEOUT);
    assert_eq!((fixture.read_text(owner).0, fixture.list_holders()), (TextState::Missing, vec![0, 1, 2]));
    fixture.assert_restorable();
}

/// A relay whose peers appear to be of a release without [`Features::RETAINED_COPIES`].
struct UpgradedRelay(RelayNode);

impl Node for UpgradedRelay {
    fn handle_event(&mut self, now: Time, mut event: Event, io: &mut dyn Io) {
        // A `PeerHello` is variant 0, follows the frame's tag, and starts with its features.
        let encode_hello_start = |features: Features| postcard::to_stdvec(&(0_u8, features)).unwrap();
        if let Event::Frame { frame, .. } = &mut event
            && let Some(rest) = frame[1..].strip_prefix(&encode_hello_start(Features::SUPPORTED_BY_RELAYS)[..])
        {
            *frame = [&frame[..1], &encode_hello_start(Features::SUPPORTED), rest].concat().into();
        }
        self.0.handle_event(now, event, io);
    }

    fn flush(&mut self, now: Time, io: &mut dyn Io) {
        self.0.flush(now, io);
    }

    fn get_next_timeout(&self) -> Option<Duration> {
        self.0.get_next_timeout()
    }
}

impl Fixture {
    /// Restarts relay 0 as the only upgraded one, and returns its settled status.
    fn restart_upgraded_relay(&mut self) -> RelayStatus {
        self.fleet.kill_relay(0);
        self.fleet.start_wrapped_relay(0, UpgradedRelay);
        self.read_upgraded_status()
    }

    fn read_upgraded_status(&mut self) -> RelayStatus {
        self.fleet.network.run_for(2 * CONVERGENCE_TIMEOUT);
        self.fleet.network.get_node::<UpgradedRelay>(self.fleet.hosts[0]).0.get_status()
    }

    #[track_caller]
    fn assert_counted_copies_exist(&mut self) {
        let (status, holders) = (self.read_upgraded_status(), self.list_holders());
        assert!(
            status.under_replicated_count > 0 || holders == [0, 1, 2],
            "three copies are counted, and only the relays {holders:?} have the retained text"
        );
    }
}

#[test]
fn a_relay_of_an_earlier_release_with_a_new_disk_counts_only_with_the_retained_copy() {
    let mut fixture = Fixture::start(3, false);
    fixture.change_post(fixture.author, PostChange::Delete);
    fixture.fleet.kill_relay(0);
    (1..3).for_each(|index| fixture.fleet.wipe_relay(index));
    fixture.fleet.start_wrapped_relay(0, UpgradedRelay);
    (1..3).for_each(|index| fixture.fleet.start_relay(index));
    fixture.assert_counted_copies_exist();
    assert!(fixture.restart_upgraded_relay().details.awaiting_upgrade_count > 0);

    fixture.fleet.kill_relay(0);
    fixture.fleet.start_relay(0);
    fixture.wait_until_replicated();
    assert_eq!(fixture.list_holders(), [0, 1, 2]);
}

/// No upgraded relay can tell which disks were replaced before, or which feeds have only outdated homes.
#[test]
fn the_status_fails_while_any_relay_cannot_pass_on_retained_copies() {
    let mut fixture = Fixture::start(3, false);
    let status = fixture.restart_upgraded_relay();
    assert!(status.under_replicated_count > 0 && status.details.has_unverified_retained_copies);
    assert_eq!(status.details.awaiting_upgrade_count, status.under_replicated_count);
}
