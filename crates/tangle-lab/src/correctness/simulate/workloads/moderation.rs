//! Members report posts, admins purge members, and people ask to join by invites that need an approval.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::{ChangeBody, ChangeKind, ClearBody, Graph, IdentityId, Kind, PostId, PublicKey, TangleId};
use tangle_device::view::{PageCursor, TextState};
use tangle_device::{DeviceNode, InviteOptions};
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "moderation",
    actions: &[(20, report_post), (5, dismiss_report), (10, purge_member), (12, ask_to_join), (10, decide_join)],
    after_action: record_clocks,
    after_healing: record_clocks,
    check_convergence: |world| {
        [record_clocks, check_reports, check_purges, check_admissions].iter().try_for_each(|check| check(world))
    },
    ..Workload::DEFAULT
};

/// The type of the clear body of a grant that answers an invite.
const INVITE_USE_TYPE: u8 = 19;
const NEWCOMER_COUNT: usize = 2;

/// A purge takes the posts that arrive in this time.
const PURGE_LIFETIME: Duration = Duration::from_hours(30 * 24);

struct Report {
    target: PostId,
    reason: String,
    /// The keys that the reporter's copy of the feed had of each person with a revoked key. Until that copy has the person's next
    /// identity epoch, a report is sealed to these keys alone.
    known_keys: BTreeMap<IdentityId, BTreeSet<PublicKey>>,
}

/// A committed purge.
#[derive(Clone)]
struct Purge {
    host: HostId,
    disk_generation: u32,
    feed: TangleId,
    subject: IdentityId,
    /// The subject's grants until then.
    grants: BTreeSet<PostId>,
    /// The posts that the device had when it reported the purge as complete.
    known_posts: BTreeSet<PostId>,
    /// The earliest time of any machine's clock at the start, and the latest since.
    clock_times_ms: (u64, u64),
}

#[derive(Default)]
pub struct State {
    reports: BTreeMap<PostId, Report>,
    purges: Vec<Purge>,
    /// The people who have used an invite that needs an approval, with whether an admin has given one.
    applicants: BTreeMap<(TangleId, IdentityId), bool>,
}

impl World {
    /// Returns a running device, one of its feeds, and a message of that feed.
    pub(super) fn choose_message(&mut self) -> Option<(HostId, TangleId, PostId)> {
        let (host, feed) = self.choose_device_and_feed()?;
        let posts = self.ledger.get_ids(host, &feed).iter().filter_map(|id| self.ledger.model.get_valid_post(id));
        let ids = Vec::from_iter(posts.filter(|post| *post.kind() == Kind::Content).map(|post| post.id()));
        Some((host, feed, *ids.choose(&mut self.rng)?))
    }

    /// Tells whether any valid change of `target` has one of `kinds`.
    pub(super) fn has_change(&self, target: &PostId, kinds: &[ChangeKind]) -> bool {
        let posts = self.ledger.model.iterate_valid_posts();
        let mut changes = posts.filter_map(|post| ChangeBody::decode(post.body().bytes()?));
        changes.any(|change| change.target == *target && kinds.contains(&change.kind))
    }

    /// Lists the followers of `feed` whose keys are live, and who may read all of it.
    pub(super) fn list_live_followers(&mut self, feed: TangleId) -> Vec<HostId> {
        let (history, mut hosts) = (self.ledger.model.list_control_posts(), self.list_followers(feed));
        hosts.retain(|&host| self.can_read(host, feed, &history, &history));
        hosts
    }
}

fn report_post(world: &mut World) -> Result<()> {
    let Some((host, feed, target)) = world.choose_message() else { return Ok(()) };
    let reason = world.draw_text();
    let report = |node: &mut DeviceNode, now| {
        let known_keys = node.get_store_mut().read_uncommitted_graph(&feed, list_keys_of_people_with_revocations)?;
        Ok((node.report_post(now, feed, target, &reason)?, known_keys))
    };
    if let Some((id, known_keys)) = world.call_device("report_post", host, report) {
        world.state.moderation.reports.insert(id, Report { target, reason, known_keys });
    }
    Ok(())
}

fn list_keys_of_people_with_revocations(graph: &Graph) -> BTreeMap<IdentityId, BTreeSet<PublicKey>> {
    let revocations =
        graph.iterate_control_posts(0..graph.len()).filter(|post| matches!(post.kind(), Kind::RevokeKey { .. }));
    let list_keys = |identity| (identity, graph.list_keys(&identity).iter().map(|info| info.key).collect());
    revocations.map(|post| list_keys(post.identity())).collect()
}

fn list_clock_times_ms(world: &World) -> impl Iterator<Item = u64> {
    world.machines.iter().map(|machine| world.network.get_time(machine.host).unix_ms)
}

fn record_clocks(world: &mut World) -> Result<()> {
    let latest_ms = list_clock_times_ms(world).max().unwrap_or(0);
    for Purge { clock_times_ms: (_, end_ms), .. } in &mut world.state.moderation.purges {
        *end_ms = latest_ms.max(*end_ms);
    }
    Ok(())
}

fn dismiss_report(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    world.call_device("dismiss_report", host, |node, now| {
        node.list_reports(feed)?.first().map_or(Ok(()), |report| node.dismiss_report(now, feed, report.id))
    });
    Ok(())
}

fn list_grants(world: &World, feed: TangleId, identity: IdentityId) -> BTreeSet<PostId> {
    let posts = world.ledger.model.iterate_valid_posts().filter(|post| post.tangle() == feed);
    let grants =
        posts.filter(|post| matches!(post.kind(), Kind::Grant { identities, .. } if identities.contains(&identity)));
    grants.map(|post| post.id()).collect()
}

fn purge_member(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let Some(identity) = world.people.choose(&mut world.rng).map(|person| person.identity) else { return Ok(()) };
    let known_posts = world.ledger.get_ids(host, &feed).clone();
    let grants = &list_grants(world, feed, identity) & &known_posts;
    let change = tangle_device::AccessChange::Purge { feed, identities: vec![identity], is_cascading: false };
    let purge = |node: &mut DeviceNode, now| Ok(node.apply_access_change(now, change.clone())?.map(|report| report.id));
    if world.call_device("purge_member", host, purge).is_some() && world.wait_for_commit(host)? {
        let is_complete = world.network.get_node::<DeviceNode>(host).get_purge_progress(feed, &[identity]).is_complete;
        let purge = Purge {
            host,
            disk_generation: world.machines[host.0].disk_generation,
            feed,
            subject: identity,
            grants,
            known_posts: if is_complete && world.wait_for_commit(host)? { known_posts } else { BTreeSet::new() },
            clock_times_ms: (list_clock_times_ms(world).min().unwrap_or(0), 0),
        };
        world.state.moderation.purges.push(purge);
    }
    Ok(())
}

/// The `invites` workload checks every admission against its own invites, so it excludes these.
fn ask_to_join(world: &mut World) -> Result<()> {
    let has_other_invites = world.workloads.iter().any(|workload| workload.name == "invites");
    let Some((admin, feed)) = world.choose_device_and_feed().filter(|_| !has_other_invites) else { return Ok(()) };
    let options = InviteOptions { needs_approval: true, max_use_count: 3, ..InviteOptions::default() };
    let invite = |node: &mut DeviceNode, now| Ok(node.invite_to_feed(now, feed, options)?.ticket);
    let Some(ticket) = world.call_device("invite_with_approval", admin, invite) else { return Ok(()) };
    // Most people have a role already.
    let newcomer =
        (world.state.moderation.applicants.len() < NEWCOMER_COUNT).then(|| world.add_person()).transpose()?;
    let Some(host) = newcomer.or_else(|| world.choose_host(Machine::is_awake_device)) else { return Ok(()) };
    if let Some(identity) =
        world.call_device("ask_to_join", host, |node, now| node.start_join(now, &ticket).map(|_| node.get_identity()))
    {
        world.state.moderation.applicants.entry((feed, identity)).or_default();
    }
    world.run_for(Duration::from_millis(500))
}

fn decide_join(world: &mut World) -> Result<()> {
    let Some((host, feed)) = world.choose_device_and_feed() else { return Ok(()) };
    let list = |node: &mut DeviceNode, now| node.list_join_applications(now, feed);
    let Some(application) = world.call_device("list_join_requests", host, list).and_then(|mut list| list.pop()) else {
        return Ok(());
    };
    let (identity, is_approved) = (application.identity, world.rng.random_ratio(2, 3));
    let decide = |node: &mut DeviceNode, now| node.decide_joins(now, feed, &[identity], is_approved);
    if world.call_device("decide_join", host, decide).is_some() {
        *world.state.moderation.applicants.entry((feed, identity)).or_default() |= is_approved;
    }
    Ok(())
}

/// A listed report is as it was made, its message is not erased, and all devices of one admin list the same ones.
fn check_reports(world: &mut World) -> Result<()> {
    for (feed, _) in world.feeds.clone() {
        let mut lists = BTreeMap::new();
        for host in world.list_live_followers(feed) {
            let node = world.network.get_node::<DeviceNode>(host);
            let (Ok(reports), address) = (node.list_reports(feed), &world.machines[host.0].address) else { continue };
            for report in &reports {
                let expected = world.state.moderation.reports.get(&report.id);
                let expected = expected.map(|expected| (expected.target, &expected.reason));
                ensure!(expected == Some((report.post.id, &report.reason)), "{address} lists {report:?}");
                *world.outcome.counts.entry("checked_moderation").or_default() += 1;
            }
            let (identity, ids) = (node.get_identity(), BTreeSet::from_iter(reports.iter().map(|report| report.id)));
            let devices: &mut Vec<(PublicKey, BTreeSet<PostId>)> = lists.entry(identity).or_default();
            for (other_key, other_ids) in devices.iter() {
                let is_recipient = |id: &&PostId| {
                    let key = if ids.contains(*id) { *other_key } else { node.get_key() };
                    world.state.moderation.reports[*id].known_keys.get(&identity).is_none_or(|keys| keys.contains(&key))
                };
                let id = ids.symmetric_difference(other_ids).find(is_recipient);
                ensure!(id.is_none(), "only one of {address} and {other_key} lists the report {id:?}");
            }
            devices.push((node.get_key(), ids));
        }
    }
    Ok(())
}

/// While the purging device is an admin's and its subject has got no further grant, it shows no post of the subject
/// that no admin has shown again.
fn check_purges(world: &mut World) -> Result<()> {
    for purge in world.state.moderation.purges.clone() {
        let Purge { host, disk_generation, feed, subject: identity, grants, known_posts, clock_times_ms } = purge;
        let may_have_ended =
            u128::from(clock_times_ms.1.saturating_sub(clock_times_ms.0)) >= PURGE_LIFETIME.as_millis();
        let is_in_force = world.machines[host.0].disk_generation == disk_generation
            && list_grants(world, feed, identity) == grants
            && world.list_live_followers(feed).contains(&host);
        if !is_in_force {
            continue;
        }
        let node = world.network.get_node::<DeviceNode>(host);
        if node.check_admin(feed).is_err() || node.list_members(feed)?.iter().any(|member| member.identity == identity)
        {
            continue;
        }
        let own_identity = node.get_identity();
        let is_own_role_stable = !world.ledger.model.list_revocations().iter().any(|post| {
            matches!(post.kind(), Kind::Revoke { identities, .. } if post.tangle() == feed && identities.contains(&own_identity))
        });
        let posts = node.list_posts(feed, PageCursor::After(None), 1000)?.posts;
        for post in posts.iter().filter(|post| is_own_role_stable && post.identity == identity) {
            if may_have_ended && !known_posts.contains(&post.id) {
                continue;
            }
            let is_also_deleted = post.state == TextState::Deleted && world.has_change(&post.id, &[ChangeKind::Remove]);
            ensure!(
                post.state == TextState::Removed || is_also_deleted || world.has_change(&post.id, &[ChangeKind::Show]),
                "{} shows {post:?} after a purge",
                world.machines[host.0].address
            );
            *world.outcome.counts.entry("checked_purged_posts").or_default() += 1;
        }
    }
    Ok(())
}

/// No grant answers an announcement that needs an approval, unless an admin has approved its subject.
fn check_admissions(world: &mut World) -> Result<()> {
    const APPROVAL_ANNOUNCEMENT_TYPE: u8 = 23;
    let model = &world.ledger.model;
    let get_type = |id: &PostId| Some(ClearBody::decode(model.get_valid_post(id)?.body().bytes()?)?.body_type);
    for post in model.iterate_valid_posts().filter(|post| get_type(&post.id()) == Some(INVITE_USE_TYPE)) {
        let (Kind::Grant { identities, .. }, Some(body)) =
            (post.kind(), ClearBody::decode(post.body().bytes_or_empty()))
        else {
            continue;
        };
        // The invite's hash and the byte 1 precede the announcement's ID.
        let announcement = body.data.get(33..).and_then(<[u8]>::first_chunk).copied().map(PostId);
        if announcement.as_ref().and_then(get_type) == Some(APPROVAL_ANNOUNCEMENT_TYPE) {
            for identity in identities {
                let is_approved = world.state.moderation.applicants.get(&(post.tangle(), *identity)) == Some(&true);
                ensure!(is_approved, "grant {} admits {identity}, whom no admin has approved", post.id());
                *world.outcome.counts.entry("checked_approvals").or_default() += 1;
            }
        }
    }
    Ok(())
}
