//! Invites are issued, used much later, and withdrawn, while members are removed, demoted and leave. Every admission
//! needs an invite that still permits it, no partition makes an invite exceed its uses, and every request ends in a role or a reason.
//! A person who leaves does not keep the role from a request that the leave has cancelled.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::{ControlField, IdentityId, KeyLevel, Kind, Post, PostId, PublicKey, Role, TangleId};
use tangle_device::{DeviceNode, InviteOptions, JoinRefusal, JoinState};
use tangle_sync::Event;
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::reference::History;
use crate::correctness::reference::find_dense_context;
use crate::correctness::simulate::ledger::Entry;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "invites",
    probability: 0.25,
    actions: &[
        (12, |world| issue_invite(world).map(drop)),
        (35, use_any_invite),
        (3, withdraw_invite),
        (6, leave_any_feed),
        (6, join_and_leave),
        (6, race_for_last_use),
        (14, World::revoke_member),
        (6, World::toggle_online),
    ],
    set_up: |world| (0..2).try_for_each(|_| issue_invite(world).map(drop)),
    after_commit: check_admissions,
    check_convergence: |world| {
        [check_use_limits, check_leaves, check_requests].iter().try_for_each(|check| check(world))
    },
    ..Workload::DEFAULT
};

struct Invite {
    ticket: String,
    feed: TangleId,
    options: InviteOptions,
    issuer: (IdentityId, PublicKey),
    /// The host and the disk generation of the issuer.
    issuer_disk: (HostId, u32),
    /// The issuer's posts of the feed once the invite was committed.
    known_posts: History,
    /// The true expiry, if the issuer knew the time.
    expires_ms: Option<u64>,
    requesters: BTreeSet<IdentityId>,
    /// The grants that no other invite explains, with their subjects.
    admissions: Vec<(PostId, IdentityId)>,
    /// The disks, by host and generation, that have committed a withdrawal.
    withdrawn_on: BTreeSet<(HostId, u32)>,
}

struct Request {
    invite_index: usize,
    /// The posts of the feed that all homes had before the request.
    settled_posts: History,
}

#[derive(Default)]
pub struct State {
    invites: Vec<Invite>,
    /// The latest committed request, by host, disk generation and feed.
    requests: BTreeMap<(HostId, u32, TangleId), Request>,
    /// By person and feed, the disks that have made a request.
    request_disks: BTreeMap<(IdentityId, TangleId), BTreeSet<(HostId, u32)>>,
    /// By person and feed, the disk that has committed the latest leave, unless a request has followed.
    leave_disks: BTreeMap<(IdentityId, TangleId), (HostId, u32)>,
    checked_grants: History,
    /// Whether [`race_for_last_use`] has added its two people.
    has_raced: bool,
    /// By admission, the host and the disk generation that signed it.
    signer_disks: BTreeMap<PostId, (HostId, u32)>,
}

impl World {
    /// Issues an invite, which a device uses at once.
    pub fn invite_member(&mut self) -> Result<()> {
        issue_invite(self)?.map_or(Ok(()), |index| use_invite(self, index))
    }
}

fn issue_invite(world: &mut World) -> Result<Option<usize>> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(None) };
    let role =
        *[Role::Reader, Role::Writer, Role::Writer, Role::Admin].choose(&mut world.rng).expect("there are roles");
    let options = InviteOptions { role, max_use_count: world.rng.random_range(1..=3), ..InviteOptions::default() };
    issue_invite_on(world, host, feed, options)
}

fn issue_invite_on(world: &mut World, host: HostId, feed: TangleId, options: InviteOptions) -> Result<Option<usize>> {
    let expires_ms =
        world.has_reliable_time(host).then(|| world.get_true_unix_ms() + options.lifetime.as_millis() as u64);
    let ticket = world.call_device("invite", host, |node, now| Ok(node.invite_to_feed(now, feed, options)?.ticket));
    let Some(ticket) = ticket else { return Ok(None) };
    if !world.wait_for_commit(host)? {
        return Ok(None);
    }
    let node = world.network.get_node::<DeviceNode>(host);
    world.state.invites.invites.push(Invite {
        ticket,
        feed,
        options,
        issuer: (node.get_identity(), node.get_key()),
        issuer_disk: (host, world.machines[host.0].disk_generation),
        known_posts: world.ledger.get_ids(host, &feed).clone(),
        expires_ms,
        requesters: BTreeSet::new(),
        admissions: Vec::new(),
        withdrawn_on: BTreeSet::new(),
    });
    Ok(Some(world.state.invites.invites.len() - 1))
}

fn choose_invite(world: &mut World) -> Option<usize> {
    let count = world.state.invites.invites.len();
    (count > 0).then(|| world.rng.random_range(0..count))
}

fn use_any_invite(world: &mut World) -> Result<()> {
    choose_invite(world).map_or(Ok(()), |index| use_invite(world, index))
}

fn use_invite(world: &mut World, invite_index: usize) -> Result<()> {
    world.choose_host(Machine::is_awake_device).map_or(Ok(()), |host| use_invite_on(world, host, invite_index))
}

/// The leave comes before, during or after the grant.
fn join_and_leave(world: &mut World) -> Result<()> {
    let Some((index, host)) = choose_invite(world).zip(world.choose_host(Machine::is_awake_device)) else {
        return Ok(());
    };
    use_invite_on(world, host, index)?;
    let delay = Duration::from_millis(1 << world.rng.random_range(0..11));
    world.run_for(delay)?;
    let feed = world.state.invites.invites[index].feed;
    if world.machines[host.0].is_awake_device(&world.network) { leave_feed(world, host, feed) } else { Ok(()) }
}

/// Two new people ask for an invite's only use, each at another admin's device, which may be cut off from the relays.
fn race_for_last_use(world: &mut World) -> Result<()> {
    let Some((_, feed)) = world.choose_device_and_feed().filter(|_| !world.state.invites.has_raced) else {
        return Ok(());
    };
    let (history, mut admins) = (world.ledger.model.list_control_posts(), world.list_hosts(Machine::is_awake_device));
    admins.retain(|&host| is_admin_device(world, host, feed, &history));
    let admins = Vec::from_iter(admins.choose_multiple(&mut world.rng, 2).copied());
    let [issuer, _] = admins[..] else { return Ok(()) };
    let options = InviteOptions { role: Role::Writer, max_use_count: 1, ..InviteOptions::default() };
    let Some(index) = issue_invite_on(world, issuer, feed, options)? else { return Ok(()) };
    world.state.invites.has_raced = true;
    let newcomers = [world.add_person()?, world.add_person()?];
    world.run_for(Duration::from_secs(2))?;
    let mut offline_hosts = newcomers.to_vec();
    offline_hosts.extend(admins.iter().filter(|_| world.rng.random_ratio(2, 3)));
    let set_online = |world: &mut World, is_online| {
        for &host in &offline_hosts {
            if world.machines[host.0].is_awake_device(&world.network) {
                world.set_online(host, is_online);
            }
        }
    };
    set_online(world, false);
    for (newcomer, admin) in newcomers.into_iter().zip(admins) {
        use_invite_on(world, newcomer, index)?;
        world.network.deliver_event(newcomer, Event::Discovered { address: world.machines[admin.0].address.clone() });
    }
    world.run_for(Duration::from_secs(4))?;
    set_online(world, true);
    Ok(())
}

fn use_invite_on(world: &mut World, host: HostId, invite_index: usize) -> Result<()> {
    let ticket = world.state.invites.invites[invite_index].ticket.clone();
    let join = |node: &mut DeviceNode, now| Ok((node.start_join(now, &ticket)?, node.get_identity(), invite_index));
    let Some((feed, identity, _)) = world.call_device("join", host, join) else { return Ok(()) };
    world.state.invites.invites[invite_index].requesters.insert(identity);
    let key = (host, world.machines[host.0].disk_generation, feed);
    world.state.invites.requests.remove(&key);
    world.state.invites.request_disks.entry((identity, feed)).or_default().insert((key.0, key.1));
    world.state.invites.leave_disks.remove(&(identity, feed));
    if world.wait_for_commit(host)? {
        let settled_posts = world.round.settled_posts.get(&feed).cloned().unwrap_or_default();
        world.state.invites.requests.insert(key, Request { invite_index, settled_posts });
    }
    Ok(())
}

fn withdraw_invite(world: &mut World) -> Result<()> {
    let Some((index, host)) = choose_invite(world).zip(world.choose_host(Machine::is_awake_device)) else {
        return Ok(());
    };
    let Invite { feed, ref ticket, .. } = world.state.invites.invites[index];
    let ticket = ticket.clone();
    let withdraw = |node: &mut DeviceNode, now| node.withdraw_feed_invite(now, feed, &ticket).map(|_| index);
    if world.call_device("withdraw_invite", host, withdraw).is_some() && world.wait_for_commit(host)? {
        world.state.invites.invites[index].withdrawn_on.insert((host, world.machines[host.0].disk_generation));
    }
    Ok(())
}

fn leave_any_feed(world: &mut World) -> Result<()> {
    world.choose_device_and_feed().map_or(Ok(()), |(host, feed)| leave_feed(world, host, feed))
}

fn leave_feed(world: &mut World, host: HostId, feed: TangleId) -> Result<()> {
    let leave = |node: &mut DeviceNode, now| Ok((node.leave_feed(now, feed)?, node.get_identity()));
    // Leaving a converted feed leaves its predecessor too.
    let tangles = world.network.get_node::<DeviceNode>(host).list_feed_tangles(feed);
    let Some((_, identity)) = world.call_device("leave_feed", host, leave) else { return Ok(()) };
    let departures = Vec::from_iter(tangles.into_iter().map(|tangle| (identity, tangle)));
    world.ledger.left_feeds.extend(&departures);
    world.state.invites.leave_disks.retain(|departure, _| !departures.contains(departure));
    if world.wait_for_commit(host)? {
        let disk = (host, world.machines[host.0].disk_generation);
        world.state.invites.leave_disks.extend(departures.into_iter().map(|departure| (departure, disk)));
    }
    Ok(())
}

/// Returns why `invite` does not let the device on `host` admit `subject` by `grant`.
fn find_objection(
    world: &World,
    host: HostId,
    invite: &Invite,
    grant: &Post,
    subject: IdentityId,
) -> Option<&'static str> {
    let (model, machine) = (&world.ledger.model, &world.machines[host.0]);
    let past = model.get_control_past(&grant.id())?;
    // In a converted feed, an admin's device copies a departure from the other tangle.
    let find_original = |post: &Post| model.get_valid_post(&ControlField::Source.find_id(post)?);
    let is_later_removal = |post: &Post| {
        matches!(post.kind(), Kind::Revoke { identities, kept_role } if identities.contains(&subject) && *kept_role < Some(invite.options.role))
            && post.identity() != subject
            && find_original(post).is_none_or(|original| original.identity() != subject)
            && past.contains(&post.id())
            && !invite.known_posts.contains(&post.id())
    };
    let earlier_admissions = invite.admissions.iter().filter(|(id, other)| past.contains(id) && *other != subject);
    let use_count = earlier_admissions.map(|(_, other)| other).collect::<BTreeSet<_>>().len();
    let (issuer, issuer_key) = invite.issuer;
    let revokes_issuer_key = |post: &Post| {
        matches!(post.kind(), Kind::RevokeKey { keys } if keys.contains(&issuer_key)) && past.contains(&post.id())
    };
    let objections = [
        (model.list_revocations().iter().any(is_later_removal), "it predates the person's removal or demotion"),
        (model.list_revocations().iter().any(revokes_issuer_key), "its issuer's key is revoked"),
        (!model.has_role_at_least(invite.feed, issuer, Role::Admin, past), "its issuer is no admin"),
        (use_count >= invite.options.max_use_count as usize, "it is used up"),
        (invite.withdrawn_on.contains(&(host, machine.disk_generation)) && !machine.is_damaged, "it is withdrawn"),
    ];
    objections.into_iter().find_map(|(applies, objection)| applies.then_some(objection))
}

/// A grant is first durable on the device that signed it.
fn check_admissions(world: &mut World, host: HostId, entries: &[Entry]) -> Result<()> {
    for (feed, grant) in entries {
        let Kind::Grant { identities, role } = grant.kind() else { continue };
        // A sparse grant repeats a dense one, which is checked. The `conversion` workload compares a copy with its original.
        if find_dense_context(grant).is_some()
            || tangle_core::ControlField::Source.find_id(grant).is_some()
            || world.explicit_grants.contains(&grant.id())
            || !world.state.invites.checked_grants.insert(grant.id())
        {
            continue;
        }
        for &subject in identities {
            let invites = world.state.invites.invites.iter().enumerate();
            let requested = invites.filter(|(_, invite)| {
                invite.feed == *feed && invite.options.role == *role && invite.requesters.contains(&subject)
            });
            let objections: Vec<_> =
                requested.map(|(index, invite)| (index, find_objection(world, host, invite, grant, subject))).collect();
            match objections.iter().filter(|(_, objection)| objection.is_none()).collect::<Vec<_>>()[..] {
                [] => bail!("grant {} admits {subject}, which no requested invite permits: {objections:?}", grant.id()),
                [&(index, _)] => world.state.invites.invites[index].admissions.push((grant.id(), subject)),
                _ => {}
            }
            world.state.invites.signer_disks.insert(grant.id(), (host, world.machines[host.0].disk_generation));
            world.record_action("admission", host, (grant.id(), subject));
        }
    }
    Ok(())
}

fn is_disk_intact(world: &World, (host, generation): (HostId, u32)) -> bool {
    let machine = &world.machines[host.0];
    machine.disk_generation == generation && !machine.is_damaged && !machine.has_lost_posts
}

/// A device that has lost its own posts may spend a use again, and a revoked signer's reservations do not count.
fn check_use_limits(world: &mut World) -> Result<()> {
    let (state, model) = (&world.state.invites, &world.ledger.model);
    for (index, invite) in state.invites.iter().enumerate() {
        let admissions = invite.admissions.iter().filter(|(id, _)| {
            let is_signer_live = |grant| {
                model.iterate_key_revocations(grant).chain(model.iterate_role_revocations(grant)).next().is_none()
            };
            is_disk_intact(world, state.signer_disks[id]) && model.get_valid_post(id).is_some_and(is_signer_live)
        });
        let use_count = BTreeSet::from_iter(admissions.map(|(_, subject)| subject)).len();
        let max_use_count = invite.options.max_use_count as usize;
        ensure!(
            use_count <= max_use_count,
            "invite {index} has admitted {use_count} people; its limit is {max_use_count}"
        );
    }
    Ok(())
}

/// It checks the people whose requests all came from the device that left, and whose grants all answer requests.
/// An owner's role is from no request.
fn check_leaves(world: &mut World) -> Result<()> {
    let history = world.ledger.model.list_control_posts();
    for (key @ (identity, feed), disk) in world.state.invites.leave_disks.clone() {
        let (state, model) = (&world.state.invites, &world.ledger.model);
        let is_granted_by_name = model.iterate_valid_posts().any(|post| {
            matches!(post.kind(), Kind::Grant { identities, .. } if identities.contains(&identity))
                && post.tangle() == feed
                && !state.signer_disks.contains_key(&find_dense_context(post).unwrap_or(post.id()))
        });
        if is_granted_by_name
            || model.get_valid_post(&feed).is_some_and(|root| root.identity() == identity)
            || state.request_disks.get(&key) != Some(&BTreeSet::from([disk]))
            || !is_disk_intact(world, disk)
            || !world.machines[disk.0.0].is_awake_device(&world.network)
            || !world.can_read(disk.0, identity, &history, &history)
            || world.ledger.unfollowed_feeds.contains(&key)
        {
            continue;
        }
        let hosts = world.list_hosts(Machine::is_awake_device);
        let is_left_on_manage_device = hosts.iter().any(|&host| {
            let node = world.network.get_node::<DeviceNode>(host);
            node.get_identity() == identity
                && !node.is_feed_followed(&feed)
                && node.get_status().level == Some(KeyLevel::Manage)
                && world.can_read(host, identity, &history, &history)
        });
        for host in hosts.into_iter().filter(|_| is_left_on_manage_device) {
            let has_role = is_admin_device(world, host, feed, &history)
                && world.ledger.model.has_live_role(feed, identity, world.ledger.get_ids(host, &feed));
            ensure!(!has_role, "{identity} has left feed {feed}, and keeps the role from a cancelled request");
        }
    }
    Ok(())
}

/// Tells whether a running device with a live key follows `feed` as an admin.
fn has_admin_device(world: &mut World, feed: TangleId, history: &History) -> bool {
    world.list_hosts(Machine::is_awake_device).into_iter().any(|host| is_admin_device(world, host, feed, history))
}

fn is_admin_device(world: &mut World, host: HostId, feed: TangleId, history: &History) -> bool {
    let node = world.network.get_node::<DeviceNode>(host);
    let identity = node.get_identity();
    node.is_feed_followed(&feed)
        && world.can_read(host, feed, history, history)
        && world.ledger.model.has_role_at_least(feed, identity, Role::Admin, world.ledger.get_ids(host, &feed))
}

fn check_requests(world: &mut World) -> Result<()> {
    let history = world.ledger.model.list_control_posts();
    for key @ (host, generation, feed) in world.state.invites.requests.keys().copied().collect::<Vec<_>>() {
        if world.machines[host.0].disk_generation != generation || !has_admin_device(world, feed, &history) {
            continue;
        }
        let node = world.network.get_node::<DeviceNode>(host);
        let (identity, join) = (node.get_identity(), node.get_join(&feed));
        let Some(join) = join.filter(|_| world.can_read(host, identity, &history, &history)) else { continue };
        let issuer_disk = world.state.invites.invites[world.state.invites.requests[&key].invite_index].issuer_disk;
        // Two homes must sign for a reservation.
        let can_issuer_answer = world.list_home_hosts(&feed).len() >= 2
            && is_disk_intact(world, issuer_disk)
            && world.machines[issuer_disk.0.0].is_awake_device(&world.network)
            && is_admin_device(world, issuer_disk.0, feed, &history);
        let (request, model) = (&world.state.invites.requests[&key], &world.ledger.model);
        let (address, invite) = (&world.machines[host.0].address, &world.state.invites.invites[request.invite_index]);
        match join.state {
            JoinState::Pending => {
                // No admin can know an invite whose issuer lost it before uploading it.
                let is_issuers = |id: &&PostId| {
                    model
                        .get_valid_post(id)
                        .is_some_and(|post| post.header().key == invite.issuer.1 && post.tangle() == feed)
                };
                let hosts = world.list_hosts(Machine::is_running);
                let is_stored = |id| hosts.iter().any(|host| world.ledger.get_ids(*host, &feed).contains(id));
                let is_lost = !invite.known_posts.iter().filter(is_issuers).all(is_stored);
                ensure!(is_lost, "the request of {address} with invite {} has no answer", request.invite_index);
            }
            JoinState::Joined { .. } => {
                let mut revocations = model.list_revocations().iter().filter(|post| post.tangle() == feed);
                let may_be_revoked_since = revocations.any(|post| !request.settled_posts.contains(&post.id()));
                ensure!(
                    may_be_revoked_since || model.has_live_role(feed, identity, &history),
                    "{address} reports that it joined feed {feed}, and has no role"
                );
            }
            JoinState::Refused { reason: JoinRefusal::Unavailable } => {
                ensure!(!can_issuer_answer, "the request of {address} is undecided, although its invite's issuer runs");
            }
            JoinState::Refused { reason } => {
                let is_unexpired = invite.expires_ms.is_some_and(|expires_ms| world.get_true_unix_ms() < expires_ms);
                ensure!(
                    !(reason == JoinRefusal::Expired
                        && is_unexpired
                        && world.has_reliable_time(host)
                        && !world.has_relay_lied),
                    "with one wrong clock, {address} is refused before the invite's expiry: {reason}"
                );
            }
        }
    }
    Ok(())
}
