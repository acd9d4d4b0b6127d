//! What honest people do. A device may refuse any of it, for example for lack of a role.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::distr::Alphanumeric;
use rand::seq::IndexedRandom;
use tangle_core::{KeyLevel, PostId, Role, SecretKey, TangleId, VerifiedPost};
use tangle_device::body::Body;
use tangle_device::{Contact, DeviceNode, EnrollmentNode, PublishRequest, RecoveryRequest};
use tangle_store::Store;
use tangle_sync::{Event, Node, Time};
use tangle_virtual::{HostId, Stop};

use super::machine::Machine;
use super::world::{Person, World};

pub const INITIAL_NAME: &str = "name";
const MAX_DEVICE_COUNT: usize = 6;
const COMMIT_TIMEOUT: Duration = Duration::from_millis(500);
const ENROLLMENT_TIMEOUT: Duration = Duration::from_secs(3);

/// An operation with its relative frequency.
pub type Weighted = (u32, fn(&mut World) -> Result<()>);

const ACTIONS: [Weighted; 16] = [
    (40, World::publish_posts),
    (6, World::grant_role),
    (2, World::invite_member),
    (4, World::revoke_member),
    (3, World::revoke_device),
    (1, World::link_device),
    (2, World::pair_device),
    (1, World::recover_device),
    (1, World::create_feed),
    (2, World::follow_feed),
    (6, World::toggle_online),
    (3, World::discover_device),
    (3, World::sync_directly),
    (10, World::sign_dishonest_post),
    (3, World::release_withheld_post),
    (2, World::back_up_disk),
];

impl World {
    pub fn perform_action(&mut self) -> Result<()> {
        let added = self.workloads.iter().flat_map(|workload| workload.actions);
        self.perform_weighted(&ACTIONS.iter().chain(added).copied().collect::<Vec<_>>())
    }

    pub fn perform_weighted(&mut self, operations: &[Weighted]) -> Result<()> {
        operations.choose_weighted(&mut self.rng, |(weight, _)| *weight)?.1(self)
    }

    /// Creates people with devices, and a feed that most of them may write.
    pub fn create_population(&mut self) -> Result<()> {
        for _ in 0..self.rng.random_range(2..=3) {
            self.add_person()?;
        }
        self.create_feed()?;
        self.link_device()?;
        let delay = Duration::from_millis(self.rng.random_range(0..1500));
        self.run_for(delay)
    }

    pub fn add_person(&mut self) -> Result<HostId> {
        let (host, seed) = (self.add_device_machine(self.people.len()), self.rng.random());
        let (now, options, store) =
            (self.network.get_time(host), self.draw_node_options(host), self.machines[host.0].open_store()?);
        let (node, phrase) = DeviceNode::create(now, store, seed, INITIAL_NAME, Some(self.ticket.clone()), options)?;
        let key = DeviceNode::derive_device_key(&seed);
        self.people.push(Person { identity: node.get_identity(), phrase, keys: vec![key.clone()] });
        self.start_device(host, key, node)?;
        Ok(host)
    }

    pub fn add_device_machine(&mut self, person: usize) -> HostId {
        let machine = Machine::create_device(&mut self.network, self.machines.len(), person, &mut self.rng);
        self.machines.push(machine);
        HostId(self.machines.len() - 1)
    }

    /// Makes a call on a device, and records it as `name` if it succeeds. A call that fails must sign nothing.
    pub fn call_device<T: std::fmt::Debug>(
        &mut self,
        name: &'static str,
        host: HostId,
        call: impl FnOnce(&mut DeviceNode, Time) -> tangle_device::Result<T> + Clone,
    ) -> Option<T> {
        let result = self.network.call_node(host, |node: &mut DeviceNode, now, io| {
            // The outbox would otherwise take up own posts that just arrived from a peer during the call.
            node.flush(now, io);
            let unsaved_count = node.get_unsaved_count();
            run_as_step(node, |node| call.clone()(node, now)).inspect_err(|error| {
                assert!(node.get_unsaved_count() <= unsaved_count, "`{name}` signed posts and then failed: {error}");
            })
        });
        self.record_action(if result.is_ok() { name } else { "refused_action" }, host, (name, &result));
        result.ok()
    }

    /// Runs until the device has committed its calls, as a client waits for the response. Returns false on a timeout.
    pub fn wait_for_commit(&mut self, host: HostId) -> Result<bool> {
        let barrier = self.network.call_node(host, |node: &mut DeviceNode, _, _| node.request_barrier());
        self.wait_until(COMMIT_TIMEOUT, |world| world.network.get_node::<DeviceNode>(host).is_barrier_reached(barrier))
    }

    pub fn draw_text(&mut self) -> String {
        format!("{:016x}", self.rng.random::<u64>())
    }

    /// Publishes a random text of each of `lengths`, and returns their IDs unless the device refuses.
    pub fn publish_texts(&mut self, host: HostId, feed: TangleId, lengths: &[usize]) -> Option<Vec<PostId>> {
        let bodies = lengths.iter().map(|&length| {
            let text: String = (&mut self.rng).sample_iter(Alphanumeric).take(length).map(char::from).collect();
            Body::from_text(text).encode()
        });
        let request = PublishRequest { bodies: bodies.collect(), ..PublishRequest::default() };
        self.call_device("publish", host, |node, now| node.publish(now, feed, request))
    }

    pub fn choose_device_and_feed(&mut self) -> Option<(HostId, TangleId)> {
        Some((self.choose_host(Machine::is_awake_device)?, self.feeds.choose(&mut self.rng)?.0))
    }

    pub fn list_identity_posts(&mut self, host: HostId) -> Vec<VerifiedPost> {
        let node = self.network.get_node::<DeviceNode>(host);
        let identity = node.get_identity();
        node.get_store_mut()
            .read_uncommitted_graph(&identity, |log| log.list_identity_posts(&identity))
            .unwrap_or_default()
    }

    pub fn publish_posts(&mut self) -> Result<()> {
        let Some((host, feed)) = self.choose_device_and_feed() else { return Ok(()) };
        let count = if self.rng.random_ratio(1, 40) { 40 } else { self.rng.random_range(1..=2) };
        let lengths: Vec<_> = (0..count).map(|_| if self.rng.random_ratio(1, 30) { 40_000 } else { 20 }).collect();
        if self.publish_texts(host, feed, &lengths).is_none()
            && let Some(feed) = self.network.get_node::<DeviceNode>(host).get_status().personal_feed
        {
            self.publish_texts(host, feed, &lengths);
        }
        Ok(())
    }

    pub fn create_feed(&mut self) -> Result<()> {
        let (Some(owner), is_public) = (self.choose_host(Machine::is_awake_device), self.rng.random_ratio(1, 4)) else {
            return Ok(());
        };
        let format = self.post_format;
        let Some(feed) = self
            .call_device("create_feed", owner, |node, now| node.create_feed_in_format(now, "feed", is_public, format))
        else {
            return Ok(());
        };
        self.feeds.push((feed, is_public));
        for host in self.list_hosts(Machine::is_awake_device) {
            if self.rng.random_ratio(5, 6) {
                self.grant_role_to(owner, feed, host);
            }
            self.call_device("follow_feed", host, |node, now| node.follow_feed(now, feed));
        }
        Ok(())
    }

    pub fn follow_feed(&mut self) -> Result<()> {
        let Some((host, feed)) = self.choose_device_and_feed() else { return Ok(()) };
        match self.rng.random_ratio(1, 3) {
            true => self.unfollow_feed(host, feed),
            false => _ = self.call_device("follow_feed", host, |node, now| node.follow_feed(now, feed)),
        }
        Ok(())
    }

    pub fn unfollow_feed(&mut self, host: HostId, feed: TangleId) {
        if self.call_device("unfollow_feed", host, |node, now| node.unfollow_feed(now, feed)).is_some() {
            self.ledger.unfollowed_feeds.insert((self.network.get_node::<DeviceNode>(host).get_identity(), feed));
        }
    }

    pub fn grant_role(&mut self) -> Result<()> {
        if let (Some((host, feed)), Some(subject)) =
            (self.choose_device_and_feed(), self.choose_host(Machine::is_awake_device))
        {
            self.grant_role_to(host, feed, subject);
        }
        Ok(())
    }

    pub fn grant_role_to(&mut self, host: HostId, feed: TangleId, subject: HostId) {
        let role = *[Role::Reader, Role::Writer, Role::Writer, Role::Admin, Role::Admin]
            .choose(&mut self.rng)
            .expect("there are roles");
        let contact = Contact {
            identity: self.network.get_node::<DeviceNode>(subject).get_identity(),
            posts: self.list_identity_posts(subject),
        };
        let id = self.call_device("grant_role", host, |node, now| node.grant_role(now, feed, vec![contact], role));
        self.explicit_grants.extend(id);
    }

    pub fn revoke_member(&mut self) -> Result<()> {
        let Some((host, feed)) = self.choose_device_and_feed() else { return Ok(()) };
        let identities = self.people.choose(&mut self.rng).map(|person| person.identity).into_iter().collect();
        self.call_device("revoke_member", host, |node, now| {
            node.revoke_members(now, feed, identities).map(|report| report.id)
        });
        Ok(())
    }

    pub fn revoke_device(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(Machine::is_awake_device) else { return Ok(()) };
        let node = self.network.get_node::<DeviceNode>(host);
        let keys: Vec<_> =
            node.list_keys().into_iter().filter(|info| !info.is_this_device).map(|info| info.key).collect();
        if let Some(&key) = keys.choose(&mut self.rng) {
            self.call_device("revoke_device", host, |node, now| node.revoke_keys(now, &[key]).map(|id| (key, id)));
        }
        Ok(())
    }

    pub fn toggle_online(&mut self) -> Result<()> {
        let Some(host) = self.choose_host(Machine::is_awake_device) else { return Ok(()) };
        let is_online = !self.network.get_node::<DeviceNode>(host).get_status().is_online;
        self.set_online(host, is_online);
        Ok(())
    }

    pub fn set_online(&mut self, host: HostId, is_online: bool) {
        self.record_action("set_online", host, is_online);
        self.network.call_node(host, |node: &mut DeviceNode, now, _| node.set_online(now, is_online));
    }

    fn discover_device(&mut self) -> Result<()> {
        let hosts: Vec<_> =
            self.list_hosts(Machine::is_awake_device).choose_multiple(&mut self.rng, 2).copied().collect();
        if let [first, second] = hosts[..] {
            self.record_action("discover_device", first, self.machines[second.0].address.clone());
            for (host, peer) in [(first, second), (second, first)] {
                self.network.deliver_event(host, Event::Discovered { address: self.machines[peer.0].address.clone() });
            }
        }
        Ok(())
    }

    pub fn sync_directly(&mut self) -> Result<()> {
        let [Some(host), Some(peer)] = [(); 2].map(|()| self.choose_host(Machine::is_awake_device)) else {
            return Ok(());
        };
        self.start_direct_sync(host, peer);
        Ok(())
    }

    pub fn start_direct_sync(&mut self, host: HostId, peer: HostId) {
        let ticket = self.network.get_node::<DeviceNode>(peer).get_peer_ticket().unwrap_or_default();
        self.call_device("direct_sync", host, |node, _| node.start_sync(&ticket).map(|_| peer));
    }

    /// Returns a machine of `person` that has no identity, adding one if the limit allows.
    pub fn find_blank_device(&mut self, person: usize) -> Option<HostId> {
        let blank = self.choose_host(|machine, _| machine.person == Some(person) && machine.secret_key.is_none());
        let has_room = self.list_hosts(|machine, _| !machine.is_relay()).len() < MAX_DEVICE_COUNT;
        blank.or_else(|| has_room.then(|| self.add_device_machine(person)))
    }

    /// Adds a key without the exchange of an invite.
    pub fn link_device(&mut self) -> Result<()> {
        let Some(inviter) = self.choose_host(Machine::is_awake_device) else { return Ok(()) };
        let Some(person) = self.machines[inviter.0].person else { return Ok(()) };
        let Some(host) = self.find_blank_device(person) else { return Ok(()) };
        let key = SecretKey::generate(&mut self.rng);
        let level = if self.rng.random() { KeyLevel::Manage } else { KeyLevel::Standard };
        self.provision_device(inviter, host, key, level)
    }

    pub fn provision_device(&mut self, inviter: HostId, host: HostId, key: SecretKey, level: KeyLevel) -> Result<()> {
        let person = self.machines[host.0].person.expect("the host is a device");
        let result =
            self.network.call_node(inviter, |node: &mut DeviceNode, now, _| node.provision_device(now, &key, level));
        let Ok(grant) = result else { return Ok(()) };
        self.record_action("link_device", host, (key.public_key(), level));
        let (now, options, store) =
            (self.network.get_time(host), self.draw_node_options(host), self.machines[host.0].open_store()?);
        let node = DeviceNode::create_paired(now, store, key.clone(), grant, options)?;
        self.people[person].keys.push(key.clone());
        self.start_device(host, key, node)
    }

    fn pair_device(&mut self) -> Result<()> {
        let Some(inviter) = self.choose_host(Machine::is_awake_device) else { return Ok(()) };
        self.pair_with_inviter(inviter, ENROLLMENT_TIMEOUT).map(drop)
    }

    /// Returns whether a new device was paired within `timeout`, or `None` without a blank machine or an invite.
    pub fn pair_with_inviter(&mut self, inviter: HostId, timeout: Duration) -> Result<Option<bool>> {
        let blank_host = self.machines[inviter.0].person.and_then(|person| self.find_blank_device(person));
        let Some(host) = blank_host else { return Ok(None) };
        let level = if self.rng.random() { KeyLevel::Manage } else { KeyLevel::Standard };
        let invite = |node: &mut DeviceNode, now| node.invite_device(now, level, Vec::new(), None);
        let Some(ticket) = self.call_device("invite_device", inviter, invite) else { return Ok(None) };
        let start = |now, store, key, seed| EnrollmentNode::start_pairing(now, store, key, &ticket, seed);
        self.enroll_device("pair_device", host, timeout, start).map(Some)
    }

    pub fn recover_device(&mut self) -> Result<()> {
        let person = self.rng.random_range(0..self.people.len());
        let Some(host) = self.find_blank_device(person) else { return Ok(()) };
        self.recover_identity(host, person, ENROLLMENT_TIMEOUT).map(drop)
    }

    /// Recovers an identity from its phrase, which revokes all of its other keys. Returns false on a timeout.
    pub fn recover_identity(&mut self, host: HostId, person: usize, timeout: Duration) -> Result<bool> {
        let request = RecoveryRequest::new(self.people[person].phrase.clone(), Some(self.ticket.clone()));
        self.enroll_device("recover_device", host, timeout, |now, store, key, seed| {
            EnrollmentNode::start_recovery(now, store, key, request, seed)
        })
    }

    /// Runs the node that `start` returns on the blank `host`, and starts its device. Returns false if it fails, or if
    /// the user gives up after `timeout`.
    fn enroll_device(
        &mut self,
        name: &'static str,
        host: HostId,
        timeout: Duration,
        start: impl FnOnce(Time, Store, SecretKey, [u8; 32]) -> tangle_device::Result<EnrollmentNode>,
    ) -> Result<bool> {
        let (key, store) = (SecretKey::generate(&mut self.rng), self.machines[host.0].open_store()?);
        let node = start(self.network.get_time(host), store, key.clone(), self.rng.random())?;
        self.network.start_node(host, node.get_connection_key().public_key(), node);
        let deadline = self.network.get_elapsed() + timeout;
        while !self.network.get_node::<EnrollmentNode>(host).has_ended() && self.network.get_elapsed() < deadline {
            self.run_for(Duration::from_millis(50))?;
        }
        let result = self.network.get_node::<EnrollmentNode>(host).take_result();
        self.stop_machine(host, Stop::Kill);
        let Some(Ok(enrollment)) = result else { return Ok(false) };
        self.record_action(name, host, key.public_key());
        let node = enrollment.into_device(self.network.get_time(host), self.draw_node_options(host))?;
        let person = self.machines[host.0].person.expect("the host is a device");
        self.people[person].keys.push(key.clone());
        self.start_device(host, key, node).map(|()| true)
    }

    fn back_up_disk(&mut self) -> Result<()> {
        for host in self.list_hosts(|machine, _| machine.secret_key.is_some()) {
            let backup = self.machines[host.0].disk.copy_contents();
            backup.crash(self.rng.random());
            self.machines[host.0].backup = Some((backup, self.machines[host.0].run_id.clone()));
        }
        Ok(())
    }
}

/// Runs `call` as a device's driver does: without waiting for the disk, and again after each load. So that no virtual
/// time passes, the loads run at once, and a call that awaits an earlier job reads for itself.
fn run_as_step<T>(node: &mut DeviceNode, call: impl Fn(&mut DeviceNode) -> T) -> T {
    for _ in 0..100_000 {
        let guard = tangle_store::Store::forbid_blocking();
        let output = tangle_store::Store::try_step(node, &call);
        drop(guard);
        match output {
            Some(output) => return output,
            None if node.get_store_mut().run_queued_loads() => {}
            None => return call(node),
        }
    }
    panic!("a parked call makes no progress")
}
