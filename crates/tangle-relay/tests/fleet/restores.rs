//! When a restore counts as saved, and what a current reader then has.

use std::time::Duration;

use tangle_core::Role;
use tangle_device::AccessChange;
use tangle_device::view::{PostChange, TextState};
use tangle_virtual::{HostId, NetworkOptions, Stop};

use crate::fleet::{CONVERGENCE_TIMEOUT, Fleet};
use crate::retained_copies::{EDITED_TEXT, Fixture};

impl Fixture {
    fn start_restore(&mut self) {
        self.try_change_post(self.author, PostChange::Restore).unwrap();
    }

    /// Stops the author's device in the first step in which it has no unsaved post.
    #[track_caller]
    fn stop_author_when_saved(&mut self) {
        self.fleet.wait_until_saved(self.author);
        self.fleet.network.stop_node(self.author, Stop::Kill);
    }

    /// Takes `device` offline, and cuts its links to all relays except `gateway`.
    fn restrict_gateway(&mut self, device: HostId, gateway: usize) {
        self.fleet.set_online(device, false);
        self.fleet.network.run_for(Duration::from_secs(1));
        let other_hosts = self.fleet.hosts.iter().filter(|host| **host != self.fleet.hosts[gateway]);
        self.fleet.network.cut_links(other_hosts.map(|host| (device, *host)));
        // A device first dials the gateway that last worked.
        self.fleet.set_online(device, true);
        self.fleet.wait_until_device_is_current(device);
        self.fleet.set_online(device, false);
        self.fleet.network.run_for(Duration::from_secs(1));
    }

    #[track_caller]
    fn assert_owner_has_text_when_current(&mut self) {
        self.fleet.set_online(self.owner, true);
        self.fleet.wait_until_device_is_current(self.owner);
        assert_eq!(self.read_text(self.owner), (TextState::Edited, EDITED_TEXT.to_owned()));
    }
}

/// Until its first tick, a relay with a new disk withholds the members-only feed, and may lack the retained copy.
#[test]
fn a_restore_through_a_home_with_a_new_disk_is_saved_only_with_its_text() {
    for downtime_ms in [0, 100, 200] {
        let latency = Duration::from_micros(100)..=Duration::from_millis(1);
        let mut fleet = Fleet::create_with(3, 1, NetworkOptions { latency, ..NetworkOptions::default() });
        fleet.start_relays();
        let mut fixture @ Fixture { owner, author, .. } = Fixture::start_with(fleet, true, false);
        fixture.change_post(author, PostChange::Delete);
        fixture.fleet.set_online(owner, false);
        fixture.restrict_gateway(author, 0);
        fixture.fleet.wipe_relay(0);
        fixture.fleet.network.run_for(Duration::from_millis(downtime_ms));
        fixture.fleet.start_relay(0);
        fixture.wait_until_replicated();
        fixture.fleet.set_online(author, true);
        fixture.fleet.wait_until_device_is_current(author);
        fixture.start_restore();
        fixture.stop_author_when_saved();
        fixture.fleet.network.run_for(CONVERGENCE_TIMEOUT);
        fixture.assert_owner_has_text_when_current();
    }
}

impl Fixture {
    /// Applies `erasure`, and leaves `restorer` offline with relay 0 as its gateway, whose retained copy has expired.
    fn expire_gateway_copy(&mut self, restorer: HostId, erasure: PostChange) {
        self.set_retention(0, Duration::from_secs(1));
        self.change_post(restorer, erasure);
        self.skip_time(Duration::from_hours(3));
        self.restrict_gateway(restorer, 0);
    }

    /// Asserts that `restore` brings the text back through relay 0, which must fetch it from the other homes.
    #[track_caller]
    fn assert_restore_uses_other_home(&mut self, restorer: HostId, restore: PostChange) {
        [self.owner, self.author].into_iter().for_each(|host| self.fleet.set_online(host, false));
        self.fleet.set_online(restorer, true);
        self.fleet.network.run_for(Duration::from_secs(1));
        self.try_change_post(restorer, restore).unwrap();
        self.fleet.wait_until_saved(restorer);
        self.fleet.network.stop_node(self.author, Stop::Kill);
        self.assert_owner_has_text_when_current();
    }

    /// Asserts that the author's restore, signed without the text, leaves the outbox only once that text is back.
    #[track_caller]
    fn assert_unprepared_restore_awaits_other_home(&mut self, is_signed_online: bool) {
        self.fleet.set_online(self.owner, false);
        self.fleet.set_online(self.author, is_signed_online);
        self.fleet.network.run_for(Duration::from_secs(1));
        self.publish_unprepared_restore(self.author);
        self.fleet.network.run_for(Duration::from_millis(if is_signed_online { 0 } else { 1000 }));
        self.fleet.set_online(self.author, true);
        self.stop_author_when_saved();
        self.fleet.network.run_for(CONVERGENCE_TIMEOUT);
        self.assert_owner_has_text_when_current();
    }
}

#[test]
fn an_unprepared_restore_awaits_a_text_that_only_other_homes_than_the_serving_one_retain() {
    for (has_file, is_signed_online) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut fixture @ Fixture { author, .. } = Fixture::start(3, has_file);
        fixture.expire_gateway_copy(author, PostChange::Delete);
        assert_eq!(fixture.list_holders(), [1, 2]);
        fixture.assert_unprepared_restore_awaits_other_home(is_signed_online);
    }
}

#[test]
fn a_removed_members_restore_awaits_the_retained_text() {
    let mut fixture @ Fixture { owner, author, feed, .. } = Fixture::start_with(Fleet::start(3), false, false);
    fixture.expire_gateway_copy(author, PostChange::Delete);
    let identities = vec![fixture.fleet.get_device(author).get_identity()];
    fixture.fleet.call_device(owner, |node, now| node.revoke_members(now, feed, identities)).unwrap();
    fixture.fleet.wait_until_saved(owner);
    fixture.assert_unprepared_restore_awaits_other_home(false);
}

#[test]
fn a_restore_fetches_a_text_that_only_other_homes_than_the_serving_one_retain() {
    let mut fixture @ Fixture { author, .. } = Fixture::start(3, true);
    fixture.expire_gateway_copy(author, PostChange::Delete);
    assert_eq!(fixture.list_holders(), [1, 2]);
    fixture.assert_restore_uses_other_home(author, PostChange::Restore);
}

#[test]
fn an_admins_restore_fetches_the_retained_text_of_a_post_that_its_author_once_restored() {
    let mut fixture @ Fixture { owner, author, .. } = Fixture::start(3, false);
    fixture.change_post(author, PostChange::Delete);
    fixture.change_post(author, PostChange::Restore);
    fixture.expire_gateway_copy(owner, PostChange::Remove);
    assert_eq!(fixture.list_holders(), [1, 2]);
    fixture.assert_restore_uses_other_home(owner, PostChange::SetHidden { is_hidden: false });
}

/// The first restore has neither fetched nor supplied the text, so the post is missing and no longer banned.
#[test]
fn a_repeated_restore_fetches_a_text_that_only_other_homes_than_the_serving_one_retain() {
    let mut fixture @ Fixture { author, feed, .. } = Fixture::start(3, true);
    fixture.expire_gateway_copy(author, PostChange::Delete);
    fixture.sign_unprepared_restore(author);
    let posts = fixture.fleet.get_device(author).get_store_mut().read_posts(&feed, 0..u32::MAX, usize::MAX).unwrap();
    fixture.fleet.network.call_node(fixture.fleet.hosts[0], |node: &mut tangle_relay::RelayNode, _, _| {
        node.get_store_mut().submit(feed, posts, tangle_store::Source(0)).unwrap();
    });
    fixture.fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fixture.assert_restore_uses_other_home(author, PostChange::Restore);
}

/// ```text
/// post ── edit ── second edit (erased before any upload) ── deletion ── restore
/// ```
#[test]
fn a_restore_with_a_lost_edit_is_saved_only_once_two_homes_serve_the_other_texts() {
    let mut fixture @ Fixture { owner, author, feed, .. } = Fixture::start(4, false);
    let [serving_home, second_home, third_home, gateway] = fixture.fleet.rank_relays(&feed).try_into().unwrap();
    fixture.restrict_gateway(author, gateway);
    fixture.change_post(author, PostChange::Edit { text: "an edit that no relay gets".into() });
    fixture.change_post(author, PostChange::Delete);
    fixture.fleet.set_online(author, true);
    fixture.fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fixture.fleet.set_online(owner, false);

    // The serving home is cut off from the other two after they have the restore, and before it has the texts.
    let post_count = fixture.fleet.get_post_count(serving_home, &feed);
    fixture.fleet.network.set_disk_delay(author, Duration::from_millis(200));
    fixture.start_restore();
    let fleet = &mut fixture.fleet;
    fleet.wait_until(|fleet| fleet.get_post_count(serving_home, &feed) > post_count);
    fleet.network.run_for(Duration::from_millis(100));
    fleet.network.cut_links([second_home, third_home].map(|home| (fleet.hosts[serving_home], fleet.hosts[home])));
    fixture.stop_author_when_saved();

    fixture.fleet.wipe_relay(serving_home);
    fixture.fleet.network.heal_links();
    fixture.fleet.start_relay(serving_home);
    fixture.fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fixture.assert_owner_has_text_when_current();
}

/// Relay 2 commits the restore during the owner's read, and then needs a round trip to the others for the text.
#[test]
fn the_third_home_of_a_saved_restore_is_current_only_with_its_text() {
    for has_file in [false, true] {
        let mut fixture @ Fixture { owner, author, .. } = Fixture::start(3, has_file);
        fixture.change_post(author, PostChange::Delete);
        fixture.restrict_gateway(author, 0);
        fixture.restrict_gateway(owner, 2);
        let fleet = &mut fixture.fleet;
        fleet.set_online(author, true);
        fleet.wait_until_device_is_current(author);
        fleet.network.set_paused(fleet.hosts[2], true);
        fixture.start_restore();
        fixture.stop_author_when_saved();
        let fleet = &mut fixture.fleet;
        fleet.network.set_disk_delay(fleet.hosts[2], Duration::from_millis(140));
        fleet.network.set_paused(fleet.hosts[2], false);
        (0..2).for_each(|index| fleet.network.set_extra_delay(fleet.hosts[index], Duration::from_millis(100)));
        fixture.assert_owner_has_text_when_current();
    }
}

/// A home asks each removed member for the lost edit, since their channels are in no broadcast group.
#[test]
fn silent_former_members_do_not_block_the_receipts_of_a_restore_with_a_lost_edit() {
    let mut fixture @ Fixture { owner, author, feed, .. } = Fixture::start_with(Fleet::start(3), false, false);
    let members = [0, 1].map(|gateway| {
        let (member, _) = fixture.fleet.start_author(0);
        let contact = fixture.fleet.get_device(member).get_status().contact.parse().unwrap();
        fixture.fleet.call_device(owner, |node, now| node.grant_role(now, feed, vec![contact], Role::Writer)).unwrap();
        fixture.fleet.call_device(member, |node, now| node.follow_feed(now, feed)).unwrap();
        fixture.restrict_gateway(member, gateway);
        fixture.fleet.set_online(member, true);
        member
    });
    let identities = members.map(|member| fixture.fleet.get_device(member).get_identity()).to_vec();
    let removal = AccessChange::Remove { feed, identities, is_cascading: false };
    fixture.fleet.call_device(owner, |node, now| node.start_access_change(now, removal)).unwrap();
    fixture.fleet.set_online(author, false);
    for change in [PostChange::Edit { text: "an edit that no relay gets".into() }, PostChange::Delete] {
        fixture.change_post(author, change);
    }
    fixture.sign_unprepared_restore(author);
    members.into_iter().for_each(|member| fixture.fleet.network.set_paused(member, true));
    fixture.fleet.set_online(author, true);
    fixture.stop_author_when_saved();
    fixture.fleet.network.run_for(CONVERGENCE_TIMEOUT);
    fixture.assert_owner_has_text_when_current();
}

#[test]
fn a_restore_whose_fetch_finds_the_last_part_damaged_gets_it_from_another_home() {
    let mut fixture @ Fixture { author, .. } = Fixture::start(3, true);
    fixture.change_post(author, PostChange::Delete);
    fixture.restrict_gateway(author, 0);
    // No later request then shows the home that the device lacks bytes.
    fixture.damage_file_at(0, 1_056_000);
    assert_eq!(fixture.fleet.get_status(0).damage_count, 0);
    fixture.assert_restore_uses_other_home(author, PostChange::Restore);
    assert_eq!(fixture.fleet.get_status(0).damage_count, 1);
}

/// The status passes before any scrub, but each refill reads the damaged copy or uses the intact one.
#[test]
fn disks_can_be_replaced_in_turn_beside_undetected_damage() {
    for (is_deleted, damaged_relay) in (0..3).flat_map(|index| [(false, index), (true, index)]) {
        let mut fixture @ Fixture { author, .. } = Fixture::start(3, true);
        if is_deleted {
            fixture.change_post(author, PostChange::Delete);
        }
        fixture.fleet.set_online(author, false);
        fixture.damage_file(damaged_relay);
        fixture.wait_until_replicated();
        assert_eq!(fixture.fleet.get_status(damaged_relay).damage_count, 0);
        (0..3).for_each(|index| fixture.replace_disk(index));
        if !is_deleted {
            // This erases the author's own copy.
            fixture.change_post(author, PostChange::Delete);
        }
        fixture.fleet.set_online(author, true);
        fixture.assert_restorable();
    }
}

fn assert_restorable_after_handoff_without_deletion(are_disks_full: bool) {
    let mut fixture = Fixture::start(7, true);
    let homes = fixture.list_homes();
    homes.iter().for_each(|&index| fixture.fleet.kill_relay(index));
    // Otherwise both devices would upload the text to the new homes before the deletion.
    for host in [fixture.owner, fixture.author] {
        fixture.fleet.call_device(host, |node, now| node.set_online(now, false));
    }
    homes.iter().for_each(|&index| fixture.fleet.drain_relay(index));
    fixture.change_post(fixture.author, PostChange::Delete);
    fixture.fleet.call_device(fixture.author, |node, now| node.set_online(now, true));
    fixture.fleet.wait_until_saved(fixture.author);
    fixture.fleet.call_device(fixture.owner, |node, now| node.set_online(now, true));
    for &index in &homes {
        fixture.fleet.start_relay(index);
        fixture.fleet.disks[index].set_capacity(are_disks_full.then_some(0));
    }
    fixture.fleet.wait_until(|fleet| {
        homes.iter().all(|&index| {
            fleet.get_status(index).substitute_count == 0
                && (are_disks_full || fleet.get_status(index).tangle_count == 0)
                && fleet.get_status(index).roster_version == fleet.roster.roster.version
        })
    });
    assert!(homes.iter().all(|&index| fixture.fleet.get_status(index).is_writable != are_disks_full));
    homes.iter().for_each(|&index| fixture.fleet.wipe_relay(index));
    homes.iter().for_each(|&index| fixture.fleet.remove_relay(index));
    fixture.assert_restorable();
}

#[test]
fn a_handoff_keeps_a_post_whose_deletion_only_the_recipients_have() {
    assert_restorable_after_handoff_without_deletion(false);
}

#[test]
fn a_handoff_from_full_disks_keeps_a_post_whose_deletion_only_the_recipients_have() {
    assert_restorable_after_handoff_without_deletion(true);
}

/// The deletion bans the file while the new homes are fetching it, so they have the text and only some parts.
#[test]
fn a_restore_on_new_homes_awaits_the_file_that_only_former_homes_have() {
    for (restore_count, delay_ms) in [(0, 0), (1, 30)] {
        let latency = Duration::from_micros(100)..=Duration::from_millis(1);
        let mut fleet = Fleet::create_with(3, 1, NetworkOptions { latency, ..NetworkOptions::default() });
        fleet.start_relays();
        let mut fixture @ Fixture { owner, author, feed, post, .. } = Fixture::start_with(fleet, true, true);
        fixture.fleet.set_online(owner, false);
        for _ in 0..restore_count {
            fixture.change_post(author, PostChange::Delete);
            fixture.change_post(author, PostChange::Restore);
        }
        let fleet = &mut fixture.fleet;
        (0..3).for_each(|_| _ = fleet.add_relay());
        (0..3).for_each(|index| fleet.drain_relay(index));
        fleet.network.run_for(Duration::from_millis(delay_ms));
        fleet.call_device(author, |node, now| node.change_post(now, feed, post, PostChange::Delete, None)).unwrap();
        fleet.wait_until_saved(author);
        fixture.start_restore();
        fixture.stop_author_when_saved();
        fixture.fleet.set_online(owner, true);
        fixture.assert_owner_gets_text_and_file();
    }
}
