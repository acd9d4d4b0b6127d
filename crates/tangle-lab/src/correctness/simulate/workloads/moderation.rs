//! Members report posts, admins purge members, and people ask to join by invites that need an approval.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use tangle_core::{ClearBody, IdentityId, Kind, PostId, TangleId};
use tangle_device::view::{PageCursor, TextState};
use tangle_device::{DeviceNode, InviteOptions};
use tangle_virtual::HostId;

use super::Workload;
use crate::correctness::simulate::machine::Machine;
use crate::correctness::simulate::world::World;

pub const WORKLOAD: Workload = Workload {
    name: "moderation",
    actions: &[(20, report_post), (5, dismiss_report), (10, purge_member), (12, ask_to_join), (10, decide_join)],
    check_convergence: |world| {
        [check_reports, check_purges, check_admissions].iter().try_for_each(|check| check(world))
    },
    ..Workload::DEFAULT
};

/// The type of the clear body of a grant that answers an invite.
const INVITE_USE_TYPE: u8 = 19;
const NEWCOMER_COUNT: usize = 2;

#[derive(Default)]
pub struct State {
    /// The target and the reason of each report.
    reports: BTreeMap<PostId, (PostId, String)>,
    /// The committed purges: the host and its disk generation, the feed, the subject, and the subject's grants until then.
    purges: Vec<(HostId, u32, TangleId, IdentityId, BTreeSet<PostId>)>,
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
    let id = world.call_device("report_post", host, |node, now| node.report_post(now, feed, target, &reason));
    world.state.moderation.reports.extend(id.map(|id| (id, (target, reason))));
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
    let grants = &list_grants(world, feed, identity) & world.ledger.get_ids(host, &feed);
    let revoke = |node: &mut DeviceNode, now| node.revoke_members(now, feed, vec![identity]).map(|report| report.id);
    if world.call_device("revoke_member", host, revoke).is_some()
        && world.call_device("purge_member", host, |node, now| node.start_purge(now, feed, &[identity])).is_some()
        && world.wait_for_commit(host)?
    {
        world.state.moderation.purges.push((host, world.machines[host.0].disk_generation, feed, identity, grants));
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
                ensure!(expected == Some(&(report.post.id, report.reason.clone())), "{address} lists {report:?}");
                *world.outcome.counts.entry("checked_moderation").or_default() += 1;
            }
            // A report is sealed to single keys while the feed lacks a usable epoch of the admin.
            let log = &world.ledger.model;
            let has_revocation = log.list_revocations().iter().any(|post| post.tangle() == node.get_identity());
            let ids = BTreeSet::from_iter(reports.iter().map(|report| report.id));
            let expected = lists.entry(node.get_identity()).or_insert_with(|| ids.clone());
            ensure!(
                has_revocation || *expected == ids,
                "{address} lists the reports {ids:?}, another device {expected:?}"
            );
        }
    }
    Ok(())
}

/// While the purging device is an admin's and its subject has got no further grant, it shows no post of the subject.
fn check_purges(world: &mut World) -> Result<()> {
    // Other workloads restore posts and move clocks.
    let is_isolated =
        world.workloads.iter().all(|workload| ["encryption", "two-homes", "moderation"].contains(&workload.name));
    for (host, disk_generation, feed, identity, grants) in world.state.moderation.purges.clone() {
        let is_in_force = is_isolated
            && world.machines[host.0].disk_generation == disk_generation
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
            ensure!(
                post.state == TextState::Removed,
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
