//! What follows from a committed key revocation happens despite a full disk, a crash or an earlier release.

use std::sync::Arc;

use tangle_core::{IdentityId, PrincipalError, PublicKey, Role, TangleId};
use tangle_relay::RelayNode;
use tangle_store::{MemoryDisk, Source, Store, StoreOptions};
use tangle_virtual::{HostId, Stop};

use crate::support::{TIMEOUT, World, open_store};

struct Scenario {
    world: World,
    phone: HostId,
    laptop: HostId,
    member: HostId,
    feed: TangleId,
}

impl Scenario {
    fn start() -> Self {
        let mut world = World::start();
        let (phone, member) = (world.add_person(), world.add_person());
        let (laptop, feed) = (world.link_device(phone), world.create_feed(phone));
        world.add_member(phone, feed, member, Role::Writer);
        world.network.run_for(TIMEOUT);
        Self { world, phone, laptop, member, feed }
    }

    fn revoke_laptop(&mut self) -> (IdentityId, PublicKey) {
        self.world.revoke_device(self.phone, self.laptop);
        self.world.network.run_for(TIMEOUT);
        let laptop = self.world.get_node(self.laptop);
        (laptop.get_identity(), laptop.get_key())
    }

    /// Commits the feed to a relay's new disk, as a process does that ends before it has acted on the posts.
    fn create_relay_disk(&mut self, is_earlier_release: bool) -> Arc<MemoryDisk> {
        let source_store = self.world.get_node(self.member).get_store_mut();
        let posts = source_store.read_posts(&self.feed, 0..u32::MAX, usize::MAX).unwrap();
        let disk = Arc::new(MemoryDisk::new());
        let mut store = Store::open(disk.clone(), StoreOptions::for_relay()).unwrap();
        if !is_earlier_release {
            store.track_control_posts();
            store.copy_missed_revocations(usize::MAX, Source(1));
        }
        store.submit(self.feed, posts, Source(1)).unwrap();
        store.run_until_idle().unwrap();
        disk
    }
}

fn is_revoked(store: &mut Store, (identity, key): (IdentityId, PublicKey)) -> bool {
    store.read_graph(&identity, |log| log.get_principal(&key)).unwrap() == Err(PrincipalError::Revoked)
}

#[test]
fn a_revocation_that_arrives_on_a_full_disk_reaches_the_identity_log() {
    let mut scenario = Scenario::start();
    let (member, disk) = (scenario.member, scenario.world.devices[&scenario.member].1.clone());
    disk.set_failing_calls(0..u64::MAX);
    scenario.world.publish(scenario.phone, scenario.feed, 1).unwrap();
    scenario.world.network.run_for(TIMEOUT);
    assert!(scenario.world.get_node(member).get_store().get_write_error().is_some());
    let revoked_key = scenario.revoke_laptop();
    disk.set_failing_calls(0..0);
    scenario.world.network.run_for(TIMEOUT);
    scenario.world.restart_device(member, false);
    assert!(is_revoked(scenario.world.get_node(member).get_store_mut(), revoked_key));
}

#[test]
fn a_device_applies_at_its_start_the_revocations_that_it_had_not_acted_on() {
    for is_earlier_release in [false, true] {
        let mut scenario = Scenario::start();
        let (revoked_key, member, feed) = (scenario.revoke_laptop(), scenario.member, scenario.feed);
        scenario.world.network.stop_node(member, Stop::PowerLoss);
        let mut store = open_store(&scenario.world.devices[&member].1);
        store.drop_tangle(&revoked_key.0).unwrap();
        if is_earlier_release {
            store.delete_value(b"\xffcopied-revocations");
        } else {
            store.track_control_posts();
            store.mark_unprocessed(feed, 0..1);
        }
        store.close().unwrap();
        scenario.world.start_device(member, false);
        scenario.world.network.run_for(TIMEOUT);
        let store = scenario.world.get_node(member).get_store_mut();
        assert!(is_revoked(store, revoked_key), "is_earlier_release is {is_earlier_release}");
        assert_eq!(store.list_unprocessed_tangles(), []);
    }
}

#[test]
fn a_relay_applies_after_its_start_the_revocations_that_it_had_not_acted_on() {
    for is_earlier_release in [false, true] {
        let mut scenario = Scenario::start();
        let (revoked_key, disk) = (scenario.revoke_laptop(), scenario.create_relay_disk(is_earlier_release));
        let Scenario { mut world, phone, laptop, member, .. } = scenario;
        let relay = world.relays[0];
        for host in [&world.relays[..], &[phone, laptop, member]].concat() {
            world.network.stop_node(host, Stop::PowerLoss);
        }
        world.start_relay(relay, disk);
        world.network.run_for(TIMEOUT);
        let store = world.network.get_node::<RelayNode>(relay).get_store_mut();
        assert!(is_revoked(store, revoked_key), "is_earlier_release is {is_earlier_release}");
        assert_eq!(store.list_unprocessed_tangles(), []);
    }
}
