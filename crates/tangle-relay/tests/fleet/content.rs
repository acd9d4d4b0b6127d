//! A copy includes the files of its posts.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tangle_core::{EncryptedAttachments, NewAttachment, TangleId};
use tangle_device::PublishRequest;
use tangle_relay::RelayNode;
use tangle_store::{Disk, FileName};
use tangle_virtual::HostId;

use crate::fleet::Fleet;

const FILE_BYTES: usize = 4 << 20;
/// A file then takes two seconds.
const BYTES_PER_SECOND: u64 = 2 << 20;

impl Fleet {
    pub fn publish_file(&mut self, author: HostId, feed: TangleId) {
        let file =
            NewAttachment { name: "a".into(), media_type: "text/plain".into(), data: vec![7; FILE_BYTES].into() };
        let attachments = EncryptedAttachments::encrypt(&[file], &mut ChaCha8Rng::seed_from_u64(1)).ok();
        let request = PublishRequest { bodies: vec!["file".into()], attachments, ..Default::default() };
        self.call_device(author, |node, now| node.publish(now, feed, request)).unwrap();
    }

    /// Tells whether the last of the `post_count` posts of `feed` has all of its parts on relay `index`.
    fn has_file(&mut self, index: usize, feed: &TangleId, post_count: u32) -> bool {
        self.get_node(index).get_store_mut().has_all_parts(feed, post_count - 1).unwrap()
    }

    pub fn limit_bandwidth(&mut self, index: usize) {
        self.network.set_bandwidth(self.hosts[index], BYTES_PER_SECOND);
    }

    fn count_short_copies(&mut self) -> u64 {
        self.sum_statuses(|status| status.under_replicated_count + status.pending_repair_count)
    }
}

/// Returns a feed and its post count. Its author has saved a file after `prepare`, and is offline.
fn save_file(fleet: &mut Fleet, prepare: impl FnOnce(&mut Fleet, &TangleId)) -> (TangleId, u32) {
    let (author, feeds) = fleet.start_author(1);
    fleet.network.run_for(Duration::from_secs(1));
    let post_count = fleet.get_post_count(fleet.rank_relays(&feeds[0])[0], &feeds[0]) + 1;
    prepare(fleet, &feeds[0]);
    fleet.publish_file(author, feeds[0]);
    fleet.wait_until_saved(author);
    fleet.set_online(author, false);
    (feeds[0], post_count)
}

#[test]
fn a_new_disk_is_current_before_it_has_the_files_but_neither_ready_nor_complete() {
    for is_restarted in [false, true] {
        let mut fleet = Fleet::start(3);
        let (feed, post_count) = save_file(&mut fleet, |_, _| {});
        fleet.network.run_for(Duration::from_secs(40));
        fleet.wipe_relay(0);
        fleet.limit_bandwidth(0);
        fleet.start_relay(0);
        fleet.wait_until_current(0, &feed, post_count);
        if is_restarted {
            fleet.network.run_for(Duration::from_millis(500));
            fleet.kill_relay(0);
            fleet.start_relay(0);
        }
        assert!(!fleet.has_file(0, &feed, post_count));
        fleet.wait_until(|fleet| {
            let (status, has_file) = (fleet.get_status(0), fleet.has_file(0, &feed, post_count));
            assert!(has_file || (status.problem.is_some() && !status.is_store_complete), "{status:?}");
            assert!(has_file || fleet.count_short_copies() > 0);
            status.problem.is_none() && status.is_store_complete && fleet.count_short_copies() == 0
        });
    }
}

#[test]
fn a_third_copy_does_not_count_while_its_file_is_under_way() {
    let mut fleet = Fleet::start(3);
    let (author, feeds) = fleet.start_author(1);
    let is_gateway = |index: &usize| fleet.get_status(*index).connection_count > 0;
    let third = (Vec::from_iter((0..3).filter(is_gateway))[0] + 1) % 3;
    fleet.limit_bandwidth(third);
    fleet.publish_file(author, feeds[0]);
    fleet.wait_until_saved(author);
    fleet.network.run_for(Duration::from_secs(1));
    let post_count = fleet.get_post_count(third, &feeds[0]);
    assert!(!fleet.has_file(third, &feeds[0], post_count) && fleet.get_status(third).pending_repair_count == 1);
    fleet.wait_until(|fleet| fleet.count_short_copies() == 0);
    assert!(fleet.has_file(third, &feeds[0], post_count));
}

#[test]
fn an_abandoned_upload_delays_neither_a_refill_nor_a_drain() {
    let mut fleet = Fleet::start(4);
    let (author, feeds) = fleet.start_author(1);
    fleet.network.set_bandwidth(author, BYTES_PER_SECOND);
    fleet.publish_file(author, feeds[0]);
    fleet.network.run_for(Duration::from_secs(1));
    fleet.set_online(author, false);
    fleet.network.run_for(Duration::from_secs(2));
    let [first, second, _, other] = fleet.rank_relays(&feeds[0])[..] else { unreachable!() };
    let post_count = fleet.get_post_count(first, &feeds[0]);
    assert!(!fleet.has_file(first, &feeds[0], post_count));
    fleet.assert_during(Duration::from_secs(70), |fleet| fleet.count_short_copies() == 0);

    fleet.wipe_relay(first);
    fleet.start_relay(first);
    fleet.wait_until(|fleet| fleet.get_status(first).is_store_complete && fleet.count_short_copies() == 0);
    fleet.wait_until(|fleet| fleet.get_status(first).problem.is_none());
    fleet.drain_relay(second);
    fleet.wait_until(|fleet| fleet.get_status(second).tangle_count == 0 && fleet.count_short_copies() == 0);
    let [expected_count, part_count] = [first, other].map(|index| {
        fleet.get_node(index).get_store_mut().count_parts(&feeds[0], post_count - 1, 1..u32::MAX).unwrap()
    });
    assert!(part_count > 0 && part_count == expected_count, "{part_count} of {expected_count} parts");
}

#[test]
fn homes_that_return_fetch_a_file_that_only_a_substitute_has() {
    let mut fleet = Fleet::start(4);
    let stop_homes = |fleet: &mut Fleet, feed: &TangleId| {
        fleet.rank_relays(feed)[..2].iter().for_each(|&index| fleet.kill_relay(index));
    };
    let (feed, post_count) = save_file(&mut fleet, stop_homes);
    let relays = fleet.rank_relays(&feed);
    fleet.wipe_relay(relays[2]);
    relays[..2].iter().for_each(|&index| fleet.start_relay(index));
    fleet.wait_until(|fleet| relays[..2].iter().all(|&index| fleet.has_file(index, &feed, post_count)));
}

#[test]
fn a_damaged_part_is_fetched_again_after_the_replica_channels_have_closed() {
    let mut fleet = Fleet::start(3);
    let (feed, post_count) = save_file(&mut fleet, |_, _| {});
    fleet.network.run_for(Duration::from_secs(100));
    assert_eq!(fleet.sum_statuses(|status| status.channel_count), 0);
    let middle_offset = fleet.disks[0].read_to_end(FileName::Segment(1), 0).unwrap().len().min(FILE_BYTES) as u64 / 2;
    (0..64).for_each(|offset| fleet.disks[0].corrupt_byte(FileName::Segment(1), middle_offset + offset).unwrap());
    let count_intact_parts = |fleet: &mut Fleet| {
        fleet.network.call_node(fleet.hosts[0], |node: &mut RelayNode, _, _| {
            node.get_store_mut().read_parts(&feed, post_count - 1, 1..u32::MAX).unwrap().len()
        })
    };
    let damaged_count = count_intact_parts(&mut fleet);
    fleet.network.run_for(Duration::from_secs(1));
    assert!(fleet.has_file(0, &feed, post_count) && count_intact_parts(&mut fleet) > damaged_count);
}

#[test]
fn a_damaged_part_is_fetched_from_a_home_that_has_withdrawn_over_another_read_error() {
    let mut fleet = Fleet::start(3);
    let (feed, post_count) = save_file(&mut fleet, |_, _| {});
    fleet.network.run_for(Duration::from_secs(100));
    let count_intact_parts = |fleet: &mut Fleet, index: usize| {
        fleet.network.call_node(fleet.hosts[index], |node: &mut RelayNode, _, _| {
            node.get_store_mut().read_parts(&feed, post_count - 1, 1..u32::MAX).map(|parts| parts.len()).ok()
        })
    };
    let (part_count, quarter_offset) = (count_intact_parts(&mut fleet, 0), FILE_BYTES as u64 / 4);
    fleet.disks[1].set_unreadable_range(FileName::Segment(1), quarter_offset..quarter_offset + 1);
    assert_eq!(count_intact_parts(&mut fleet, 1), None);
    fleet.network.run_for(Duration::from_secs(5));
    assert!(!fleet.get_node(1).get_status().is_writable);
    for index in [0, 2] {
        for offset in (2 * quarter_offset..3 * quarter_offset).step_by(1000) {
            fleet.disks[index].corrupt_byte(FileName::Segment(1), offset).unwrap();
        }
        assert!(count_intact_parts(&mut fleet, index) < part_count);
    }
    fleet.network.run_for(Duration::from_secs(5));
    assert_eq!([0, 2].map(|index| count_intact_parts(&mut fleet, index)), [part_count; 2]);
}

#[test]
fn a_new_disk_becomes_complete_after_two_sources_restart_in_turn() {
    let mut fleet = Fleet::start(3);
    let (feed, post_count) = save_file(&mut fleet, |_, _| {});
    fleet.network.run_for(Duration::from_secs(40));
    let relays = fleet.rank_relays(&feed);
    fleet.wipe_relay(relays[0]);
    fleet.network.set_bandwidth(fleet.hosts[relays[0]], BYTES_PER_SECOND / 4);
    fleet.start_relay(relays[0]);
    fleet.network.run_for(Duration::from_secs(3));
    for &index in &relays[1..] {
        fleet.kill_relay(index);
        fleet.start_relay(index);
        fleet.network.run_for(Duration::from_millis(1500));
    }
    fleet.assert_during(Duration::from_secs(40), |fleet| {
        !fleet.get_status(relays[0]).is_store_complete || fleet.has_file(relays[0], &feed, post_count)
    });
    assert!(fleet.get_status(relays[0]).is_store_complete);
}
